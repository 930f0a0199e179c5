package io.cellgate.sql.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.NodeFailureCounter;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The transactions of one DDL statement: it retries them, and closes them on cancellation. */
final class DdlOperation {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  static final long RETRY_TIMEOUT_NANOS = SECONDS.toNanos(40);
  private static final String LOST_PRIMARIES_MESSAGE =
      "Refused: a shard " + NodeFailureCounter.CAUSE;

  private final Cluster cluster;
  private final EventLoop loop;
  private final Set<Transaction> openTransactions = new LinkedHashSet<>();
  private final Set<Runnable> permitWaiters = new LinkedHashSet<>();
  private final DdlExecutor.Fence fence;
  private final long retryTimeoutNanos;
  private boolean cancelled;

  DdlOperation(Cluster cluster, EventLoop loop) {
    this(cluster, loop, DdlExecutor.Fence.NONE);
  }

  DdlOperation(Cluster cluster, EventLoop loop, DdlExecutor.Fence fence) {
    this(cluster, loop, fence, RETRY_TIMEOUT_NANOS);
  }

  DdlOperation(Cluster cluster, EventLoop loop, DdlExecutor.Fence fence, long retryTimeoutNanos) {
    this.retryTimeoutNanos = retryTimeoutNanos;
    this.fence = fence;
    this.cluster = cluster;
    this.loop = loop;
  }

  /** Returns whether {@code error} ended a transaction that no router must send again. */
  static boolean hasLostPrimaries(DatabaseException error) {
    return LOST_PRIMARIES_MESSAGE.equals(error.getMessage());
  }

  DdlExecutor.Fence getFence() {
    return fence;
  }

  int getShardCount() {
    return cluster.getShardCount();
  }

  /**
   * Runs {@code body} in a new transaction, and again while it fails with one of {@code
   * retryableErrors}, by default for longer than a failover takes.
   */
  <T> void runTransaction(
      long minPosition,
      long lockWaitTimeoutNanos,
      List<ClusterError> retryableErrors,
      BiConsumer<Transaction, Callback<T>> body,
      Callback<T> callback) {
    new Attempts<>(
            () ->
                cluster.beginTransaction(new TransactionOptions(minPosition, lockWaitTimeoutNanos)),
            retryableErrors,
            body,
            callback)
        .start();
  }

  /** See {@link Cluster#acquireJobPermit}. Cancellation ends the wait. */
  void acquireJobPermit(int shard, long costNanos, Runnable onGranted) {
    permitWaiters.add(onGranted);
    if (cancelled) {
      resumeWaiter(onGranted);
    } else {
      cluster.acquireJobPermit(shard, costNanos, () -> resumeWaiter(onGranted));
    }
  }

  private void resumeWaiter(Runnable waiter) {
    if (permitWaiters.remove(waiter)) {
      waiter.run();
    }
  }

  boolean isCancelled() {
    return cancelled;
  }

  /** Makes every running and later transaction fail with INTERRUPTED, unless it has committed. */
  void cancel() {
    cancelled = true;
    List.copyOf(openTransactions).forEach(Transaction::close);
    List.copyOf(permitWaiters).forEach(this::resumeWaiter);
  }

  private final class Attempts<T> {
    private final long deadlineNanos = loop.nanoTime() + retryTimeoutNanos;
    private final Supplier<Transaction> beginTransaction;
    private final List<ClusterError> retryableErrors;
    private final BiConsumer<Transaction, Callback<T>> body;
    private final Callback<T> callback;

    /**
     * Only successive primaries of one shard count, since an outage of many nodes, which a job must
     * outlast, also closes one connection after another.
     */
    private final Map<Integer, NodeFailureCounter> failuresByShard = new HashMap<>(0);

    /** Set once an attempt may have committed. The error of a later attempt must not deny that. */
    private @Nullable DatabaseException unknownOutcome;

    Attempts(
        Supplier<Transaction> beginTransaction,
        List<ClusterError> retryableErrors,
        BiConsumer<Transaction, Callback<T>> body,
        Callback<T> callback) {
      this.beginTransaction = beginTransaction;
      this.retryableErrors = retryableErrors;
      this.body = body;
      this.callback = callback;
    }

    void start() {
      if (cancelled) {
        fail(ClusterError.INTERRUPTED.toException("Query execution was interrupted"));
        return;
      }
      Transaction transaction = beginTransaction.get();
      openTransactions.add(transaction);
      transaction.setNodeFailureListener((shard, primary, sendNanoTime) -> {
        failuresByShard
            .computeIfAbsent(shard, _ -> new NodeFailureCounter())
            .recordFailure(primary.nodeId(), primary.site(), sendNanoTime, loop.nanoTime());
        if (isFailureLimitReached()) {
          loop.execute(transaction::close);
        }
      });
      body.accept(
          transaction,
          Sessions.closeBefore(
              transaction,
              Callback.of(
                  result -> {
                    openTransactions.remove(transaction);
                    callback.onSuccess(result);
                  },
                  error -> {
                    openTransactions.remove(transaction);
                    retryOrFail(error);
                  })));
    }

    private boolean isFailureLimitReached() {
      return failuresByShard.values().stream().anyMatch(NodeFailureCounter::isExhausted);
    }

    private void fail(DatabaseException error) {
      callback.onFailure(Objects.requireNonNullElse(unknownOutcome, error));
    }

    private void retryOrFail(DatabaseException error) {
      if (error.hasCode(ClusterError.OUTCOME_UNKNOWN)) {
        unknownOutcome = error;
      }
      boolean isRetryable = retryableErrors.stream().anyMatch(error::hasCode);
      if (isFailureLimitReached()) {
        fail(ClusterError.NO_PRIMARY.toException(LOST_PRIMARIES_MESSAGE));
      } else if (isRetryable && loop.nanoTime() - deadlineNanos < 0) {
        loop.schedule(loop.getRandom().nextLong(RETRY_DELAY_NANOS), this::start);
      } else if (isRetryable || cancelled || error.hasCode(ClusterError.INTERRUPTED)) {
        fail(error);
      } else {
        callback.onFailure(error);
      }
    }
  }
}
