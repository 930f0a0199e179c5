package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Derives from an OR the conditions by which a join can seek or filter early. */
final class Disjunctions {
  private static final int MAX_DISJUNCT_COUNT = 16;

  private Disjunctions() {}

  /** Splits {@code condition} at AND, and adds each equality of columns that an OR implies. */
  static List<BoundExpression> extractConjuncts(BoundExpression condition) {
    List<BoundExpression> conjuncts = new ArrayList<>();
    for (BoundExpression operand : Expressions.flattenOperands(condition, Operator.AND)) {
      BoundExpression conjunct = mergeNullMatches(operand);
      List<List<BoundExpression>> disjuncts = splitDisjunction(conjunct);
      disjuncts.stream()
          .limit(1)
          .flatMap(List::stream)
          .filter(term ->
              Expressions.isHashableEquality(term)
                  && term.getOperands().stream().allMatch(ColumnSlot.class::isInstance)
                  && disjuncts.stream().allMatch(terms -> terms.contains(term)))
          .forEach(conjuncts::add);
      conjuncts.add(conjunct);
    }
    return conjuncts;
  }

  /**
   * Replaces {@code a = b OR (a IS NULL AND b IS NULL)} by {@code a <=> b}, which can be a join
   * key. The result can be false instead of NULL, so it is only for a filter.
   */
  private static BoundExpression mergeNullMatches(BoundExpression conjunct) {
    List<BoundExpression> disjuncts =
        new ArrayList<>(Expressions.flattenOperands(conjunct, Operator.OR));
    int originalCount = disjuncts.size();
    if (originalCount > MAX_DISJUNCT_COUNT) {
      return conjunct;
    }
    for (BoundExpression disjunct : List.copyOf(disjuncts)) {
      List<BoundExpression> columns = disjunct.getOperands();
      if (Expressions.isHashableEquality(disjunct)
          && columns.stream().allMatch(ColumnSlot.class::isInstance)
          && disjuncts.removeIf(other -> requiresOnlyNulls(other, columns))) {
        disjuncts.set(
            disjuncts.indexOf(disjunct),
            new Call(Operator.NULL_SAFE_EQUAL, disjunct.type(), columns));
      }
    }
    if (disjuncts.size() == originalCount) {
      return conjunct;
    }
    return disjuncts.size() == 1
        ? disjuncts.getFirst()
        : new Call(Operator.OR, conjunct.type(), disjuncts);
  }

  /** Returns whether {@code condition} is a conjunction of IS NULL for exactly {@code columns}. */
  private static boolean requiresOnlyNulls(
      BoundExpression condition, List<BoundExpression> columns) {
    List<BoundExpression> terms = Expressions.flattenOperands(condition, Operator.AND);
    return terms.stream()
            .allMatch(term -> term instanceof Call call && call.operator() == Operator.IS_NULL)
        && Set.copyOf(terms.stream().map(term -> term.getOperands().getFirst()).toList())
            .equals(Set.copyOf(columns));
  }

  /** Returns a condition of {@code isLocal} terms that {@code conjunct} implies, or null. */
  static @Nullable BoundExpression findImpliedCondition(
      BoundExpression conjunct, Predicate<BoundExpression> isLocal) {
    List<BoundExpression> alternatives = new ArrayList<>();
    for (List<BoundExpression> terms : splitDisjunction(conjunct)) {
      List<BoundExpression> localTerms = terms.stream().filter(isLocal).toList();
      if (localTerms.isEmpty()) {
        return null;
      }
      alternatives.add(new Call(Operator.AND, SqlType.TRUTH_VALUE, localTerms));
    }
    return alternatives.isEmpty() ? null : new Call(Operator.OR, SqlType.TRUTH_VALUE, alternatives);
  }

  /** Returns the conjuncts of each operand of a short OR, or else nothing. */
  static List<List<BoundExpression>> splitDisjunction(BoundExpression condition) {
    List<BoundExpression> disjuncts = Expressions.flattenOperands(condition, Operator.OR);
    return disjuncts.size() == 1 || disjuncts.size() > MAX_DISJUNCT_COUNT
        ? List.of()
        : disjuncts.stream()
            .map(disjunct -> Expressions.flattenOperands(disjunct, Operator.AND))
            .toList();
  }
}
