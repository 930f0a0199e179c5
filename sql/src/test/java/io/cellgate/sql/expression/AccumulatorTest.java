package io.cellgate.sql.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.ast.Expression.AggregateFunction;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TextFormat;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.WithNull;
import org.junit.jupiter.api.Test;

class AccumulatorTest {
  @Property(tries = 2000, seed = "1")
  void mergedPartialStatesEqualOnePass(
      @ForAll("scalarFunctions") AggregateFunction function,
      @ForAll boolean distinct,
      @ForAll List<@WithNull Double> values,
      @ForAll @IntRange(min = 2, max = 5) int shardCount) {
    Aggregate aggregate = new Aggregate(function, distinct, new ColumnSlot(0, SqlType.DOUBLE));
    List<Double> scaled =
        values.stream().map(value -> value == null ? null : value / 1000).toList();

    assertThat(aggregateOnShards(aggregate, scaled, shardCount))
        .isEqualTo(aggregateOnShards(aggregate, scaled, 1));
  }

  @Provide
  Arbitrary<AggregateFunction> scalarFunctions() {
    return Arbitraries.of(EnumSet.range(AggregateFunction.COUNT, AggregateFunction.MAX));
  }

  @Test
  void sumDoesNotOverflowAndAverageHasFourMoreDigits() {
    ColumnSlot column = new ColumnSlot(0, SqlType.BIGINT);
    Aggregate average = new Aggregate(AggregateFunction.AVG, false, column);

    assertThat(
            aggregateOnShards(
                new Aggregate(AggregateFunction.SUM, false, column),
                List.of(Long.MAX_VALUE, 1L),
                2))
        .hasToString("9223372036854775808");
    assertThat(
            TextFormat.formatString(
                average.getType(), aggregateOnShards(average, Arrays.asList(1L, null, 2L, 2L), 3)))
        .isEqualTo("1.6667");
    assertThat(aggregateOnShards(average, List.of(), 2)).isNull();
  }

  @Test
  void distinctFollowsTheCollationAcrossShards() {
    Aggregate count =
        new Aggregate(AggregateFunction.COUNT, true, new ColumnSlot(0, SqlType.STRING));

    assertThat(aggregateOnShards(count, List.of("a", "Á", "b"), 2)).isEqualTo(2L);
  }

  private static Object aggregateOnShards(Aggregate aggregate, List<?> values, int shardCount) {
    Accumulator merged = aggregate.createAccumulator();
    for (int shard = 0; shard < shardCount; shard++) {
      Accumulator partial = aggregate.createAccumulator();
      for (int index = shard; index < values.size(); index += shardCount) {
        partial.add(Row.of(new Object[] {values.get(index)}), new Object[0]);
      }
      ByteWriter state = new ByteWriter();
      partial.writeState(state);
      merged.mergeState(new ByteReader(state.toByteArray()));
    }
    return merged.getResult();
  }
}
