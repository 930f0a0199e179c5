package io.cellgate.sql.expression;

import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A value that the router fixes once per execution: a literal, a variable or the time. */
public record ParameterSlot(int slot, SqlType type) implements BoundExpression {
  /** Returns the slots of {@code values}, each with the type that it would have as a literal. */
  public static List<BoundExpression> ofValues(@Nullable Object[] values) {
    return IntStream.range(0, values.length)
        .<BoundExpression>mapToObj(slot -> new ParameterSlot(slot, SqlType.ofValue(values[slot])))
        .toList();
  }

  @Override
  public @Nullable Object evaluate(Row row, @Nullable Object[] parameters) {
    return parameters[slot];
  }
}
