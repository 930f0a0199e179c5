package io.cellgate.router.statistics;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Logs the slow statements of one event loop. An outage makes thousands slow at once, so in each
 * second it logs a digest once, and at most {@link #MAX_LINES_PER_SECOND} lines. Not thread-safe.
 */
public final class SlowLog {
  static final int MAX_LINES_PER_SECOND = 5;

  private final Consumer<String> output;
  private final Set<Digest> loggedDigests = new HashSet<>();
  private long intervalStartNanoTime;

  public SlowLog(Consumer<String> output) {
    this.output = output;
  }

  public void recordStatement(Digest digest, int connectionId, long nanos, long nanoTime) {
    if (loggedDigests.isEmpty() || nanoTime - intervalStartNanoTime >= SECONDS.toNanos(1)) {
      intervalStartNanoTime = nanoTime;
      loggedDigests.clear();
    }
    if (loggedDigests.size() < MAX_LINES_PER_SECOND && loggedDigests.add(digest)) {
      // An identifier can contain a line break.
      output.accept(
          "Slow statement: %d ms, connection %d, database %s: %s"
              .formatted(
                  NANOSECONDS.toMillis(nanos), connectionId, digest.database(), digest.text())
              .replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]", " "));
    }
  }
}
