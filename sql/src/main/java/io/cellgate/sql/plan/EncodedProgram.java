package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ParameterSlot;
import io.cellgate.sql.program.PageLimits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A program as nodes receive it.
 *
 * @param parameterSlots the parameters that it reads, in ascending order
 * @param rowCost about how many expression nodes it evaluates for one row
 */
public record EncodedProgram(byte[] bytes, List<Integer> parameterSlots, long rowCost) {
  /** Evaluating this many expression nodes takes about as long as reading a row. */
  private static final int ROW_COST_PER_KEY = 128;

  /** {@code expressions} are all those that the program evaluates. */
  static EncodedProgram of(byte[] bytes, List<BoundExpression> expressions) {
    return new EncodedProgram(
        bytes,
        expressions.stream()
            .flatMap(expression -> Expressions.findAll(expression, ParameterSlot.class).stream())
            .map(ParameterSlot::slot)
            .distinct()
            .sorted()
            .toList(),
        expressions.stream().mapToLong(Expressions::estimateRowCost).sum());
  }

  /** Returns limits with fewer keys if the expressions are large, so that a page stays short. */
  public PageLimits scalePageLimits(PageLimits limits) {
    long keyCount = Math.ceilDiv(limits.keyCount(), 1 + rowCost / ROW_COST_PER_KEY);
    return new PageLimits((int) keyCount, limits.byteCount());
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
