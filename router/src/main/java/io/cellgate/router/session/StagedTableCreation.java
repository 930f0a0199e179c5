package io.cellgate.router.session;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.DdlChecks;
import io.cellgate.sql.catalog.LoggedDdl;
import io.cellgate.sql.metadata.SelectedColumns;
import io.cellgate.sql.parser.ParsedStatement;
import io.cellgate.sql.plan.Plan;
import io.cellgate.sql.plan.ResultColumn;
import io.cellgate.sql.program.GuardedTable;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One CREATE TEMPORARY TABLE or CREATE TABLE ... SELECT. It creates one of the {@link
 * PrivateTables}, fills it, and only then gives it its name, so a failure or crash leaves no table.
 * See journal/temporary-tables.md.
 */
final class StagedTableCreation {
  private final SessionState state;
  private final Responder responder;
  private final QueryRunner queries;
  private final StatementTemplate template;
  private final TemporaryTableDdl names;
  private final DdlStatement.TableCreation creation;
  private final boolean isTemporary;
  private final TableName name;
  private Cancellable runningDdl = Cancellable.NONE;

  StagedTableCreation(
      SessionState state, Responder responder, QueryRunner queries, StatementTemplate template) {
    this.state = state;
    this.responder = responder;
    this.queries = queries;
    this.template = template;
    Statement statement = template.getStatement();
    isTemporary = statement instanceof DdlStatement.Temporary;
    creation =
        (DdlStatement.TableCreation)
            (statement instanceof DdlStatement.Temporary temporary
                ? temporary.statement()
                : statement);
    names = new TemporaryTableDdl(state, template.getDatabase());
    name = names.qualifyName(creation.table());
  }

  Cancellable start(@Nullable Object[] parameters) {
    state.transaction.catalogChecks.readNewestCatalog(
        responder.continueUnlessAbandoned(catalog -> createTable(catalog, parameters)));
    return () -> runningDdl.cancel();
  }

  private void createTable(Catalog catalog, @Nullable Object[] parameters) {
    if (isNameUsed(catalog)) {
      sendErrorOrNote(
          SqlError.TABLE_EXISTS.toException("Table '" + name.name() + "' already exists"));
    } else if (creation instanceof DdlStatement.CreateTableSelect select) {
      if (!isTemporary
          && select.definition().constraints().stream()
              .anyMatch(DdlStatement.AddForeignKey.class::isInstance)) {
        throw SqlError.unsupported(
            "a foreign key in CREATE TABLE ... SELECT; add it with ALTER TABLE");
      }
      if (!isTemporary && catalog.findBinlog() != null) {
        throw LoggedDdl.createStagedTableError();
      }
      StatementTemplate query = createTemplate(select.query());
      StatementTemplate.CompiledPlan compiled =
          query.bindPlan(catalog, parameters, state).compiled();
      Plan source = compiled.plan();
      List<ResultColumn> columns = query.describeStoredColumns(compiled, catalog, state);
      createPrivateTable(
          SelectedColumns.completeDefinition(select.definition(), columns),
          storedName -> {
            Statement insert =
                new Statement.Insert(
                    storedName,
                    select.mode(),
                    columns.stream().map(ResultColumn::name).toList(),
                    List.of(),
                    select.query(),
                    List.of());
            queries.runWrite(
                createTemplate(insert),
                parameters,
                plan -> requireSameSources(source, plan, storedName),
                continueOrDrop(
                    storedName,
                    result ->
                        publishTable(storedName, () -> queries.sendWriteResult(insert, result))));
          });
    } else {
      createPrivateTable(
          (DdlStatement.TableCreation) names.resolveNames(creation),
          storedName -> publishTable(storedName, responder::sendOk));
    }
  }

  /** The new table has the columns of {@code source}, and {@code insert} fills them by position. */
  private static void requireSameSources(Plan source, Plan insert, TableName storedName) {
    for (GuardedTable table : insert.tables()) {
      if (!table.definition().database().equals(storedName.database())
          && source.tables().stream()
              .noneMatch(used -> used.guard().isSameVersion(table.guard()))) {
        throw ClusterError.SCHEMA_CHANGED.toException(
            "Table '%s' has changed during CREATE TABLE ... SELECT; retry the statement"
                .formatted(table.definition().name()));
      }
    }
  }

  private boolean isNameUsed(Catalog catalog) {
    String database = requireNonNull(name.database());
    return isTemporary
        ? names.isTemporary(name)
        : catalog.findTable(database, name.name()) != null
            || catalog.findView(database, name.name()) != null;
  }

  private void createPrivateTable(DdlStatement.TableCreation definition, Consumer<TableName> next) {
    TableName storedName = state.temporaryTables.addTable(name.name());
    executeDdl(
        new DdlStatement.CreatePrivateTable(definition, requireNonNull(storedName.database())),
        storedName,
        () -> next.accept(storedName));
  }

  private void publishTable(TableName storedName, Runnable respond) {
    if (isTemporary) {
      state.temporaryTables.renameTable(storedName, name);

      respond.run();
      return;
    }
    DdlStatement rename =
        new DdlStatement.RenameTables(List.of(new DdlStatement.Rename(storedName, name)));
    Runnable finish =
        () -> {
          names.dropTables(List.of(storedName));
          respond.run();
        };
    // Without autocommit, the insert has opened a transaction.
    state.transaction.commit(
        continueOrDrop(storedName, _ -> executeDdl(rename, storedName, finish)));
  }

  private void executeDdl(DdlStatement statement, TableName storedName, Runnable next) {
    runningDdl =
        state.namedLocks.executeDdl(
            statement,
            template.getDatabase(),
            DdlChecks.ALL,
            continueOrDrop(
                storedName,
                result -> {
                  state.transaction.coverPosition(result.position());
                  next.run();
                }));
  }

  private <T> Callback<T> continueOrDrop(TableName storedName, Consumer<T> next) {
    Consumer<DatabaseException> onFailure =
        error -> {
          if (!isTemporary) {
            // Without autocommit, the insert has opened a transaction, which locks the source rows.
            state.transaction.reset();
          }
          names.dropTables(List.of(storedName));
          sendErrorOrNote(error);
        };
    Consumer<T> onSuccess =
        result -> {
          try {
            next.accept(result);
          } catch (DatabaseException e) {
            onFailure.accept(e);
          }
        };
    return Callback.of(responder.continueWith(onSuccess)::onSuccess, onFailure);
  }

  private void sendErrorOrNote(DatabaseException error) {
    if (creation.ifNotExists() && error.hasCode(SqlError.TABLE_EXISTS)) {
      state
          .getWarnings()
          .runCollecting(() -> Warnings.raiseNote(SqlError.TABLE_EXISTS, error.getMessage()));
      responder.sendOk();
    } else {
      responder.sendError(error);
    }
  }

  private StatementTemplate createTemplate(Statement statement) {
    return new StatementTemplate(
        new ParsedStatement(statement, template.getParameterCount(), null), template.getDatabase());
  }
}
