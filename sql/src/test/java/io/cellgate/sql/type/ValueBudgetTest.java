package io.cellgate.sql.type;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cellgate.core.codec.ByteWriter;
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
    runStep(() -> computeKeySize("b".repeat(1_000_000)));
    assertFails(() -> runStep(() -> computeKeySize(ligatures)), 3170);
  }

  @Test
  void keysOfOneRowAreLimitedWithoutProcessBudget() {
    String ideographs = "中".repeat(5_000_000);
    assertThat(ValueBudget.callLimited(() -> computeKeySize(ideographs))).isEqualTo(30_000_001);
    assertFails(() -> ValueBudget.callLimited(() -> computeKeySize(ideographs, ideographs)), 3170);
    String ligatures = Character.toString(0xFDFA).repeat(5_000_000);
    assertFails(() -> ValueBudget.callLimited(() -> computeKeySize(ligatures)), 3170);
  }

  @Test
  void indexKeysAndEarlyDifferencesCountNoSteps() {
    String ligatures = Character.toString(0xFDFA).repeat(1_000_000);
    runStep(() -> {
      assertThat(computeKeySize("中".repeat(1024))).isPositive();
      assertThat(Collation.DEFAULT.compare(ligatures, "a")).isPositive();
      assertThat(Collation.DEFAULT.compare(ligatures, ligatures + "a")).isNegative();
      assertThat(ValueBudget.getStepCount()).isZero();
    });
  }

  @Test
  void lookupsOfComparisonAreLimited() {
    assertFails(
        () ->
            ValueBudget.callLimited(
                () -> Collation.DEFAULT.compare("я".repeat(5_000_000), "Я".repeat(5_000_000))),
        3170);
  }

  private static int computeKeySize(String... texts) {
    ByteWriter writer = new ByteWriter();
    for (String text : texts) {
      Collation.DEFAULT.appendKey(writer, text);
    }
    return writer.getSize();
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
