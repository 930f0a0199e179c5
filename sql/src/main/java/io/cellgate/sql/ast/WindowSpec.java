package io.cellgate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a window.
 *
 * @param baseName the named window that this one refers to or extends
 */
public record WindowSpec(
    @Nullable String baseName,
    List<Expression> partitionBy,
    List<Select.OrderItem> orderBy,
    @Nullable Frame frame) {
  /** ROWS, or else RANGE. */
  public record Frame(boolean countsRows, Bound start, Bound end) {}

  /** {@code distance} is null unless {@code kind} is PRECEDING or FOLLOWING. */
  public record Bound(BoundKind kind, @Nullable Expression distance) {}

  /** In the order of the rows that they select. */
  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }
}
