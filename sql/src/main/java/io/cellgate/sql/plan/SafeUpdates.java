package io.cellgate.sql.plan;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.program.KeyCondition;
import io.cellgate.sql.program.TableScan;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.TextFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code sql_safe_updates}: an UPDATE or DELETE without LIMIT must restrict an index. */
public final class SafeUpdates {
  private SafeUpdates() {}

  /**
   * Fails if {@code scan} reads all keys. Returns each LIKE that is an index's only restriction,
   * whose pattern only {@link #checkPatterns} can see.
   */
  static List<Call> checkScan(TableScan scan) {
    if (scan.filters().stream().anyMatch(filter -> excludesKeys(filter, scan))) {
      return List.of();
    }
    if (scan.path().conditions().contains(KeyCondition.ALL_KEYS)) {
      throw createError();
    }
    return scan.path().conditions().stream()
        .filter(condition -> condition.prefix().isEmpty())
        .flatMap(condition -> Stream.ofNullable(condition.like()))
        .toList();
  }

  /** Fails if the pattern of one of {@code likes} starts with a wildcard. */
  public static void checkPatterns(List<Call> likes, @Nullable Object[] parameters) {
    for (Call like : likes) {
      Object pattern = like.operands().get(1).evaluate(Row.EMPTY, parameters);
      String text = pattern == null ? "" : TextFormat.toText(pattern);
      if (text.startsWith("%") || text.startsWith("_")) {
        throw createError();
      }
    }
  }

  /** MySQL reads {@code id <> 0} and {@code id NOT IN (1, 2)} as ranges of an index. */
  private static boolean excludesKeys(BoundExpression filter, TableScan scan) {
    if (!(filter instanceof Call call)) {
      return false;
    }
    List<BoundExpression> operands =
        switch (call.operator()) {
          case NOT_EQUAL -> call.operands();
          case NOT ->
              call.operands().getFirst() instanceof Call list
                      && (list.operator() == Operator.IN || list.operator() == Operator.IN_SORTED)
                  ? list.operands()
                  : List.of();
          default -> List.of();
        };
    List<BoundExpression> variables =
        operands.stream().filter(value -> !value.isConstant()).toList();
    return variables.size() == 1
        && variables.getFirst() instanceof ColumnSlot column
        && scan.table().definition().indexes().stream()
            .anyMatch(index ->
                index.readable() && scan.firstSlot() + index.columns().getFirst() == column.slot());
  }

  private static DatabaseException createError() {
    return SqlError.UNSAFE_UPDATE.toException(
        "You are using safe update mode and you tried to update a table without a WHERE that uses a KEY column.");
  }
}
