package io.cellgate.router.session;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.DdlExecutor;
import io.cellgate.sql.catalog.DdlResult;
import io.cellgate.sql.catalog.StatisticsScan;
import io.cellgate.sql.catalog.TableStatistics;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One execution of ANALYZE TABLE: it scans each table, and stores the statistics in the catalog.
 */
final class TableAnalysis {
  private final SessionState state;
  private final Responder responder;
  private final Consumer<Select> respond;
  private final List<TableStatistics> statistics = new ArrayList<>();
  private Cancellable runningStep = Cancellable.NONE;

  TableAnalysis(SessionState state, Responder responder, Consumer<Select> respond) {
    this.state = state;
    this.responder = responder;
    this.respond = respond;
  }

  Cancellable start(List<TableName> names, @Nullable String database) {
    state.transaction.catalogChecks.readNewestCatalog(
        responder.continueUnlessAbandoned(catalog ->
            scanNextTable(
                catalog,
                names.stream()
                    .map(name ->
                        state.temporaryTables.extendCatalog(catalog).getTable(name, database))
                    .toList())));
    return () -> runningStep.cancel();
  }

  private void scanNextTable(Catalog catalog, List<TableDefinition> tables) {
    if (statistics.size() < tables.size()) {
      Consumer<TableStatistics> onScanned =
          result -> {
            statistics.add(result);
            scanNextTable(catalog, tables);
          };
      runningStep =
          StatisticsScan.start(
              state.loop.cluster,
              catalog,
              tables.get(statistics.size()),
              state.getPosition(),
              responder.continueWith(onScanned));
      return;
    }
    Consumer<DdlResult> onStored =
        result -> {
          state.raisePosition(result.position());
          respond.accept(StatusQueries.showAnalyzedTables(tables));
        };
    runningStep =
        new DdlExecutor(state.loop.cluster, state.loop.loop, state.server.catalogs)
            .execute(
                new DdlStatement.AnalyzeTables(List.of(), statistics),
                null,
                state.getUser(),
                responder.continueWith(onStored));
  }
}
