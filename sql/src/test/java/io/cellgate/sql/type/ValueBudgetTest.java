package io.cellgate.sql.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.core.runtime.SharedBudget;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class ValueBudgetTest {
  private final SharedBudget budget = new SharedBudget("query memory", 10 << 20);

  @Test
  void stepsShareTheBudgetOfTheProcessUntilTheyEnd() {
    runStep(() -> {
      ValueBudget.chargeBytes(6 << 20);
      assertFails(() -> runStep(() -> ValueBudget.reserveBytes(6 << 20)), 9002);
    });
    assertFails(() -> runStep(() -> ValueBudget.reserveBytes(11 << 20)), 3170);
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void expansionOfCollationKeyIsCharged() {
    String ligatures = Character.toString(0xFDFA).repeat(1_000_000);
    runStep(() -> assertThat(Collation.DEFAULT.compare("b".repeat(1_000_000), "a")).isPositive());
    assertFails(
        () -> runStep(() -> assertThat(Collation.DEFAULT.compare(ligatures, "a")).isPositive()),
        3170);
  }

  private void runStep(Runnable step) {
    ValueBudget.runLimited(() -> new BudgetReservation(budget, () -> 0), step);
  }

  private static void assertFails(ThrowingCallable action, int expectedCode) {
    assertThatExceptionOfType(DatabaseException.class)
        .isThrownBy(action)
        .returns(expectedCode, DatabaseException::getCode);
  }
}
