package io.cellgate.backup.restore;

import io.cellgate.backup.ParallelTasks;
import io.cellgate.backup.load.TargetCluster;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.catalog.RestorePrograms;
import io.cellgate.storage.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** The last write to each key that the target cluster still lacks. */
final class PendingWrites {
  private static final int KEYS_PER_SEARCH = 256;
  private static final int SEARCHES_PER_TRANSACTION = 16;

  private final TargetCluster target;
  private final List<Map<byte[], Write>> writesByShard = new ArrayList<>();

  /** Deleted keys, by the shards of which at most one has each. */
  private final Map<List<Integer>, Set<byte[]>> unlocatedKeys = new HashMap<>();

  PendingWrites(TargetCluster target) {
    this.target = target;
    IntStream.range(0, target.getShardCount())
        .forEach(_ -> writesByShard.add(new TreeMap<>(KeyRange.KEY_ORDER)));
  }

  /** Only a deletion can have several {@code shards}. */
  void addWrite(List<Integer> shards, Write write) {
    if (shards.size() == 1) {
      writesByShard.get(shards.getFirst()).put(write.key(), write);
    } else if (!shards.isEmpty()) {
      shards.forEach(shard -> writesByShard.get(shard).remove(write.key()));
      unlocatedKeys
          .computeIfAbsent(shards, _ -> new TreeSet<>(KeyRange.KEY_ORDER))
          .add(write.key());
    }
  }

  /**
   * Finds the shard that has each key whose deletion names several. Deleting it on all of them
   * would multiply the size of a transaction. No other process writes, so the result stays true.
   */
  void locateDeletions() throws InterruptedException {
    if (!unlocatedKeys.isEmpty()) {
      ParallelTasks.runForShards(writesByShard.size(), this::locateDeletions);
      unlocatedKeys.clear();
    }
  }

  private void locateDeletions(int shard) throws InterruptedException {
    Map<byte[], Write> writes = writesByShard.get(shard);
    List<byte[]> keys =
        unlocatedKeys.entrySet().stream()
            .filter(entry -> entry.getKey().contains(shard))
            .flatMap(entry -> entry.getValue().stream())
            .filter(key -> !writes.containsKey(key))
            .toList();
    List<List<ShardRequest>> batches =
        keys.stream()
            .gather(Gatherers.windowFixed(KEYS_PER_SEARCH))
            .map(window -> RestorePrograms.createFindRequest(shard, window))
            .gather(Gatherers.windowFixed(SEARCHES_PER_TRANSACTION))
            .toList();
    for (List<ShardRequest> batch : batches) {
      target.commitRequests(batch).stream()
          .flatMap(page -> RestorePrograms.decodeKeys(page.output()).stream())
          .forEach(key -> writes.put(key, new Write(key, null)));
    }
  }

  /** Removes and returns the writes of {@code shard}, after {@link #locateDeletions}. */
  List<Write> takeWrites(int shard) {
    List<Write> writes = List.copyOf(writesByShard.get(shard).values());
    writesByShard.get(shard).clear();
    return writes;
  }
}
