package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.program.AccessPath;
import io.cellgate.sql.program.KeyCondition;
import io.cellgate.sql.schema.IndexDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the part of one index that some conjuncts restrict a scan to. */
final class IndexMatcher {
  /** Lists on several columns multiply. One list alone is bounded by the statement's size. */
  private static final int MAX_COMBINATION_COUNT = 10_000;

  // Expanding OR matches the other conjuncts again for each of its operands.
  private static final int MAX_CONJUNCTS_FOR_EXPANSION = 16;
  private static final int MAX_REMATCHED_OPERANDS = 100_000;

  // There are no statistics. These only rank the paths to a table, and the orders of a join.
  private static final double TABLE_ROW_COUNT = 1e6;
  private static final double FIRST_VALUE_SELECTIVITY = 1e-4;
  private static final double NEXT_VALUE_SELECTIVITY = 0.5;
  private static final double BOUND_SELECTIVITY = 0.05;

  private final BoundTable table;
  private final IndexDefinition index;
  private final Predicate<BoundExpression> isKnown;

  /** {@code residual} has the conjuncts that {@code conditions} do not enforce. */
  record Match(List<KeyCondition> conditions, List<BoundExpression> residual, double rowCount) {}

  IndexMatcher(BoundTable table, IndexDefinition index, Predicate<BoundExpression> isKnown) {
    this.table = table;
    this.index = index;
    this.isKnown = isKnown;
  }

  static Match matchAllKeys(List<BoundExpression> conjuncts) {
    return new Match(List.of(KeyCondition.ALL_KEYS), conjuncts, TABLE_ROW_COUNT);
  }

  Match findBestMatch(List<BoundExpression> conjuncts) {
    Match best = matchConjunction(conjuncts);
    for (BoundExpression conjunct : conjuncts) {
      // A list of values for one column needs no expansion.
      if (conjuncts.size() <= MAX_CONJUNCTS_FOR_EXPANSION
          && conjunct instanceof Call call
          && call.operator() == Operator.OR
          && best.residual.contains(conjunct)) {
        Match match = matchDisjunction(conjuncts, conjunct);
        if (match != null && match.rowCount < best.rowCount) {
          best = match;
        }
      }
    }
    return best;
  }

  /** Gives each operand of {@code disjunction} a condition; returns null if they are too many. */
  private @Nullable Match matchDisjunction(
      List<BoundExpression> conjuncts, BoundExpression disjunction) {
    List<BoundExpression> others = new ArrayList<>(conjuncts);
    others.remove(disjunction);
    List<BoundExpression> disjuncts = Expressions.flattenOperands(disjunction, Operator.OR);
    long otherOperandCount = others.stream().mapToLong(other -> other.getOperands().size()).sum();
    if (otherOperandCount * disjuncts.size() > MAX_REMATCHED_OPERANDS) {
      return null;
    }
    List<KeyCondition> conditions = new ArrayList<>();
    Set<BoundExpression> residual = Collections.newSetFromMap(new IdentityHashMap<>());
    boolean isEnforced = true;
    double rowCount = 0;
    long remainingSpans = Math.max(MAX_COMBINATION_COUNT, disjuncts.size());
    for (BoundExpression disjunct : disjuncts) {
      List<BoundExpression> combined =
          new ArrayList<>(Expressions.flattenOperands(disjunct, Operator.AND));
      combined.addAll(others);
      Match match = matchConjunction(combined);
      KeyCondition condition = match.conditions.getFirst();
      remainingSpans -= condition.getSpanCount();
      if (remainingSpans < 0 || condition.equals(KeyCondition.ALL_KEYS)) {
        return null;
      }
      conditions.add(condition);
      rowCount += match.rowCount;
      match.residual.stream().filter(others::contains).forEach(residual::add);
      isEnforced &= others.containsAll(match.residual);
    }
    if (!isEnforced) {
      residual.add(disjunction);
    }
    return new Match(
        conditions,
        conjuncts.stream().filter(residual::contains).toList(),
        Math.min(rowCount, TABLE_ROW_COUNT / 4));
  }

  private Match matchConjunction(List<BoundExpression> conjuncts) {
    List<BoundExpression> derived = KeyPartConditions.deriveConditions(table, index, conjuncts);
    if (derived.isEmpty()) {
      return matchKeyColumns(conjuncts);
    }
    Match match = matchKeyColumns(Stream.concat(conjuncts.stream(), derived.stream()).toList());
    return new Match(
        match.conditions,
        match.residual.stream().filter(conjuncts::contains).toList(),
        match.rowCount);
  }

  private Match matchKeyColumns(List<BoundExpression> conjuncts) {
    List<BoundExpression> residual = new ArrayList<>(conjuncts);
    List<List<BoundExpression>> prefix = new ArrayList<>();
    List<Integer> keyColumns = AccessPath.getKeyColumns(table.getDefinition(), index);
    long spanCount = 1;
    for (int column : keyColumns) {
      ColumnPredicates predicates = new ColumnPredicates(table.firstSlot() + column, isKnown);
      // A column of both the index and the primary key is in the key twice.
      List<BoundExpression> earlier =
          keyColumns.indexOf(column) < prefix.size()
              ? prefix.get(keyColumns.indexOf(column))
              : null;
      long maxValueCount = spanCount <= 1 ? Long.MAX_VALUE : MAX_COMBINATION_COUNT / spanCount;
      List<BoundExpression> values =
          earlier != null && earlier.size() == 1
              ? earlier
              : removeValues(residual, predicates, Math.max(1, maxValueCount));
      if (values == null) {
        KeyCondition.Bound lower = removeBound(residual, predicates, true);
        KeyCondition.Bound upper = removeBound(residual, predicates, false);
        Call like = lower == null && upper == null ? predicates.findLike(residual) : null;
        return createMatch(new KeyCondition(prefix, lower, upper, like), residual);
      }
      prefix.add(values);
      spanCount *= values.size();
    }
    return createMatch(new KeyCondition(prefix, null, null, null), residual);
  }

  private Match createMatch(KeyCondition condition, List<BoundExpression> residual) {
    double rowCount = TABLE_ROW_COUNT;
    if (!condition.prefix().isEmpty()) {
      rowCount *=
          FIRST_VALUE_SELECTIVITY * Math.pow(NEXT_VALUE_SELECTIVITY, condition.prefix().size() - 1);
    }
    rowCount *= condition.lower() == null && condition.like() == null ? 1 : BOUND_SELECTIVITY;
    rowCount *= condition.upper() == null ? 1 : BOUND_SELECTIVITY;
    rowCount = condition.selectsSingleKeys(index) ? 1 : Math.max(rowCount, 2);
    if (!condition.prefix().isEmpty()) {
      rowCount = Math.min(rowCount * (double) condition.getSpanCount(), TABLE_ROW_COUNT / 4);
    }
    return new Match(List.of(condition), residual, rowCount);
  }

  /** Removes the conjunct that allows the fewest values, if at most {@code maxValueCount}. */
  private static @Nullable List<BoundExpression> removeValues(
      List<BoundExpression> conjuncts, ColumnPredicates predicates, long maxValueCount) {
    List<BoundExpression> fewest = null;
    int fewestIndex = -1;
    for (int index = 0; index < conjuncts.size(); index++) {
      List<BoundExpression> values = predicates.findValues(conjuncts.get(index));
      if (values != null && values.size() <= (fewest == null ? maxValueCount : fewest.size() - 1)) {
        fewest = values;
        fewestIndex = index;
      }
    }
    if (fewest != null) {
      conjuncts.remove(fewestIndex);
    }
    return fewest;
  }

  private static KeyCondition.@Nullable Bound removeBound(
      List<BoundExpression> conjuncts, ColumnPredicates predicates, boolean lower) {
    for (int index = 0; index < conjuncts.size(); index++) {
      KeyCondition.Bound bound = predicates.findBound(conjuncts.get(index), lower);
      if (bound != null) {
        conjuncts.remove(index);
        return bound;
      }
    }
    return null;
  }
}
