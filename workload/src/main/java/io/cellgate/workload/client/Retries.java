package io.cellgate.workload.client;

import java.sql.SQLException;
import java.time.Duration;

/** Repeats work after transient errors, for longer than a failover may take. */
public final class Retries {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** Work that may run more than once. */
  public interface Attempt<T> {
    T run() throws SQLException;
  }

  private Retries() {}

  public static <T> T runWithRetries(Attempt<T> attempt) throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    while (true) {
      try {
        return attempt.run();
      } catch (SQLException e) {
        if (!SqlErrors.isTransient(e) || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }
}
