package io.cellgate.node.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.node.state.OutcomeTable;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Charges one replica's cross-shard outcomes. The recent ones have a lower limit than all together,
 * since a shard that loses its quorum pins them, and the other shards must still have room.
 */
public final class LoggedOutcomeMemory {
  /** An estimate of the heap of one outcome, in a cluster of 256 shards. */
  private static final long OUTCOME_BYTES = 192;

  private static final long SAMPLE_INTERVAL_NANOS = SECONDS.toNanos(1);

  private record Sample(long nanoTime, long addedCount) {}

  private final MemoryBudget.Account recent;
  private final MemoryBudget.Account total;
  private final long lifetimeNanos;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long oldAddedCount;

  /** Every applied entry records the usage, which changes only with these. */
  private long lastAddedCount = -1;

  private int lastTotalCount;
  private long nextChangeNanoTime;

  public LoggedOutcomeMemory(
      MemoryBudget.Account recent, MemoryBudget.Account total, long retentionNanos) {
    this.recent = recent;
    this.total = total;
    // The collector runs four times per retention.
    this.lifetimeNanos = retentionNanos + retentionNanos / 4;
  }

  public void recordUsage(OutcomeTable outcomes, long nanoTime) {
    long addedCount = outcomes.getAddedLoggedCount();
    int totalCount = outcomes.getLogged().size();
    if (addedCount == lastAddedCount
        && totalCount == lastTotalCount
        && nanoTime - nextChangeNanoTime < 0) {
      return;
    }
    lastAddedCount = addedCount;
    lastTotalCount = totalCount;
    if (!samples.isEmpty() && addedCount < samples.getLast().addedCount()) {
      // A state transfer has replaced the table.
      samples.clear();
      oldAddedCount = 0;
    }
    if (samples.isEmpty() || nanoTime - samples.getLast().nanoTime() >= SAMPLE_INTERVAL_NANOS) {
      samples.addLast(new Sample(nanoTime, addedCount));
    }
    while (!samples.isEmpty() && nanoTime - samples.getFirst().nanoTime() >= lifetimeNanos) {
      oldAddedCount = samples.removeFirst().addedCount();
    }
    nextChangeNanoTime =
        samples.isEmpty()
            ? nanoTime
            : Math.min(
                samples.getLast().nanoTime() + SAMPLE_INTERVAL_NANOS,
                samples.getFirst().nanoTime() + lifetimeNanos);
    recent.setUsedBytes(Math.clamp(addedCount - oldAddedCount, 0, totalCount) * OUTCOME_BYTES);
    total.setUsedBytes(totalCount * OUTCOME_BYTES);
  }

  public boolean isFull() {
    return recent.getUsedBytes() > recent.getLimitBytes(1)
        || total.getUsedBytes() > total.getLimitBytes(1);
  }
}
