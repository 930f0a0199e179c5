package io.cellgate.sql.plan;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.program.KeyCondition;
import io.cellgate.sql.program.TableScan;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.TextFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code sql_safe_updates}: an UPDATE or DELETE without LIMIT must restrict an index. */
public final class SafeUpdates {
  private SafeUpdates() {}

  /**
   * The LIKEs through which a statement restricts one index. Only an execution has their patterns.
   */
  public record KeyPatterns(List<Call> likes) {
    private boolean hasLeadingWildcard(@Nullable Object[] parameters) {
      return likes.stream()
          .map(like -> like.operands().get(1).evaluate(Row.EMPTY, parameters))
          .filter(Objects::nonNull)
          .map(TextFormat::toText)
          .anyMatch(pattern -> pattern.startsWith("%") || pattern.startsWith("_"));
    }
  }

  /**
   * Fails if {@code conjuncts} restrict no index of {@code table}, whichever {@code scan} uses.
   * Returns the argument of {@link #checkPatterns}.
   */
  static List<KeyPatterns> checkScan(
      BoundTable table, List<BoundExpression> conjuncts, TableScan scan) {
    if (scan.filters().stream().anyMatch(filter -> excludesKeys(filter, scan))) {
      return List.of();
    }
    if (scan.path().conditions().contains(KeyCondition.ALL_KEYS)) {
      throw createError();
    }
    // A match uses only the first LIKE on a column, so each one is also tried alone.
    List<List<BoundExpression>> variants =
        Stream.concat(Stream.of(conjuncts), conjuncts.stream().map(List::of)).toList();
    return Stream.concat(
            Stream.of(scan.path().conditions()),
            table.getDefinition().indexes().stream()
                .filter(IndexDefinition::readable)
                .map(index -> new IndexMatcher(table, index, BoundExpression::isConstant))
                .flatMap(matcher -> variants.stream().map(matcher::findBestMatch))
                .map(IndexMatcher.Match::conditions))
        .filter(conditions -> !conditions.contains(KeyCondition.ALL_KEYS))
        .map(SafeUpdates::findPatterns)
        .toList();
  }

  /** Fails if each of {@code alternatives}, if any, has a pattern that starts with a wildcard. */
  public static void checkPatterns(List<KeyPatterns> alternatives, @Nullable Object[] parameters) {
    if (!alternatives.isEmpty()
        && alternatives.stream().allMatch(patterns -> patterns.hasLeadingWildcard(parameters))) {
      throw createError();
    }
  }

  private static KeyPatterns findPatterns(List<KeyCondition> conditions) {
    return new KeyPatterns(
        conditions.stream()
            .filter(condition -> condition.prefix().isEmpty())
            .flatMap(condition -> Stream.ofNullable(condition.like()))
            .toList());
  }

  /** MySQL reads {@code <>}, {@code NOT IN} and {@code IS NOT NULL} as ranges of an index. */
  private static boolean excludesKeys(BoundExpression filter, TableScan scan) {
    if (!(filter instanceof Call call)) {
      return false;
    }
    List<BoundExpression> operands =
        switch (call.operator()) {
          case NOT_EQUAL -> call.operands();
          case NOT ->
              call.operands().getFirst() instanceof Call negated
                      && (negated.operator() == Operator.IN
                          || negated.operator() == Operator.IN_SORTED
                          || (negated.operator() == Operator.IS_NULL
                              && isNullableColumn(negated.operands().getFirst(), scan)))
                  ? negated.operands()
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

  private static boolean isNullableColumn(BoundExpression value, TableScan scan) {
    return value instanceof ColumnSlot column
        && scan.table().definition().columns().get(column.slot() - scan.firstSlot()).nullable();
  }

  private static DatabaseException createError() {
    return SqlError.UNSAFE_UPDATE.toException(
        "You are using safe update mode and you tried to update a table without a WHERE that uses a KEY column.");
  }
}
