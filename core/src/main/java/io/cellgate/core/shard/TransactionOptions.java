package io.cellgate.core.shard;

/**
 * How a transaction on primaries runs.
 *
 * @param minPosition every snapshot is at or above it
 */
public record TransactionOptions(
    long minPosition, long lockWaitTimeoutNanos, IsolationLevel isolation) {
  public TransactionOptions(long minPosition, long lockWaitTimeoutNanos) {
    this(minPosition, lockWaitTimeoutNanos, IsolationLevel.REPEATABLE_READ);
  }
}
