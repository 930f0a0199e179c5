package io.cellgate.simulation.check;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.workload.ListValue;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionRecord;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** At the moment of its acknowledgement, each write has been synced to disks in two sites. */
public final class AcknowledgedOnTwoSites {
  private record ShardWrite(int sessionId, int shard) {}

  private final Map<ShardWrite, Set<String>> sitesByWrite = new HashMap<>();

  /** By shard and by the position of their last entry. A write can straddle two fragments. */
  private final Map<Integer, NavigableMap<Long, byte[]>> fragmentedCommands = new HashMap<>();

  /** Records a command whose writes are synced once its last entry, at {@code position}, is. */
  public void recordFragmented(int shard, long position, byte[] command) {
    fragmentedCommands.computeIfAbsent(shard, _ -> new TreeMap<>()).put(position, command);
  }

  /** Records that {@code node} made {@code bytes} durable in its log directory. */
  public void recordSync(ReplicaSpec node, byte[] bytes) {
    recordWrites(node, bytes);
    NavigableMap<Long, byte[]> commands = fragmentedCommands.get(node.shard());
    if (commands == null) {
      return;
    }
    long firstPosition = commands.firstKey();
    long lastPosition = commands.lastKey();
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    for (int offset = 0; offset + Long.BYTES <= bytes.length; offset++) {
      long position = buffer.getLong(offset);
      byte[] command =
          position >= firstPosition && position <= lastPosition ? commands.get(position) : null;
      if (command != null) {
        recordWrites(node, command);
      }
    }
  }

  private void recordWrites(ReplicaSpec node, byte[] bytes) {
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
