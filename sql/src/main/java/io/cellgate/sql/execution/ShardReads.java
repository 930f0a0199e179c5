package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.sql.program.EntryProgram;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the attempts of one {@link RouterWrite} have read on one shard. Their locks keep it true.
 */
final class ShardReads {
  private final Map<ByteKey, LockedValue> valuesByKey = new HashMap<>();
  private final Map<ByteKey, LockedValue> parentsByKey = new HashMap<>();
  private final Map<ByteKey, EntryProgram.RangePage> pagesByRangeStart = new HashMap<>();

  /** {@code value} is null for an absent key. */
  record LockedValue(byte @Nullable [] value, boolean isExclusive) {}

  @Nullable LockedValue findValue(ByteKey key) {
    return valuesByKey.get(key);
  }

  @Nullable LockedValue findParent(ByteKey key) {
    return parentsByKey.get(key);
  }

  /** Returns all that has been read of the range that starts at {@code rangeStart}. */
  EntryProgram.@Nullable RangePage findRange(ByteKey rangeStart) {
    return pagesByRangeStart.get(rangeStart);
  }

  void addValue(EntryProgram.KeyLock lock, byte @Nullable [] value) {
    valuesByKey.put(
        new ByteKey(lock.key()), new LockedValue(value, lock.isExclusive() || value == null));
  }

  void addParent(byte[] key, byte @Nullable [] value) {
    parentsByKey.put(new ByteKey(key), new LockedValue(value, false));
  }

  void addRangePage(ByteKey rangeStart, EntryProgram.RangePage page) {
    pagesByRangeStart.merge(
        rangeStart,
        page,
        (earlier, later) ->
            new EntryProgram.RangePage(
                Stream.concat(earlier.entries().stream(), later.entries().stream()).toList(),
                later.nextKey()));
  }
}
