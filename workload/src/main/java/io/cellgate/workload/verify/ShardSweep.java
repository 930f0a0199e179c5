package io.cellgate.workload.verify;

import io.cellgate.workload.verify.history.History;
import io.cellgate.workload.verify.history.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses appends that visit the shards in turn. Only an acknowledged write ends a shard's outage,
 * and the busy groups miss many shards of a large cluster. Thread-safe.
 */
final class ShardSweep {
  private record GroupKey(KeySpace.Group group, long key) {}

  private final KeySpace keySpace;
  private final History.Header header;
  private final List<Integer> shards;
  private final Map<Integer, GroupKey> keysByShard = new HashMap<>();
  private int nextIndex;

  ShardSweep(KeySpace keySpace, History.Header header) {
    this.keySpace = keySpace;
    this.header = header;
    this.shards = header.shardsBySlot().stream().distinct().toList();
  }

  synchronized Step.Row createNextAppend() {
    int shard = shards.get(nextIndex);
    nextIndex = (nextIndex + 1) % shards.size();
    GroupKey groupKey = keysByShard.get(shard);
    while (groupKey == null || groupKey.group().isFull()) {
      KeySpace.Group group = keySpace.createGroup();
      for (long key : KeySpace.listKeys(group.getId(), 1)) {
        keysByShard.put(header.getShard(key), new GroupKey(group, key));
      }
      groupKey = keysByShard.get(shard);
    }
    return groupKey.group().createAppend(groupKey.key());
  }
}
