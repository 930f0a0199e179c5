package io.cellgate.router.cluster;

import java.util.Map;

/**
 * The result of one round to the primaries. A write that was acknowledged before the round has, on
 * each of its shards, a record at or below that shard's uncertainty limit.
 *
 * @param position the highest limit, or 0 if no shard answered
 * @param isComplete whether every shard of the cluster answered. Then all those writes committed at
 *     or below {@code position}. Otherwise a cross-shard write can have committed above it
 * @param limitByShard the last appended position of each shard that answered
 */
public record StrongCut(long position, boolean isComplete, Map<Integer, Long> limitByShard) {
  public static final long NO_ANSWER = -1;

  /** Returns the uncertainty limit of {@code shard}, or {@link #NO_ANSWER}. */
  public long getLimit(int shard) {
    return limitByShard.getOrDefault(shard, NO_ANSWER);
  }
}
