package io.cellgate.cli.harness;

import io.cellgate.server.admin.Polling;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;

/** Waits for conditions in tests on real processes. */
public final class Waiting {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(90);

  private Waiting() {}

  public static void waitUntil(String description, Callable<Boolean> condition) {
    waitUntil(description, DEFAULT_TIMEOUT, condition);
  }

  /** Polls {@code condition}. An exception counts as false, and is reported at the timeout. */
  public static void waitUntil(String description, Duration timeout, Callable<Boolean> condition) {
    Polling.waitUntilResolved(
        "'" + description + "' did not become true",
        timeout,
        () -> {
          try {
            return condition.call() ? List.of() : List.of("it is false");
          } catch (Exception e) {
            return List.of(e.toString());
          }
        });
  }
}
