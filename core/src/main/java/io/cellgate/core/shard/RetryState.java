package io.cellgate.core.shard;

import org.jspecify.annotations.Nullable;

/**
 * What a transaction that a conflict rolled back leaves to the next one of its client, so that a
 * client that retries does not starve.
 *
 * @param startPosition of the first attempt, which sets the priority for locks
 * @param abortNanoTime of the last attempt
 * @param changedRow what the last attempt had read before another transaction changed it, if known
 * @param nodeFailures those that the last statement of the last attempt has met
 */
public record RetryState(
    long startPosition,
    long abortNanoTime,
    int attemptCount,
    @Nullable ChangedRow changedRow,
    NodeFailureCounter nodeFailures) {
  /** A stored key on a shard. */
  public record ChangedRow(int shard, byte[] key) {}
}
