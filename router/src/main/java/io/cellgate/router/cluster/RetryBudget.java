package io.cellgate.router.cluster;

/** Limits hedges and retries after overload to a share of the requests, so they cannot feed it. */
final class RetryBudget {
  private static final int REQUESTS_PER_RETRY = 20;
  private static final int MAX_BALANCE = 200 * REQUESTS_PER_RETRY;

  private int balance = MAX_BALANCE;

  void recordRequest() {
    balance = Math.min(MAX_BALANCE, balance + 1);
  }

  boolean tryWithdraw() {
    if (balance < REQUESTS_PER_RETRY) {
      return false;
    }
    balance -= REQUESTS_PER_RETRY;
    return true;
  }
}
