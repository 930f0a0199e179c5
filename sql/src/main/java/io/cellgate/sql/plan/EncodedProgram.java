package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ParameterSlot;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A program as nodes receive it, and the slots of the parameters that it reads. */
public record EncodedProgram(byte[] bytes, List<Integer> parameterSlots) {
  /** {@code expressions} are all those that the program evaluates. */
  static EncodedProgram of(byte[] bytes, Stream<BoundExpression> expressions) {
    return new EncodedProgram(
        bytes,
        expressions
            .flatMap(expression -> Expressions.findAll(expression, ParameterSlot.class).stream())
            .map(ParameterSlot::slot)
            .distinct()
            .sorted()
            .toList());
  }

  /** Returns {@code parameters} without the values that the program does not read. */
  public @Nullable Object[] selectParameters(@Nullable Object[] parameters) {
    @Nullable Object[] selected =
        new Object[parameterSlots.isEmpty() ? 0 : parameterSlots.getLast() + 1];
    for (int slot : parameterSlots) {
      selected[slot] = parameters[slot];
    }
    return selected;
  }
}
