package io.cellgate.core.runtime;

import static io.cellgate.core.KnownBugException.runCheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Several owners each take all that they can get of a budget of 512 MiB. */
class SharedBudgetTest {
  private static final long CAPACITY_BYTES = 512L << 20;
  private static final long SMALL_SHARE_BYTES = 8 << 20;
  private static final long MINIMAL_SHARE_BYTES = 128 << 10;
  private static final long LATE_OWNER = 1_000_000;

  private final SharedBudget budget = new SharedBudget("test data", CAPACITY_BYTES);

  @Test
  void eightOwnersLeaveASmallShare() {
    fillBudget(8);

    assertThat(reserveAll(LATE_OWNER)).isEqualTo(SMALL_SHARE_BYTES);
  }

  @Test
  void seventyTwoOwnersLeaveAMinimalShare() {
    fillBudget(72);

    assertThat(reserveAll(LATE_OWNER)).isEqualTo(MINIMAL_SHARE_BYTES);
  }

  @Test
  void allOwnersStayWithinTheCapacityAndBothReserves() {
    fillBudget(200);

    assertThat(budget.getUsedBytes()).isEqualTo(CAPACITY_BYTES + 9 * SMALL_SHARE_BYTES);
  }

  @Test
  void restrictedOwnerGetsOneSmallShare() {
    assertThat(reserveAll(SharedBudget.RESTRICTED_OWNER)).isEqualTo(SMALL_SHARE_BYTES);
  }

  @Test
  @ExpectedToFail(
      value = "N35: a budget takes nothing back, so enough owners use up its reserves",
      withExceptions = KnownBugException.class)
  void seventyThreeOwnersLeaveAShare() {
    fillBudget(73);

    runCheck("late share", () -> assertThat(reserveAll(LATE_OWNER)).as("late share").isPositive());
  }

  private void fillBudget(int ownerCount) {
    for (int owner = 0; owner < ownerCount; owner++) {
      reserveAll(owner);
    }
  }

  private long reserveAll(long owner) {
    int stepBytes = 16 << 10;
    long reservedBytes = 0;
    while (budget.tryReserve(owner, stepBytes)) {
      reservedBytes += stepBytes;
    }
    return reservedBytes;
  }
}
