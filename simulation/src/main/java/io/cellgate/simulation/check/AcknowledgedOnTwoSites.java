package io.cellgate.simulation.check;

import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.workload.ListValue;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionRecord;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** At the moment of its acknowledgement, each write has been synced to disks in two sites. */
public final class AcknowledgedOnTwoSites {
  private final Map<Integer, Set<String>> sitesByWriteId = new HashMap<>();

  /** By shard and by the position of their last entry. A write can straddle two fragments. */
  private final Map<Integer, NavigableMap<Long, byte[]>> fragmentedCommands = new HashMap<>();

  /** Records a command whose writes are synced once its last entry, at {@code position}, is. */
  public void recordFragmented(int shard, long position, byte[] command) {
    fragmentedCommands.computeIfAbsent(shard, _ -> new TreeMap<>()).put(position, command);
  }

  /** Records that a node with replicas of {@code shards} made {@code bytes} durable in its log. */
  public void recordSync(String site, List<Integer> shards, byte[] bytes) {
    recordWrites(site, bytes);
    shards.forEach(shard -> recordLastFragments(site, shard, bytes));
  }

  private void recordLastFragments(String site, int shard, byte[] bytes) {
    NavigableMap<Long, byte[]> commands = fragmentedCommands.get(shard);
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
        recordWrites(site, command);
      }
    }
  }

  private void recordWrites(String site, byte[] bytes) {
    ListValue.findWrites(
        bytes, writeId -> sitesByWriteId.computeIfAbsent(writeId, _ -> new TreeSet<>()).add(site));
  }

  public void check(SessionRecord session) {
    if (session.getOutcome() != SessionRecord.Outcome.COMMITTED) {
      return;
    }
    // The log has only the last of a session's writes to a row.
    Map<Integer, Set<String>> sitesByShard = new HashMap<>();
    session
        .getWrites()
        .forEach((writeId, row) ->
            sitesByShard
                .computeIfAbsent(row.shard(), _ -> new TreeSet<>())
                .addAll(sitesByWriteId.getOrDefault(writeId, Set.of())));
    for (Row row : session.getWrites().values()) {
      Set<String> sites = sitesByShard.getOrDefault(row.shard(), Set.of());
      if (sites.size() < 2) {
        throw new InvariantViolation(
            "AcknowledgedOnTwoSites", session + " has its write to " + row + " only in " + sites);
      }
    }
  }
}
