package io.cellgate.node.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Any two of these transactions exceed the limit, and the one with the lowest number is oldest. */
class BulkTransactionsTest {
  private final BulkTransactions bulk = new BulkTransactions(100);

  @Test
  void youngerTransactionWaitsWhileTheOldestRunsBatches() {
    for (int millis = 0; millis < 5000; millis += 100) {
      assertThat(tryRun(0, millis, false)).isTrue();
      assertThat(tryRun(1, millis, false)).isFalse();
    }
    bulk.remove(0);

    assertThat(tryRun(1, 5000, false)).isTrue();
    assertThat(tryRun(2, 5000, false)).isFalse();
  }

  @Test
  void transactionWhoseLocksAreAwaitedDoesNotWait() {
    assertThat(tryRun(0, 0, false)).isTrue();

    assertThat(tryRun(1, 0, true)).isTrue();
  }

  /** Each runs one batch, and then waits for a lock that the youngest holds on another node. */
  @Test
  void olderTransactionsThatMakeNoProgressCostOneTimeoutTogether() {
    List<Integer> waiting = new ArrayList<>(List.of(0, 1, 2, 3, 4, 5, 6, 7));
    for (int millis = 0; millis <= 1000; millis += 10) {
      int now = millis;
      waiting.removeIf(number -> tryRun(number, now, false));
    }

    assertThat(waiting).isEmpty();
  }

  private boolean tryRun(int number, long millis, boolean isAwaited) {
    return bulk.tryRun(
        number,
        new TransactionId(number, 0),
        60,
        MILLISECONDS.toNanos(millis),
        isAwaited,
        () -> {});
  }
}
