package io.cellgate.sql.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Delays the completion of a job that has copied rows until every replica has the copy. Completion
 * discards the source rows, and a forced recovery can continue a shard from any one replica. See
 * journal/shard-keys.md.
 */
final class CopyBarrier {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(40);
  private static final String TIMEOUT_MESSAGE_PREFIX =
      "The schema job is still running, and completes once every replica has the copied rows";

  private final Cluster cluster;
  private final EventLoop loop;
  private final long copyPosition;
  private final BooleanSupplier isJobRunning;
  private final long deadlineNanoTime;
  private final NavigableSet<Integer> unconfirmedShards = new TreeSet<>();
  private int pendingCheckCount;

  /** The cut at {@code copyPosition} includes every copied row. */
  CopyBarrier(Cluster cluster, EventLoop loop, long copyPosition, BooleanSupplier isJobRunning) {
    this.cluster = cluster;
    this.loop = loop;
    this.copyPosition = copyPosition;
    this.isJobRunning = isJobRunning;
    deadlineNanoTime = loop.nanoTime() + TIMEOUT_NANOS;
    IntStream.range(0, cluster.getShardCount()).forEach(unconfirmedShards::add);
  }

  /** Such an error leaves the job to a {@link SchemaJobMonitor}. */
  static boolean isTimeout(DatabaseException error) {
    return String.valueOf(error.getMessage()).startsWith(TIMEOUT_MESSAGE_PREFIX);
  }

  /** Succeeds with the copy's position once all replicas have it, or once the job has ended. */
  void waitForReplicas(Callback<Long> callback) {
    List<Integer> shards = List.copyOf(unconfirmedShards);
    pendingCheckCount = shards.size();
    for (int shard : shards) {
      cluster.checkAllReplicas(
          shard,
          copyPosition,
          isConfirmed -> {
            if (isConfirmed) {
              unconfirmedShards.remove(shard);
            }
            if (--pendingCheckCount == 0) {
              finishRound(callback);
            }
          });
    }
  }

  private void finishRound(Callback<Long> callback) {
    if (unconfirmedShards.isEmpty() || !isJobRunning.getAsBoolean()) {
      callback.onSuccess(copyPosition);
    } else if (loop.nanoTime() - deadlineNanoTime < 0) {
      loop.schedule(RETRY_DELAY_NANOS, () -> waitForReplicas(callback));
    } else {
      callback.onFailure(
          ClusterError.OUTCOME_UNKNOWN.toException(
              "%s. A replica of shard %d is down or behind; start or replace its node, or use ALTER TABLE ... CANCEL JOB"
                  .formatted(TIMEOUT_MESSAGE_PREFIX, unconfirmedShards.first())));
    }
  }
}
