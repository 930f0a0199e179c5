package io.cellgate.sql.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.ast.Expression.AggregateFunction;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.ValueBudget;
import io.cellgate.sql.type.Values;
import java.util.List;
import org.junit.jupiter.api.Test;

class DistinctMergeTest {
  /** One collation key of this text fits a {@link ValueBudget}, and two exceed it. */
  private final String text = "中".repeat(5_000_000);

  @Test
  void eachMergedStateHasItsOwnBudget() {
    assertThat(countDistinct(List.of(List.of(text), List.of(text + "a")))).isEqualTo(2L);
  }

  @Test
  void valuesOfOneStateShareOneBudget() {
    assertThatExceptionOfType(DatabaseException.class)
        .isThrownBy(() -> countDistinct(List.of(List.of(text, text + "a"))))
        .matches(error -> error.getCode() == 3170);
  }

  /** Merges the partial states of {@code valuesByState} under one budget, as a router step does. */
  private static Object countDistinct(List<List<String>> valuesByState) {
    SqlType type = SqlType.ofString(Collation.DEFAULT);
    Accumulator accumulator =
        new Accumulator(new Aggregate(AggregateFunction.COUNT, true, new Constant("", type)));
    return ValueBudget.callLimited(() -> {
      for (List<String> values : valuesByState) {
        ByteWriter state = new ByteWriter();
        state.writeList(values, (value, output) -> Values.write(output, value));
        accumulator.mergeState(new ByteReader(state.toByteArray()));
      }
      return accumulator.getResult();
    });
  }
}
