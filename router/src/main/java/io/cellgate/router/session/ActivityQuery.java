package io.cellgate.router.session;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.metadata.ActivityTable;
import io.cellgate.sql.metadata.MetadataQueries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a SELECT from {@link ActivityTable}s, with the rows of every router that answers. */
final class ActivityQuery {
  private ActivityQuery() {}

  /** Passes {@code run} the statement with those tables replaced by their rows. */
  static void start(
      StatementTemplate template,
      SessionState state,
      Responder responder,
      Consumer<StatementTemplate> run) {
    AccessControl.checkAccess(AccessLevel.ADMIN, state);
    if (!ClusterVersion.PROCESS.isActive(ClusterVersion.VERSION_9)) {
      throw SqlError.unsupported("this table before 'cellgate cluster finalize-upgrade'");
    }
    Select select = (Select) template.getStatement();
    Set<ActivityTable> tables = MetadataQueries.listActivityTables(select, template.getDatabase());
    Consumer<Map<String, Optional<RouterActivity>>> onCollected =
        routers -> {
          state.getWarnings().runCollecting(() -> routers.forEach(ActivityQuery::noteIfMissing));
          Select rewritten =
              MetadataQueries.insertActivity(
                  select, template.getDatabase(), table -> listRows(table, routers));
          run.accept(StatementTemplate.of(rewritten, template.getDatabase()));
        };
    RouterPeers peers = state.server.options.peers();
    state.loop.loop.executeBlocking(
        () -> peers.collectActivity(tables),
        responder.continueUnlessAbandoned(onCollected)::onSuccess);
  }

  private static void noteIfMissing(String routerId, Optional<RouterActivity> activity) {
    if (activity.isEmpty()) {
      Warnings.raiseNote(
          ClusterError.NOT_FRESH,
          "Router " + routerId + " did not answer, so its rows are missing");
    }
  }

  private static List<@Nullable Object[]> listRows(
      ActivityTable table, Map<String, Optional<RouterActivity>> routers) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    routers.forEach((routerId, activity) ->
        activity.stream()
            .flatMap(router ->
                switch (table) {
                  case CLUSTER_PROCESSLIST ->
                      router.connections().stream()
                          .map(status -> StatusQueries.describeConnection(status, true));
                  case CLUSTER_STATEMENTS_SUMMARY ->
                      router.digests().stream().map(StatusQueries::describeDigest);
                })
            .forEach(
                row -> rows.add(Stream.concat(Stream.of(routerId), Stream.of(row)).toArray())));
    return rows;
  }
}
