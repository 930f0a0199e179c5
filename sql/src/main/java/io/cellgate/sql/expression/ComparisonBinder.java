package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds comparisons. An operand whose own order or equality is not that of the comparison is
 * wrapped in a conversion, so a planner may seek and route on any bare {@link ColumnSlot}.
 */
final class ComparisonBinder {
  /** Rewrites repeat operands, and nested ones would otherwise grow exponentially. */
  private static final int MAX_REPEATED_NODES = 100_000;

  private final Coercions coercions;

  /** By identity, since a variable is bound as a constant that can equal a literal. */
  private final Set<BoundExpression> variableOperands =
      Collections.newSetFromMap(new IdentityHashMap<>());

  private final Set<BoundExpression> cachedOperands =
      Collections.newSetFromMap(new IdentityHashMap<>());

  private final IdentityHashMap<BoundExpression, TimeTextEquality> timeTextEqualities =
      new IdentityHashMap<>();

  private int repeatedNodeCount;

  ComparisonBinder(Coercions coercions) {
    this.coercions = coercions;
  }

  /** Notes that {@code operand} depends on what {@link Scope#getVariableCount} counts. */
  void markAsVariable(BoundExpression operand) {
    variableOperands.add(operand);
  }

  /** Notes that MySQL evaluates {@code operand} once, and so ignores the variables in it. */
  void markAsCached(BoundExpression operand) {
    cachedOperands.add(operand);
  }

  Call bindComparison(Operator operator, BoundExpression left, BoundExpression right) {
    boolean isTimeLeft = comparesTimeWithVariable(left, right);
    if (!isTimeLeft && !comparesTimeWithVariable(right, left)) {
      return roundTimeText(convertOperands(operator, left, right));
    }
    List<BoundExpression> strings = coercions.toStrings(List.of(left, right));
    Call comparison = convertOperands(operator, strings.getFirst(), strings.getLast());
    BoundExpression text = isTimeLeft ? right : left;
    if (operator == Operator.EQUAL
        && (isTimeLeft ? left : right) instanceof ColumnSlot column
        && text.isConstant()) {
      timeTextEqualities.put(comparison, new TimeTextEquality(column, text));
    }
    return comparison;
  }

  @Nullable TimeTextEquality findTimeTextEquality(BoundExpression condition) {
    return timeTextEqualities.get(condition);
  }

  /** MySQL compares these as text, unless {@code time} is the operand of CASE. */
  private boolean comparesTimeWithVariable(BoundExpression time, BoundExpression other) {
    return time.type().kind() == TypeKind.TIME && isString(other) && containsVariable(other);
  }

  /** Except in CASE, MySQL rounds constant text to the digits of the TIME column beside it. */
  private static Call roundTimeText(Call comparison) {
    BoundExpression left = comparison.operands().getFirst();
    BoundExpression right = comparison.operands().getLast();
    return Call.of(
        comparison.operator(),
        comparison.type(),
        roundTimeText(left, right),
        roundTimeText(right, left));
  }

  private static BoundExpression roundTimeText(BoundExpression operand, BoundExpression other) {
    return other instanceof ColumnSlot
            && other.type().kind() == TypeKind.TIME
            && operand instanceof Call call
            && call.operator() == Operator.COMPARISON_CONVERT
        ? new Call(call.operator(), other.type(), call.operands())
        : operand;
  }

  boolean containsVariable(BoundExpression expression) {
    if (cachedOperands.contains(expression)) {
      return false;
    }
    return variableOperands.contains(expression)
        || (expression instanceof Call call && call.operator() == Operator.USER_VARIABLE)
        || expression.getOperands().stream().anyMatch(this::containsVariable);
  }

  private Call convertOperands(Operator operator, BoundExpression left, BoundExpression right) {
    boolean isEquality = operator == Operator.EQUAL || operator == Operator.NULL_SAFE_EQUAL;
    return Call.of(
        operator,
        SqlType.TRUTH_VALUE,
        convertOperand(left, right, isEquality),
        convertOperand(right, left, isEquality));
  }

  /** Binds (a, b) op (c, d), where each list has the elements of one row. */
  Call bindRowComparison(
      Operator operator, List<BoundExpression> left, List<BoundExpression> right) {
    if (left.size() != right.size()) {
      throw SqlError.OPERAND_COLUMN_COUNT.toException(
          "Operand should contain " + left.size() + " column(s)");
    }
    int lastIndex = left.size() - 1;
    if (lastIndex == 0
        && (JsonComparison.isJson(left.getFirst()) || JsonComparison.isJson(right.getFirst()))) {
      return JsonComparison.bindComparison(
          operator, countRepetition(left.getFirst()), countRepetition(right.getFirst()));
    }
    for (int index = 0; lastIndex > 0 && index <= lastIndex; index++) {
      checkRowElements(left.get(index), right.get(index));
      checkRowElements(right.get(index), left.get(index));
    }
    if (operator == Operator.EQUAL
        || operator == Operator.NULL_SAFE_EQUAL
        || operator == Operator.NOT_EQUAL) {
      return combineConditions(
          operator == Operator.NOT_EQUAL ? Operator.OR : Operator.AND,
          IntStream.rangeClosed(0, lastIndex)
              .mapToObj(index -> bindComparison(operator, left.get(index), right.get(index)))
              .toList());
    }
    boolean isLess = operator == Operator.LESS || operator == Operator.LESS_OR_EQUAL;
    List<Call> alternatives = new ArrayList<>();
    List<Call> equalities = new ArrayList<>();
    for (int index = 0; index <= lastIndex; index++) {
      Operator order = index == lastIndex ? operator : isLess ? Operator.LESS : Operator.GREATER;
      List<Call> conditions = new ArrayList<>(equalities);
      conditions.forEach(this::countRepetition);
      conditions.add(bindComparison(order, left.get(index), right.get(index)));
      alternatives.add(combineConditions(Operator.AND, conditions));
      equalities.add(bindComparison(Operator.EQUAL, left.get(index), right.get(index)));
    }
    return combineConditions(Operator.OR, alternatives);
  }

  /**
   * Binds IN; it becomes an OR if the operand is a row, or its conversion depends on the candidate.
   */
  Call bindIn(List<BoundExpression> operand, List<List<BoundExpression>> candidates) {
    boolean isScalar =
        operand.size() == 1 && candidates.stream().allMatch(candidate -> candidate.size() == 1);
    if (candidates.size() > 1
        && operand.getFirst() instanceof ParameterSlot parameter
        && JsonComparison.isJson(parameter)) {
      // MySQL reads the parameter as a document here, but as a scalar in an equality.
      throw SqlError.unsupported("a parameter IN a list of JSON values; use CAST(? AS JSON)");
    }
    boolean hasTimeVariable =
        isScalar
            && candidates.stream()
                .anyMatch(candidate ->
                    comparesTimeWithVariable(operand.getFirst(), candidate.getFirst()));
    if (hasTimeVariable) {
      // MySQL then treats no candidate as a constant.
      candidates.forEach(candidate -> markAsVariable(candidate.getFirst()));
      candidates.forEach(_ -> countRepetition(operand.getFirst()));
    }
    if (hasTimeVariable || (isScalar && JsonComparison.isJson(operand.getFirst()))) {
      return combineConditions(
          Operator.OR,
          candidates.stream()
              .map(candidate -> bindRowComparison(Operator.EQUAL, operand, candidate))
              .toList());
    }
    List<Call> equalities =
        isScalar
            ? bindEqualities(
                    Stream.concat(operand.stream(), candidates.stream().map(List::getFirst))
                        .toList())
                .stream()
                .map(ComparisonBinder::roundTimeText)
                .toList()
            : candidates.stream()
                .map(candidate ->
                    candidates.size() > 1 ? requireIntegers(operand, candidate) : candidate)
                .map(candidate -> bindRowComparison(Operator.EQUAL, operand, candidate))
                .toList();
    if (!isScalar) {
      checkRowCandidates(operand, candidates);
    }
    BoundExpression converted = equalities.getFirst().operands().getFirst();
    if (!isScalar
        || !equalities.stream()
            .allMatch(equality -> equality.operands().getFirst().equals(converted))) {
      candidates.forEach(_ -> operand.forEach(this::countRepetition));
      return combineConditions(Operator.OR, equalities);
    }
    Stream<BoundExpression> values =
        equalities.stream().map(equality -> equality.operands().getLast());
    return new Call(
        Operator.IN, SqlType.TRUTH_VALUE, Stream.concat(Stream.of(converted), values).toList());
  }

  /** MySQL chooses one comparison type for each element of the row, not one for each pair. */
  private static void checkRowCandidates(
      List<BoundExpression> operand, List<List<BoundExpression>> candidates) {
    for (int index = 0; index < operand.size(); index++) {
      int element = index;
      boolean hasColumn =
          candidates.stream().anyMatch(candidate -> !candidate.get(element).isConstant());
      if ((hasColumn || isString(operand.get(index)))
          && hasMixedTypes(candidates.stream().map(candidate -> candidate.get(element)))) {
        throw SqlError.unsupported("a row IN whose candidates have different types");
      }
      if (candidates.size() > 1
          && isString(operand.get(index))
          && candidates.stream()
              .anyMatch(candidate -> candidate.get(element).type().getFamily().isNumber())) {
        throw SqlError.unsupported("a row IN that compares a string with numbers");
      }
      if (isString(operand.get(index))
          && candidates.stream()
                  .filter(candidate -> isString(candidate.get(element)))
                  .map(candidate ->
                      CollationResolution.resolve(
                          List.of(operand.get(element), candidate.get(element))))
                  .distinct()
                  .count()
              > 1) {
        throw SqlError.unsupported("a row IN whose candidates have different collations");
      }
    }
  }

  /** MySQL reads each candidate for an integer element as an integer, so 1.4 would equal 1. */
  private static List<BoundExpression> requireIntegers(
      List<BoundExpression> operand, List<BoundExpression> candidate) {
    List<BoundExpression> checked = new ArrayList<>(candidate);
    for (int index = 0; index < Math.min(operand.size(), candidate.size()); index++) {
      BoundExpression value = candidate.get(index);
      if (operand.get(index).type().getFamily() == TypeFamily.INTEGER
          && value.type().getFamily() != TypeFamily.INTEGER
          && value.type().kind() != TypeKind.NULL
          && !Coercions.isHexadecimal(value)) {
        checked.set(index, Call.of(Operator.REQUIRE_INTEGER, value.type(), value));
      }
    }
    return checked;
  }

  /**
   * MySQL fails on such text if it is invalid, even where an earlier element decides the result.
   */
  private static void checkRowElements(BoundExpression date, BoundExpression text) {
    if (date.type().getFamily().isTemporal()
        && isString(text)
        && text instanceof Call call
        && call.operator() != Operator.CONVERT
        && text.isConstant()) {
      throw SqlError.unsupported(
          "comparing a date or time with computed text in a row; add a CAST");
    }
    if (date.type().getFamily() == TypeFamily.DATETIME
        && isString(text)
        && text instanceof Constant) {
      ArithmeticBinder.evaluateConstant(
          Call.of(Operator.COMPARISON_CONVERT, Coercions.PRECISE_DATETIME, text));
    }
  }

  /** Binds BETWEEN, whose operands are the value and its two bounds. */
  Call bindBetween(List<BoundExpression> operands) {
    List<BoundExpression> unified = unifyCollations(IntegerKeys.refuseFractions(operands));
    BoundExpression value = countRepetition(unified.getFirst());
    if (isString(value) && hasMixedTypes(unified.stream().skip(1))) {
      throw SqlError.unsupported("a string BETWEEN bounds of different types");
    }
    if (isTimeComparedAsText(value, unified.get(1))
        != isTimeComparedAsText(value, unified.get(2))) {
      // MySQL then compares both bounds as text.
      throw SqlError.unsupported("a TIME BETWEEN bounds of different types; add a CAST");
    }
    boolean hasVariableAndTime =
        unified.stream().skip(1).anyMatch(bound -> comparesTimeWithVariable(value, bound))
            && unified.stream().skip(1).anyMatch(bound -> bound.type().kind() == TypeKind.TIME);
    if (isTimeComparedAsText(value, unified.get(1)) || hasVariableAndTime) {
      // Both comparisons have one collation.
      return bindBetween(coercions.toStrings(unified));
    }
    return Call.of(
        Operator.AND,
        SqlType.TRUTH_VALUE,
        bindComparison(Operator.GREATER_OR_EQUAL, value, unified.get(1)),
        bindComparison(Operator.LESS_OR_EQUAL, value, unified.get(2)));
  }

  /** Returns the comparison of the first operand with each of the others, for IN and CASE. */
  List<Call> bindEqualities(List<BoundExpression> operands) {
    if (isString(operands.getFirst())
        && operands.stream().anyMatch(operand -> operand.type().getFamily().isTemporal())
        && hasMixedTypes(operands.stream().skip(1))) {
      throw SqlError.unsupported("comparing a string with dates or times and other types at once");
    }
    List<BoundExpression> unified = unifyCollations(operands);
    // An ENUM is compared with a number by its index, which a conversion would lose.
    return unified.stream()
        .skip(1)
        .map(candidate ->
            comparesTimeWithVariable(candidate, unified.getFirst())
                ? bindComparison(Operator.EQUAL, unified.getFirst(), candidate)
                : convertOperands(
                    Operator.EQUAL,
                    (candidate.type().getFamily().isNumber() ? operands : unified).getFirst(),
                    candidate))
        .toList();
  }

  /** A string is compared with all of several strings by one collation, not by one per pair. */
  private List<BoundExpression> unifyCollations(List<BoundExpression> operands) {
    if (!isString(operands.getFirst())) {
      return operands;
    }
    SqlType common = SqlType.ofString(CollationResolution.resolve(operands));
    return operands.stream()
        .map(operand -> isString(operand) ? coercions.convert(operand, common) : operand)
        .toList();
  }

  static boolean isString(BoundExpression operand) {
    return operand.type().getFamily().isStringOrBytes() && operand.type().kind() != TypeKind.JSON;
  }

  /**
   * Returns whether {@code operands} include more than one of strings, numbers, dates and times.
   */
  static boolean hasMixedTypes(Stream<BoundExpression> operands) {
    return operands
            .map(operand -> operand.type().getFamily())
            .filter(family -> family != TypeFamily.NULL)
            .map(family ->
                family.isNumber()
                    ? TypeFamily.DECIMAL
                    : family.isStringOrBytes() ? TypeFamily.STRING : family)
            .distinct()
            .count()
        > 1;
  }

  /** Accounts for one more use of {@code expression} in the tree, and returns it. */
  BoundExpression countRepetition(BoundExpression expression) {
    if (++repeatedNodeCount > MAX_REPEATED_NODES) {
      throw SqlError.unsupported(
          "expressions that expand to more than " + MAX_REPEATED_NODES + " nodes");
    }
    expression.getOperands().forEach(this::countRepetition);
    return expression;
  }

  private static Call combineConditions(Operator connective, List<Call> conditions) {
    return conditions.size() == 1
        ? conditions.getFirst()
        : new Call(connective, SqlType.TRUTH_VALUE, List.copyOf(conditions));
  }

  private BoundExpression convertOperand(
      BoundExpression operand, BoundExpression other, boolean isEquality) {
    SqlType type = operand.type();
    TypeFamily family = type.getFamily();
    TypeFamily otherFamily = other.type().getFamily();
    if (family == TypeFamily.NULL || otherFamily == TypeFamily.NULL) {
      return operand;
    }
    if (type.kind() == TypeKind.JSON) {
      throw SqlError.unsupported(
          "JSON values in this kind of comparison; compare the text from ->> or JSON_UNQUOTE");
    }
    if (family.isStringOrBytes() && otherFamily.isStringOrBytes()) {
      SqlType common = SqlType.ofString(CollationResolution.resolve(List.of(operand, other)));
      return type.kind() == TypeKind.ENUM && !isEquality
          ? Call.of(Operator.CONVERT, common, operand)
          : coercions.convert(operand, common);
    }
    if (isTimeComparedAsText(operand, other) || isTimeComparedAsText(other, operand)) {
      return coercions.toStrings(List.of(operand, other)).getFirst();
    }
    if (family.isTemporal()) {
      if (family != otherFamily && !otherFamily.isStringOrBytes()) {
        throw SqlError.unsupported("comparing " + type.kind() + " with " + other.type().kind());
      }
      return Coercions.isMalformedParameter(operand)
          ? new Call(Operator.COMPARISON_CONVERT, type, operand.getOperands())
          : operand;
    }
    if (otherFamily.isTemporal()) {
      SqlType precise =
          otherFamily == TypeFamily.TIME ? Coercions.PRECISE_TIME : Coercions.PRECISE_DATETIME;
      Coercions.checkConvertible(type, precise);
      return Call.of(Operator.COMPARISON_CONVERT, precise, operand);
    }
    if (!isExactComparison(operand, other) && !isExactComparison(other, operand)) {
      return family == TypeFamily.FLOATING_POINT
          ? operand
          : coercions.convert(operand, SqlType.DOUBLE);
    }
    SqlType exact = SqlType.ofDecimal(SqlType.MAX_SCALE);
    if (family.isExactNumber() || Coercions.isHexadecimal(operand)) {
      return coercions.toNumber(operand);
    }
    DateFunctionBinder.checkNoDayName(operand);
    return otherFamily == TypeFamily.INTEGER && !Coercions.isDateArithmeticOnText(operand)
        ? Call.of(Operator.INTEGER_COMPARAND, exact, operand)
        : coercions.convert(operand, exact);
  }

  /** MySQL reads a string as a time only if it is a constant that is compared with a column. */
  private static boolean isTimeComparedAsText(BoundExpression time, BoundExpression other) {
    return time.type().kind() == TypeKind.TIME
        && isString(other)
        && !(time instanceof ColumnSlot && other.isConstant());
  }

  /**
   * Other pairs compare as DOUBLE. Drivers send keys as strings and as floating-point numbers, so
   * this also decides whether such a key can be sought and routed.
   */
  private static boolean isExactComparison(BoundExpression number, BoundExpression other) {
    TypeFamily family = number.type().getFamily();
    TypeFamily otherFamily = other.type().getFamily();
    if (!family.isExactNumber()) {
      return false;
    }
    if (otherFamily.isExactNumber() || Coercions.isHexadecimal(other)) {
      return true;
    }
    return other.isConstant()
        && (number instanceof ColumnSlot
            || (family == TypeFamily.DECIMAL
                && otherFamily.isStringOrBytes()
                && !number.isConstant()));
  }
}
