package io.cellgate.core.shard;

import org.jspecify.annotations.Nullable;

/**
 * How a transaction on primaries runs.
 *
 * @param minPosition every snapshot is at or above it
 * @param retryState what the client's previous transaction returned, if any
 */
public record TransactionOptions(
    long minPosition,
    long lockWaitTimeoutNanos,
    IsolationLevel isolation,
    @Nullable RetryState retryState) {
  public TransactionOptions(long minPosition, long lockWaitTimeoutNanos, IsolationLevel isolation) {
    this(minPosition, lockWaitTimeoutNanos, isolation, null);
  }

  public TransactionOptions(long minPosition, long lockWaitTimeoutNanos) {
    this(minPosition, lockWaitTimeoutNanos, IsolationLevel.REPEATABLE_READ);
  }
}
