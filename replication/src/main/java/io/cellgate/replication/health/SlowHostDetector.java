package io.cellgate.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;

/**
 * Decides whether a node is slow. It compares the node's delay with those of its peers, so a
 * cluster that is slow everywhere has no slow node. See journal/slow-hosts.md.
 */
final class SlowHostDetector {
  /**
   * Raise it if the nodes compete for the cores of one machine. A handover there finds no faster
   * host, and rolls back open transactions. See journal/slow-hosts.md.
   */
  private static final long MARGIN_NANOS =
      MILLISECONDS.toNanos(Math.max(1, Integer.getInteger("cellgate.slowHostMarginMillis", 30)));

  private static final long MIN_EVIDENCE_NANOS = MILLISECONDS.toNanos(1600);

  /** A starting process is slow while it compiles code and opens its engines. */
  private static final long WARM_UP_NANOS = SECONDS.toNanos(10);

  private static final long MIN_RECOVERY_NANOS = SECONDS.toNanos(10);
  private static final long MAX_RECOVERY_NANOS = MINUTES.toNanos(10);

  /** A slow node recovers only if it is fast for three quarters of the time. */
  private static final int RELAPSE_WEIGHT = 3;

  /** {@link #peerPeakNanos} halves in about 4 s. */
  private static final int PEAK_DECAY_DIVISOR = 32;

  private final long warmUpEnd;

  /**
   * The recent peak of the peers' delay. Under packet loss on all links, the delays of a few peers
   * can be low together for seconds.
   */
  private long peerPeakNanos;

  /** The time above the threshold less the time below it, or while slow, the reverse. */
  private long evidenceNanos;

  private long recoveryNanos = MIN_RECOVERY_NANOS;
  private long relapseWindowEnd;
  private boolean slow;

  SlowHostDetector(long now) {
    warmUpEnd = now + WARM_UP_NANOS;
    relapseWindowEnd = now;
  }

  boolean isSlow() {
    return slow;
  }

  /**
   * Adds {@code runNanos} in which this node had {@code delayNanos}, and its peers sent {@code
   * reports}. {@code maxSampleNanos} is the highest measurement of that time.
   */
  void update(
      long delayNanos, long maxSampleNanos, List<HealthReport> reports, long runNanos, long now) {
    if (now < warmUpEnd || reports.size() < 2) {
      return;
    }
    long[] peerDelays = reports.stream().mapToLong(HealthReport::delayNanos).sorted().toArray();
    long upperQuartileNanos = peerDelays[(peerDelays.length - 1) * 3 / 4];
    peerPeakNanos =
        Math.max(upperQuartileNanos, peerPeakNanos - peerPeakNanos / PEAK_DECAY_DIVISOR);
    boolean isEvidence =
        slow
            ? delayNanos < upperQuartileNanos * 3 / 2 + MARGIN_NANOS / 2
            : delayNanos > peerPeakNanos * 2 + MARGIN_NANOS;
    if (!slow && isEvidence && maxSampleNanos < delayNanos / 4) {
      // The average still shows a pause that has ended.
      return;
    }
    long penaltyNanos = slow ? RELAPSE_WEIGHT * runNanos : runNanos;
    evidenceNanos = Math.max(0, evidenceNanos + (isEvidence ? runNanos : -penaltyNanos));
    if (slow && evidenceNanos >= recoveryNanos) {
      slow = false;
      evidenceNanos = 0;
      relapseWindowEnd = now + MAX_RECOVERY_NANOS;
    } else if (!slow && evidenceNanos >= MIN_EVIDENCE_NANOS) {
      slow = true;
      evidenceNanos = 0;
      // A node that is slow only under the load of its primaries would otherwise oscillate.
      recoveryNanos =
          now < relapseWindowEnd
              ? Math.min(4 * recoveryNanos, MAX_RECOVERY_NANOS)
              : MIN_RECOVERY_NANOS;
    }
  }
}
