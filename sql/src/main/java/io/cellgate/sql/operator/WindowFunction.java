package io.cellgate.sql.operator;

import io.cellgate.sql.expression.Aggregate;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A window function with its frame.
 *
 * @param arguments for LAG and LEAD: the value, the distance and the default
 * @param aggregate null unless {@code kind} is AGGREGATE
 */
public record WindowFunction(
    Kind kind,
    SqlType type,
    List<BoundExpression> arguments,
    @Nullable Aggregate aggregate,
    Bound start,
    Bound end) {
  public enum Kind {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    NTILE,
    LAG,
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    NTH_VALUE,
    AGGREGATE
  }

  /** One end of a frame. */
  public sealed interface Bound {}

  /** The first or last row of the partition. */
  public record Unbounded() implements Bound {}

  /** The first or last peer of the current row. */
  public record Peers() implements Bound {}

  /** The row at {@code distance} from the current one. */
  public record RowOffset(BoundExpression distance, boolean isPreceding) implements Bound {}

  /**
   * The rows whose {@code key} has the value that {@code limit} has in the current row.
   *
   * @param key of the same family as {@code limit}
   */
  public record ValueOffset(SortKey key, BoundExpression limit, BoundExpression distance)
      implements Bound {}

  public Stream<BoundExpression> getExpressions() {
    Stream<BoundExpression> limits =
        Stream.of(start, end)
            .flatMap(bound ->
                bound instanceof ValueOffset offset
                    ? Stream.of(offset.key.expression(), offset.limit)
                    : Stream.empty());
    return Stream.concat(
        limits, aggregate == null ? arguments.stream() : aggregate.getExpressions());
  }
}
