package io.cellgate.core;

import static io.cellgate.core.KnownBugException.runCheck;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class KnownBugExceptionTest {
  private static void checkRowCount(int rowCount) {
    runCheck("expected: 3 but was: 2$", () -> assertThat(rowCount).isEqualTo(3));
  }

  @Test
  void wrapsTheStatedSymptom() {
    assertThatThrownBy(() -> checkRowCount(2))
        .isInstanceOf(KnownBugException.class)
        .hasCauseInstanceOf(AssertionError.class);
  }

  @Test
  void propagatesAnotherSymptom() {
    assertThatThrownBy(() -> checkRowCount(4)).isInstanceOf(AssertionError.class);
  }

  @Test
  void returnsIfTheCheckPasses() {
    assertThatNoException().isThrownBy(() -> checkRowCount(3));
  }
}
