package io.cellgate.router.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.transport.protocol.TransactionId;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets a transaction forward one deadlock probe per initiator and interval. Without it, a probe
 * that enters a cycle of other transactions doubles at each one that waits on two shards.
 */
final class ProbeFilter {
  /** Below the interval at which a waiting transaction repeats its probe. */
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private @Nullable Set<TransactionId> initiators;
  private long intervalStartNanoTime;

  boolean shouldForward(TransactionId initiator, long nowNanoTime) {
    if (initiators == null || nowNanoTime - intervalStartNanoTime >= INTERVAL_NANOS) {
      initiators = new HashSet<>();
      intervalStartNanoTime = nowNanoTime;
    }
    return initiators.add(initiator);
  }
}
