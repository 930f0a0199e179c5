package io.cellgate.transport.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides whether a router's clients keep their throughput under pacing. Long think times prove
 * that. A pool that reuses its most recent connection has short ones, like a closed loop, so then a
 * trial decides: pacing lasts while the command rate stays what it was without. All loops decide
 * together, since such a pool would move its load to a faster loop. Thread-safe.
 */
final class LatencyTolerance {
  /** A command after this many intervals came from an idle connection. */
  static final int MIN_THINK_TIME_INTERVALS = 4;

  /** A closed loop has fewer such commands, and is spared the trial. */
  private static final double MIN_IDLE_COMMAND_SHARE = 0.01;

  /**
   * A trial ends below this share. It can begin while a closed loop logs in, at a rate that pacing
   * would then never undercut.
   */
  private static final double MIN_TRIAL_IDLE_COMMAND_SHARE = MIN_IDLE_COMMAND_SHARE / 4;

  private static final double MIN_RATE_RATIO = 0.85;

  /** One window without pacing follows, which measures the rate again. */
  private static final long TRIAL_NANOS = SECONDS.toNanos(5);

  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(200);
  private static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(30);

  private long windowStartNanoTime;
  private long commandCount;
  private long idleCommandCount;
  private double thinkTimeIntervals;

  private double unpacedRate;
  private long trialStartNanoTime;
  private long trialCommandCount;
  private boolean isInTrial;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long remainingBackoffNanos;
  private boolean isTolerant;

  /** Adds one loop's commands since its last call, and returns the decision. */
  synchronized boolean recordCommands(
      long now, int newCommandCount, int newIdleCommandCount, double newThinkTimeIntervals) {
    commandCount += newCommandCount;
    idleCommandCount += newIdleCommandCount;
    thinkTimeIntervals += newThinkTimeIntervals;
    if (Math.abs(now - windowStartNanoTime) >= LoopPacer.WINDOW_NANOS) {
      finishWindow(now);
      windowStartNanoTime = now;
      commandCount = 0;
      idleCommandCount = 0;
      thinkTimeIntervals = 0;
    }
    return isTolerant;
  }

  private void finishWindow(long now) {
    long windowNanos = Math.abs(now - windowStartNanoTime);
    remainingBackoffNanos = Math.max(0, remainingBackoffNanos - windowNanos);
    if (isInTrial) {
      continueTrial(now);
    } else if (!isTolerant
        && remainingBackoffNanos == 0
        && idleCommandCount > commandCount * MIN_IDLE_COMMAND_SHARE) {
      isInTrial = true;
      unpacedRate = (double) commandCount / windowNanos;
      trialStartNanoTime = now;
      trialCommandCount = 0;
    }
    boolean hasLongThinkTimes = thinkTimeIntervals > commandCount * MIN_THINK_TIME_INTERVALS;
    isInTrial &= !hasLongThinkTimes;
    isTolerant = isInTrial || hasLongThinkTimes;
  }

  private void continueTrial(long now) {
    trialCommandCount += commandCount;
    long elapsedNanos = now - trialStartNanoTime;
    if (trialCommandCount < unpacedRate * elapsedNanos * MIN_RATE_RATIO) {
      isInTrial = false;
      remainingBackoffNanos = backoffNanos;
      backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    } else if (elapsedNanos >= TRIAL_NANOS) {
      isInTrial = false;
      backoffNanos = MIN_BACKOFF_NANOS;
    } else if (idleCommandCount < commandCount * MIN_TRIAL_IDLE_COMMAND_SHARE) {
      isInTrial = false;
    }
  }
}
