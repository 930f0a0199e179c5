package io.cellgate.backup;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Lets a thread wait for idempotent work on the cluster, and repeats it after transient errors. */
public final class BlockingCalls {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private static final List<ClusterError> RETRYABLE_ERRORS =
      List.of(
          ClusterError.CONFLICT,
          ClusterError.LOCK_WAIT_TIMEOUT,
          ClusterError.NOT_FRESH,
          ClusterError.OVERLOADED,
          ClusterError.NO_PRIMARY,
          ClusterError.OUTCOME_UNKNOWN);

  private BlockingCalls() {}

  /** Runs each attempt on {@code loop}. */
  public static <T> T callWithRetries(
      EventLoop loop, Duration timeout, Consumer<Callback<T>> attempt) throws InterruptedException {
    return callWithRetries(
        timeout,
        () -> {
          CompletableFuture<T> result = new CompletableFuture<>();
          loop.execute(
              () -> attempt.accept(Callback.of(result::complete, result::completeExceptionally)));
          return result;
        });
  }

  /** Starts no attempt after {@code timeout}. */
  public static <T> T callWithRetries(Duration timeout, Supplier<CompletableFuture<T>> startAttempt)
      throws InterruptedException {
    long startNanoTime = System.nanoTime();
    while (true) {
      try {
        return ParallelTasks.getResult(startAttempt.get());
      } catch (DatabaseException error) {
        if (RETRYABLE_ERRORS.stream().noneMatch(error::hasCode)
            || System.nanoTime() - startNanoTime > timeout.toNanos()) {
          throw error;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }
}
