package io.cellgate.sql.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.ValueBudget;
import org.junit.jupiter.api.Test;

class CollatedMatcherTest {
  @Test
  void substringThatExceedsTheTextNeedsNoWeights() {
    String ligatures = Character.toString(0xFDFA).repeat(100_000);
    long stepCount =
        ValueBudget.callLimited(() -> {
          CollatedMatcher matcher = new CollatedMatcher(Collation.DEFAULT);
          assertThat(matcher.findSubstring("a", ligatures, 1)).isZero();
          matcher.chargeSteps();
          return ValueBudget.getStepCount();
        });
    assertThat(stepCount).isZero();
  }
}
