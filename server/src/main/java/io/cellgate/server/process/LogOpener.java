package io.cellgate.server.process;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DiskErrors;
import io.cellgate.replication.LogCorruptedException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Supplier;

/**
 * Opens a node's log. A bad block fails every attempt, and a brief outage of the device does not.
 */
final class LogOpener {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private LogOpener() {}

  /** Repeats {@code probe} while it has a media error. Another error is left to the next open. */
  static void waitForDevice(Callable<?> probe) throws InterruptedException {
    while (hasMediaError(probe)) {
      Thread.sleep(RETRY_DELAY);
    }
  }

  private static boolean hasMediaError(Callable<?> probe) {
    try {
      probe.call();
      return false;
    } catch (Exception e) {
      return DiskErrors.isMediaError(e);
    }
  }

  /** Throws {@link LogCorruptedException} if {@code open} has media errors for {@code timeout}. */
  static <T> T openWithRetries(Supplier<T> open, Duration timeout) throws InterruptedException {
    for (long retryCount = timeout.dividedBy(RETRY_DELAY); ; retryCount--) {
      try {
        return open.get();
      } catch (UncheckedIOException e) {
        if (!DiskErrors.isMediaError(e)) {
          throw e;
        }
        if (retryCount == 0) {
          throw new LogCorruptedException(
              requireNonNull(e.getMessage()), requireNonNull(e.getCause()));
        }
      }
      Thread.sleep(RETRY_DELAY);
    }
  }
}
