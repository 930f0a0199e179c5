package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a router holds replies until every shard has closed their position. That costs
 * little while shards close positions as fast as commits return: under load, and with distant
 * sites. Thread-safe. See journal/reads-in-a-failover.md.
 */
public final class HoldPolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(HoldPolicy.class);
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);

  /** More than one connection commits in a window at 40 ms between sites. */
  private static final int MIN_COMMITS_PER_WINDOW = 30;

  /** A hold is cheap if it adds at most one part in this many to its commit. */
  private static final int START_COST_DIVISOR = 8;

  /** The same once replies are held, so that a busy period does not end the protection. */
  private static final int STOP_COST_DIVISOR = 4;

  /** Windows in a row. The second is longer than a failover and its backlog. */
  private static final int WINDOWS_TO_START = 2;

  private static final int WINDOWS_TO_STOP = 15;

  private final LongAdder commitCount = new LongAdder();
  private final LongAdder cheapCount = new LongAdder();
  private long windowEndNanoTime;
  private int contraryWindowCount;
  private volatile boolean isCheap;
  private volatile boolean isForced;

  HoldPolicy(long now) {
    windowEndNanoTime = now + WINDOW_NANOS;
  }

  public boolean isHolding() {
    return isCheap || isForced;
  }

  /** Holds replies from now on, whatever that costs. */
  public void forceHolding() {
    isForced = true;
  }

  /** Records a commit that took {@code commitNanos}, and whose hold would add {@code holdNanos}. */
  public void recordCommit(long commitNanos, long holdNanos) {
    commitCount.increment();
    if (holdNanos <= commitNanos / (isCheap ? STOP_COST_DIVISOR : START_COST_DIVISOR)) {
      cheapCount.increment();
    }
  }

  /** Runs on the monitor's loop. */
  void updateDecision(long now) {
    if (now - windowEndNanoTime < 0) {
      return;
    }
    windowEndNanoTime = now + WINDOW_NANOS;
    long totalCount = commitCount.sumThenReset();
    boolean isWindowCheap =
        2 * cheapCount.sumThenReset() > totalCount && totalCount >= MIN_COMMITS_PER_WINDOW;
    contraryWindowCount = isWindowCheap == isCheap ? 0 : contraryWindowCount + 1;
    if (contraryWindowCount == (isCheap ? WINDOWS_TO_STOP : WINDOWS_TO_START)) {
      contraryWindowCount = 0;
      isCheap = isWindowCheap;
      if (!isForced) {
        LOGGER.info(
            "Replies {} until every shard has closed their position",
            isCheap ? "now wait" : "no longer wait");
      }
    }
  }
}
