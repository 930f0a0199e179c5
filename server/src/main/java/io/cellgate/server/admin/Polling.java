package io.cellgate.server.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.server.CommandException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Waits for conditions in other processes. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(50);
  private static final int MAX_LISTED_PROBLEMS = 8;

  private Polling() {}

  /**
   * Calls {@code findProblems} until it returns none. After {@code timeout}, throws a {@link
   * CommandException} with {@code failureMessage} and the remaining problems.
   */
  public static void waitUntilResolved(
      String failureMessage, Duration timeout, Supplier<List<String>> findProblems) {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (true) {
      long startNanoTime = System.nanoTime();
      List<String> problems = findProblems.get();
      if (problems.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadline > 0) {
        throw new CommandException(
            failureMessage + " within " + timeout.toSeconds() + " s:" + formatProblems(problems));
      }
      // Polling a large cluster takes CPU from the processes that are being waited for.
      sleepFor(INTERVAL.plusNanos(Math.min(System.nanoTime() - startNanoTime, SECONDS.toNanos(1))));
    }
  }

  /** Returns the first few of {@code problems}, each on an indented line of its own. */
  public static String formatProblems(List<String> problems) {
    String text =
        problems.stream()
            .limit(MAX_LISTED_PROBLEMS)
            .map(problem -> "\n  " + problem)
            .collect(Collectors.joining());
    return problems.size() <= MAX_LISTED_PROBLEMS
        ? text
        : text + "\n  and " + (problems.size() - MAX_LISTED_PROBLEMS) + " more";
  }

  /** Throws a {@link CommandException} if the thread is interrupted. */
  public static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("interrupted", e);
    }
  }
}
