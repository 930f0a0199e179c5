package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Limits hedges and retries after overload to a share of the requests, so they cannot feed it. */
final class RetryBudget {
  private static final int REQUESTS_PER_RETRY = 20;
  private static final int MAX_BALANCE = 400 * REQUESTS_PER_RETRY;

  /** The hedge delay at a full balance. At a tenth of it, the delay is ten times as long. */
  private static final long MIN_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(2);

  private int balance = MAX_BALANCE;

  void recordRequest() {
    balance = Math.min(MAX_BALANCE, balance + 1);
  }

  /**
   * Where many calls are slow, the balance falls until only the slowest are hedged. So the delay
   * follows the latency's 95th percentile, and a reserve remains for retries.
   */
  boolean tryWithdrawHedge(long elapsedNanos) {
    return balance * elapsedNanos >= MAX_BALANCE * MIN_HEDGE_DELAY_NANOS && tryWithdraw();
  }

  boolean tryWithdraw() {
    if (balance < REQUESTS_PER_RETRY) {
      return false;
    }
    balance -= REQUESTS_PER_RETRY;
    return true;
  }
}
