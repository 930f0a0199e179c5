package io.cellgate.workload.check;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** What the checkers found: wrong answers, and the staleness of reads. Thread-safe. */
public final class Findings {
  static final Duration STALENESS_BOUND = Duration.ofSeconds(5);

  private static final int MAX_EXAMPLE_COUNT = 20;

  private final Map<Violation, Long> violationCounts = new EnumMap<>(Violation.class);
  private final List<String> examples = new ArrayList<>();
  private final Recorder stalenessMicros = new Recorder(2);

  public synchronized void recordViolation(Violation violation, String description) {
    violationCounts.merge(violation, 1L, Long::sum);
    if (examples.size() < MAX_EXAMPLE_COUNT) {
      examples.add(Instant.now() + " " + violation + ": " + description);
    }
  }

  /** Records a read that missed a write acknowledged {@code stalenessNanos} before it was sent. */
  void recordMissedWrite(long stalenessNanos, Supplier<String> description) {
    if (stalenessNanos <= 0) {
      return;
    }
    stalenessMicros.recordValue(stalenessNanos / 1000);
    if (stalenessNanos > STALENESS_BOUND.toNanos()) {
      recordViolation(
          Violation.STALE_READ,
          "%s misses a write acknowledged at least %s ms before the read"
              .formatted(description.get(), stalenessNanos / 1_000_000));
    }
  }

  public synchronized Map<Violation, Long> getViolationCounts() {
    return new EnumMap<>(violationCounts);
  }

  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }

  /**
   * Returns the age of the oldest missed write, for each row that missed any since the last call.
   */
  public Histogram takeStalenessMicros() {
    return stalenessMicros.getIntervalHistogram();
  }
}
