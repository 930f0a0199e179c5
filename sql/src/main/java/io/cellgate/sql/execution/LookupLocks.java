package io.cellgate.sql.execution;

import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.plan.Route;
import io.cellgate.sql.program.UnlockProgram;
import io.cellgate.sql.schema.GlobalEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The entries that one {@link GlobalLookup} has locked, and which of them its query has used. */
final class LookupLocks {
  /** Each used entry can cost one request. */
  private static final int MAX_USED_ENTRIES = 1024;

  /** {@code range} has entries of the global index. */
  record ShardRange(int shard, KeyRange range) {}

  private final Route route;
  private final List<ShardRange> ranges;
  private final long entryCount;
  private final NavigableSet<byte[]> usedKeys = new TreeSet<>(KeyRange.KEY_ORDER);

  /** {@code entryCount} is {@link Long#MAX_VALUE} if the lookup has stopped early. */
  LookupLocks(Route route, List<ShardRange> ranges, long entryCount) {
    this.route = route;
    this.ranges = ranges;
    this.entryCount = entryCount;
  }

  /** {@code sortKey} is that of a row from a program that merges by key. */
  void addUsedRow(byte[] sortKey) {
    if (usedKeys.size() < MAX_USED_ENTRIES) {
      byte[] localKey = UnlockProgram.orientKey(sortKey, route.path().descending());
      usedKeys.add(GlobalEntry.convertKey(route.table(), route.path().index(), localKey));
    }
  }

  /**
   * Returns the requests that release all unused entries. The used ones stay locked, or else a
   * later change of such an entry would deadlock with a lookup that waits for its row.
   */
  List<ShardRequest> createUnusedRequests() {
    List<ShardRequest> requests = new ArrayList<>();
    for (ShardRange locked : listRangesIfUnused()) {
      byte[] start = locked.range.start();
      for (byte[] usedKey : usedKeys.subSet(start, locked.range.end())) {
        addRequest(requests, locked.shard, new KeyRange(start, usedKey));
        start = KeyRange.getSuccessor(usedKey);
      }
      addRequest(requests, locked.shard, new KeyRange(start, locked.range.end()));
    }
    return requests;
  }

  /** Returns the requests that release the entries beyond the last used one. */
  List<ShardRequest> createSurplusRequests() {
    if (usedKeys.isEmpty()) {
      return List.of();
    }
    boolean descending = route.path().descending();
    KeyRange surplus =
        KeyRange.ofPrefix(GlobalEntry.getPrefix(route.table(), route.path().index()))
            .getPartAfter(descending ? usedKeys.first() : usedKeys.last(), descending);
    return listRangesIfUnused().stream()
        .map(ShardRange::shard)
        .distinct()
        .map(shard -> UnlockProgram.createRequest(shard, surplus))
        .toList();
  }

  private List<ShardRange> listRangesIfUnused() {
    return usedKeys.size() < Math.min(entryCount, MAX_USED_ENTRIES) ? ranges : List.of();
  }

  private static void addRequest(List<ShardRequest> requests, int shard, KeyRange range) {
    if (!range.isEmpty()) {
      requests.add(UnlockProgram.createRequest(shard, range));
    }
  }
}
