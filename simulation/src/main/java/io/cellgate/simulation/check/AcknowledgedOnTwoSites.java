package io.cellgate.simulation.check;

import io.cellgate.core.topology.NodeSpec;
import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.workload.ListValue;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** At the moment of its acknowledgement, each write has been synced to disks in two sites. */
public final class AcknowledgedOnTwoSites {
  private record ShardWrite(int sessionId, int shard) {}

  private final Map<ShardWrite, Set<String>> sitesByWrite = new HashMap<>();

  /** Records that {@code node} made {@code bytes} durable in its log directory. */
  public void recordSync(NodeSpec node, byte[] bytes) {
    ListValue.findWrites(
        bytes,
        writeId ->
            sitesByWrite
                .computeIfAbsent(
                    new ShardWrite(SessionRecord.getSessionId(writeId), node.shard()),
                    _ -> new TreeSet<>())
                .add(node.site()));
  }

  public void check(SessionRecord session) {
    if (session.getOutcome() != SessionRecord.Outcome.COMMITTED) {
      return;
    }
    for (Row row : session.getWrites().values()) {
      Set<String> sites =
          sitesByWrite.getOrDefault(new ShardWrite(session.getId(), row.shard()), Set.of());
      if (sites.size() < 2) {
        throw new InvariantViolation(
            "AcknowledgedOnTwoSites", session + " has its write to " + row + " only in " + sites);
      }
    }
  }
}
