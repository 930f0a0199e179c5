package io.cellgate.core.runtime;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Counts durations in fixed buckets, as a Prometheus histogram does. Thread-safe. */
public final class DurationHistogram {
  /** {@code counts} has one element for each bucket, and is not cumulative. */
  public record Snapshot(List<Long> counts, long sumMicros) {}

  private final long[] boundsNanos;
  private final List<LongAdder> counts;
  private final LongAdder sumMicros = new LongAdder();

  /** {@code boundsNanos} are ascending and inclusive. One more bucket lies above the last. */
  public DurationHistogram(List<Long> boundsNanos) {
    this.boundsNanos = boundsNanos.stream().mapToLong(Long::longValue).toArray();
    this.counts = Stream.generate(LongAdder::new).limit(boundsNanos.size() + 1L).toList();
  }

  public void recordDuration(long nanos) {
    int index = Arrays.binarySearch(boundsNanos, nanos);
    counts.get(index < 0 ? -index - 1 : index).increment();
    sumMicros.add(Math.max(0, nanos) / 1000);
  }

  public Snapshot takeSnapshot() {
    return new Snapshot(counts.stream().map(LongAdder::sum).toList(), sumMicros.sum());
  }
}
