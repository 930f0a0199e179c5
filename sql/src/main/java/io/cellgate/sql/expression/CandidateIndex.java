package io.cellgate.sql.expression;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches the terms of a long OR or CASE that each compare the same values with constants, as in
 * {@code (a, b) IN (...)} and {@code CASE id WHEN ...}. It belongs to one thread.
 */
public final class CandidateIndex {
  private static final int MIN_TERM_COUNT = 16;

  private final List<SqlType> types;
  private final List<@Nullable Object[]> candidates = new ArrayList<>();

  /** For a CASE, the result of each candidate, and then that of ELSE. */
  private final List<BoundExpression> results = new ArrayList<>();

  /** The first of equal candidates, by the elements that are compared because they are not NULL. */
  private final Map<BitSet, NavigableMap<@Nullable Object[], Integer>> indexesByElements =
      new ConcurrentHashMap<>();

  private CandidateIndex(List<BoundExpression> values) {
    types = values.stream().map(BoundExpression::type).toList();
  }

  /**
   * Returns the values that all terms of {@code expression} compare, or null if it is no such list.
   */
  public static @Nullable List<BoundExpression> findComparedValues(BoundExpression expression) {
    if (!(expression instanceof Call call) || call.operands().size() < MIN_TERM_COUNT) {
      return null;
    }
    List<BoundExpression> terms = getTerms(call);
    List<BoundExpression> values = terms.isEmpty() ? null : readOperands(terms.getFirst(), 0);
    // A later element is evaluated only if the earlier ones match, so it must have no effect.
    boolean isList =
        values != null
            && values.stream().skip(1).allMatch(ColumnSlot.class::isInstance)
            && terms.stream().allMatch(term -> values.equals(readOperands(term, 0)));
    return isList ? values : null;
  }

  /** Returns whether any part of {@code expression} is such a list. */
  public static boolean containsList(BoundExpression expression) {
    return findComparedValues(expression) != null
        || expression.getOperands().stream().anyMatch(CandidateIndex::containsList);
  }

  /**
   * Returns an equivalent of {@code call}, whose constant parts are folded, that searches its
   * terms.
   */
  static Call indexTerms(Call call) {
    List<BoundExpression> values = findComparedValues(call);
    if (values == null) {
      return call;
    }
    CandidateIndex index = new CandidateIndex(values);
    boolean isCase = call.operator() == Operator.CASE;
    List<BoundExpression> terms = getTerms(call);
    List<BoundExpression> otherTerms = new ArrayList<>();
    for (int number = 0; number < terms.size(); number++) {
      List<BoundExpression> constants = requireNonNull(readOperands(terms.get(number), 1));
      if (!constants.stream().allMatch(Constant.class::isInstance)) {
        return call;
      }
      @Nullable Object[] candidate =
          constants.stream().map(constant -> ((Constant) constant).value()).toArray();
      if (Arrays.asList(candidate).contains(null)) {
        otherTerms.add(terms.get(number)); // It is never true, but can make an OR unknown.
      } else {
        index.candidates.add(candidate);
        index.results.add(isCase ? call.operands().get(2 * number + 1) : terms.get(number));
      }
    }
    index.results.add(call.operands().getLast());
    List<BoundExpression> operands = new ArrayList<>(values);
    operands.add(new Constant(index, SqlType.NULL));
    Call search =
        new Call(isCase ? Operator.CASE_INDEXED : Operator.OR_INDEXED, call.type(), operands);
    otherTerms.addFirst(search);
    return isCase || otherTerms.size() == 1
        ? search
        : new Call(Operator.OR, call.type(), otherTerms);
  }

  static @Nullable Object evaluateOr(Call call, Row row, @Nullable Object[] parameters) {
    @Nullable Object[] values = evaluateValues(call, row, parameters);
    boolean isFound = getIndex(call).findCandidate(values) != null;
    return isFound && Arrays.asList(values).contains(null) ? null : Values.fromBoolean(isFound);
  }

  static @Nullable Object evaluateCase(Call call, Row row, @Nullable Object[] parameters) {
    CandidateIndex index = getIndex(call);
    @Nullable Object[] values = evaluateValues(call, row, parameters);
    Integer number = Arrays.asList(values).contains(null) ? null : index.findCandidate(values);
    return (number == null ? index.results.getLast() : index.results.get(number))
        .evaluate(row, parameters);
  }

  /** Returns the first candidate that equals those of {@code values} that are not NULL. */
  private @Nullable Integer findCandidate(@Nullable Object[] values) {
    BitSet elements = new BitSet();
    for (int element = 0; element < values.length; element++) {
      elements.set(element, values[element] != null);
    }
    return indexesByElements.computeIfAbsent(elements, this::sortCandidates).get(values);
  }

  private NavigableMap<@Nullable Object[], Integer> sortCandidates(BitSet elements) {
    NavigableMap<@Nullable Object[], Integer> sorted =
        new TreeMap<>((left, right) -> {
          int order = 0;
          for (int element = elements.nextSetBit(0);
              order == 0 && element >= 0;
              element = elements.nextSetBit(element + 1)) {
            order =
                Values.compareOperands(
                    types.get(element),
                    requireNonNull(left[element]),
                    requireNonNull(right[element]));
          }
          return order;
        });
    for (int number = 0; number < candidates.size(); number++) {
      sorted.putIfAbsent(candidates.get(number), number);
    }
    return sorted;
  }

  private static CandidateIndex getIndex(Call call) {
    return (CandidateIndex) requireNonNull(((Constant) call.operands().getLast()).value());
  }

  private static @Nullable Object[] evaluateValues(
      Call call, Row row, @Nullable Object[] parameters) {
    @Nullable Object[] values = new Object[call.operands().size() - 1];
    for (int element = 0; element < values.length; element++) {
      values[element] = call.evaluateOperand(element, row, parameters);
    }
    return values;
  }

  private static List<BoundExpression> getTerms(Call call) {
    return switch (call.operator()) {
      case OR -> call.operands();
      case CASE ->
          IntStream.range(0, call.operands().size() / 2)
              .mapToObj(number -> call.operands().get(2 * number))
              .toList();
      default -> List.of();
    };
  }

  /**
   * Returns one side of the equalities of {@code term}, or null unless each has a value and then a
   * constant.
   */
  private static @Nullable List<BoundExpression> readOperands(BoundExpression term, int side) {
    List<BoundExpression> operands = new ArrayList<>(2);
    for (BoundExpression conjunct :
        term instanceof Call and && and.operator() == Operator.AND
            ? and.operands()
            : List.of(term)) {
      if (!(conjunct instanceof Call equality)
          || equality.operator() != Operator.EQUAL
          || equality.operands().getFirst().isConstant()
          || !equality.operands().getLast().isConstant()) {
        return null;
      }
      operands.add(equality.operands().get(side));
    }
    return operands;
  }
}
