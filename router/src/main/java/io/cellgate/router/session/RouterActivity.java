package io.cellgate.router.session;

import io.cellgate.router.statistics.DigestTable;
import io.cellgate.sql.metadata.ActivityTable;
import java.util.List;
import java.util.Set;

/** What one router or event loop has for the {@link ActivityTable}s that a statement reads. */
public record RouterActivity(List<ConnectionStatus> connections, List<DigestTable.Row> digests) {
  static RouterActivity readLoop(LoopState loop, Set<ActivityTable> tables) {
    return new RouterActivity(
        tables.contains(ActivityTable.CLUSTER_PROCESSLIST)
            ? loop.sessions.values().stream().map(Session::getStatus).toList()
            : List.of(),
        tables.contains(ActivityTable.CLUSTER_STATEMENTS_SUMMARY)
            ? loop.digests.listRows()
            : List.of());
  }

  static RouterActivity mergeLoops(List<RouterActivity> loops) {
    return new RouterActivity(
        loops.stream().flatMap(loop -> loop.connections.stream()).toList(),
        DigestTable.mergeRows(loops.stream().flatMap(loop -> loop.digests.stream()).toList()));
  }
}
