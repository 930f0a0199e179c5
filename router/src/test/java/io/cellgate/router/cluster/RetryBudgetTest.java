package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private final RetryBudget budget = new RetryBudget();

  @Test
  void frequentSlowCallsLeaveAReserveForSlowerCallsAndRetries() {
    int hedgeCount = 0;
    for (int request = 0; request < 20_000; request++) {
      budget.recordRequest();
      hedgeCount += budget.tryWithdrawHedge(MILLISECONDS.toNanos(5)) ? 1 : 0;
    }

    assertThat(hedgeCount).isBetween(1000, 1400);
    for (int retry = 0; retry < 50; retry++) {
      assertThat(budget.tryWithdrawHedge(MILLISECONDS.toNanos(30))).isTrue();
      assertThat(budget.tryWithdraw()).isTrue();
    }
  }
}
