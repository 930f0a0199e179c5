package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.TypeName;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.Literals;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.TypeNames;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns syntax into typed expressions. What it does not implement is error 1235. */
public final class Binder {
  private static final Constant DEFAULT_ESCAPE = Constant.of("\\");

  private final Scope scope;
  private final @Nullable ParameterInference inference;
  private final Coercions coercions;
  private final ComparisonBinder comparisons;
  private final ArithmeticBinder arithmetic;
  private final FunctionBinder functions;

  /** How many names were resolved to a computed item of the select list. */
  private int aliasCount;

  private boolean hasVolatileCall;

  /** The number of nodes around the one that is being bound that read the bytes of a string. */
  private int byteReaderCount;

  public Binder(Scope scope) {
    this.scope = scope;
    inference = scope.getParameterInference();
    coercions = new Coercions(scope.isStoredExpression());
    comparisons = new ComparisonBinder(coercions);
    arithmetic = new ArithmeticBinder(coercions);
    functions = new FunctionBinder(scope, coercions, comparisons, arithmetic);
  }

  /** Binds a whole expression. If it is only a TIMESTAMP, that stays in UTC. */
  public BoundExpression bind(Expression node) {
    return scope.getTimeZone().adjustCalls(bindNode(node));
  }

  BoundExpression bindOperand(Expression node) {
    return FixedScales.requireNone(bindScaledOperand(node));
  }

  /** Binds an operand that may have one of the {@link FixedScales}. */
  private BoundExpression bindScaledOperand(Expression node) {
    return scope.getTimeZone().localizeTimestamp(bindNode(node));
  }

  private BoundExpression bindNode(Expression node) {

    if (inference != null) {
      inference.inferOperands(node, operand -> bind(operand).type());
    }
    int earlierVariableCount = scope.getVariableCount();
    BoundExpression resolved = scope.resolve(node);
    if (node instanceof Expression.Column && resolved instanceof Call) {
      aliasCount++;
    }
    int outerReaderCount = byteReaderCount;
    byteReaderCount += ConnectionEncoding.readsBytes(node) ? 1 : 0;
    BoundExpression bound = resolved != null ? resolved : bindSyntax(node);
    byteReaderCount = outerReaderCount;
    hasVolatileCall |= bound instanceof Call call && call.operator().isVolatile();
    if (hasVolatileCall) {
      VolatileFunctions.requireSingleUse(List.of(bound));
    }
    if (node instanceof Literal
        && bound instanceof Constant constant
        && MalformedText.isMarkedIn(scope.getConnectionCollation())) {
      bound = MalformedText.markIfMalformed(constant, constant.value());
    }
    BoundExpression result =
        bound.type().equals(SqlType.HEXADECIMAL)
            ? coercions.convert(bound, SqlType.BYTES)
            : CollationResolution.applyConnectionCollation(bound, scope.getConnectionCollation());
    // A derived table's constant column can be a variable, and is no constant once it is
    // materialized.
    if (node instanceof Expression.Subquery) {
      comparisons.markAsCached(result);
    } else if (scope.getVariableCount() > earlierVariableCount
        || (node instanceof Expression.Column && result.isConstant())) {
      comparisons.markAsVariable(result);
    }
    return result;
  }

  /** Binds an expression whose value goes to {@link Values#isTrue}. */
  public BoundExpression bindCondition(Expression node) {
    expectType(node, SqlType.BIGINT);
    return scope.getTimeZone().adjustCalls(coercions.convertCondition(bindOperand(node)));
  }

  /** Returns null unless this binder has bound {@code condition} as such an equality. */
  public @Nullable TimeTextEquality findTimeTextEquality(BoundExpression condition) {
    return comparisons.findTimeTextEquality(condition);
  }

  /** Binds an expression whose value goes to {@link Assignment#convert} for {@code columnType}. */
  public BoundExpression bindAssignment(Expression node, SqlType columnType) {
    return scope.getTimeZone().convertAssigned(bindAssignedValue(node, columnType), columnType);
  }

  private BoundExpression bindAssignedValue(Expression node, SqlType columnType) {
    BoundExpression value = bindWithActualType(node, columnType);
    SqlType type = value.type();
    TypeFamily columnFamily = columnType.getFamily();
    if (columnType.kind() == TypeKind.JSON && JsonDecimals.canHaveDecimals(value)) {
      return Call.of(Operator.JSON_DOCUMENT, type, value);
    }
    if (columnFamily == TypeFamily.BYTES && MalformedText.isMalformed(value)) {
      return coercions.convert(value, SqlType.BYTES);
    }
    if (columnFamily.isNumber()
        && (type.kind() == TypeKind.ENUM || Coercions.isHexadecimal(value))) {
      return coercions.toNumber(value);
    }
    if ((type.kind() == TypeKind.JSON && !columnFamily.isStringOrBytes())
        || (type.kind() == TypeKind.DATE && columnFamily.isNumber())) {
      throw SqlError.unsupported(
          "assigning " + type.kind() + " to " + columnType.kind() + "; add a CAST");
    }
    if (type.getFamily().isTemporal() && columnFamily.isNumber()) {
      Coercions.checkConvertible(type, columnType);
      return coercions.toNumber(value);
    }
    if (type.kind() == TypeKind.FLOAT && columnFamily.isStringOrBytes()) {
      throw SqlError.unsupported("assigning a FLOAT to a string column; add CAST(... AS CHAR)");
    }
    boolean isTextColumn =
        columnFamily.isStringOrBytes()
            && columnType.kind() != TypeKind.ENUM
            && columnType.kind() != TypeKind.JSON;
    if (isTextColumn && type.kind() == TypeKind.DECIMAL) {
      return toAssignedText(value);
    }
    // Only the expression's type knows how many fractional digits its text has.
    if (isTextColumn && type.getFamily().isTemporal()) {
      return coercions.toText(value);
    }
    return isTextColumn || columnType.kind() == TypeKind.ENUM
        ? JsonParameters.restoreClientText(value)
        : value;
  }

  /** MySQL stores the digits of a DECIMAL's value, which can be more or fewer than its type's. */
  private static BoundExpression toAssignedText(BoundExpression decimal) {
    if (hasFractionalSeconds(decimal)) {
      throw SqlError.unsupported(
          "assigning a number computed from fractional seconds to a string column; add a CAST");
    }
    return Call.of(Operator.PLAIN_TEXT, SqlType.STRING, decimal);
  }

  private static boolean hasFractionalSeconds(BoundExpression value) {
    SqlType type = value.type();
    if (type.kind() != TypeKind.DECIMAL) {
      return type.getFamily().isTemporal() && type.scale() > 0;
    }
    return value instanceof Call call
        && call.operator() != Operator.CAST
        && call.operands().stream().anyMatch(Binder::hasFractionalSeconds);
  }

  /** Binds a value that is converted to {@code type} later, so a bare parameter is not. */
  public BoundExpression bindWithActualType(Expression node, SqlType type) {
    if (inference != null && node instanceof Expression.Parameter parameter) {
      inference.keepActualType(parameter);
    }
    expectType(node, type);
    return scope
        .getTimeZone()
        .adjustCalls(type.getFamily().isNumber() ? bindScaledOperand(node) : bindOperand(node));
  }

  /**
   * Returns an expression whose text is that of {@code value} in a result. Its type can differ,
   * because MySQL prints some decimals with other digits than their type's.
   */
  public static BoundExpression toResultText(BoundExpression value) {
    boolean hasOwnDigits =
        value instanceof ParameterSlot
            || (value instanceof Call call && call.operator() == Operator.CASE);
    return hasOwnDigits && value.type().kind() == TypeKind.DECIMAL
        ? new Coercions().toText(value)
        : value;
  }

  BoundExpression bindNumber(Expression node) {
    expectType(node, SqlType.DOUBLE);
    return scope.getTimeZone().adjustCalls(coercions.toNumber(bindScaledOperand(node)));
  }

  private void expectType(Expression node, SqlType type) {
    if (inference != null) {
      inference.assignType(node, type);
    }
  }

  private BoundExpression bindSyntax(Expression node) {
    return switch (node) {
      case Literal literal -> Constant.of(Literals.toValue(literal));
      case Expression.Unary unary -> bindUnary(unary);
      case Expression.Binary binary -> bindBinary(binary);
      case Expression.And and -> bindLogic(Operator.AND, and.operands());
      case Expression.Or or -> bindLogic(Operator.OR, or.operands());
      case Expression.In in ->
          comparisons.bindIn(
              bindRow(in.operand()), in.candidates().stream().map(this::bindRow).toList());
      case Expression.Between between ->
          comparisons.bindBetween(
              List.of(
                  bindOperand(between.operand()),
                  bindOperand(between.low()),
                  bindOperand(between.high())));
      case Expression.Like like -> bindLike(like);
      case Expression.Case caseNode -> bindCase(caseNode);
      case Expression.Cast cast -> bindCast(cast.operand(), cast.type());
      case Expression.Collate collate -> bindCollate(collate);
      case Expression.Call call when JsonConstructionBinder.isConstruction(call.name()) ->
          new JsonConstructionBinder(this, coercions).bindCall(call);
      case Expression.Call call -> functions.bindCall(call.name(), bindArguments(call));
      case Expression.Column column ->
          throw SqlError.UNKNOWN_COLUMN.toException("Unknown column '" + column.name() + "'");
      case Expression.Aggregate _ ->
          throw SqlError.INVALID_AGGREGATE_USE.toException("Invalid use of group function");
      case Expression.Row _ ->
          throw SqlError.OPERAND_COLUMN_COUNT.toException("Operand should contain 1 column(s)");
      case Expression.Subquery _ -> throw SqlError.unsupported("subqueries");
      default -> throw SqlError.unsupported(node.getClass().getSimpleName() + " in this clause");
    };
  }

  /** An interval becomes two arguments: its amount, and then its unit. */
  private List<BoundExpression> bindArguments(Expression.Call call) {
    List<BoundExpression> arguments = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      if (argument instanceof Expression.Interval interval
          && DateFunctionBinder.acceptsInterval(call.name())) {
        arguments.add(bindOperand(interval.amount()));
        arguments.add(Constant.of(interval.unit()));
      } else {
        arguments.add(
            MathFunctions.takesDoubles(call.name())
                ? bindScaledOperand(argument)
                : bindOperand(argument));
      }
    }
    return arguments;
  }

  private List<BoundExpression> bindRow(Expression node) {
    return node instanceof Expression.Row row
        ? row.elements().stream().map(this::bindOperand).toList()
        : List.of(bindOperand(node));
  }

  private Call bindLogic(Operator operator, List<Expression> operands) {
    return new Call(
        operator, SqlType.TRUTH_VALUE, operands.stream().map(this::bindCondition).toList());
  }

  private BoundExpression bindUnary(Expression.Unary unary) {
    return switch (unary.operator()) {
      case NOT, IS_TRUE, IS_FALSE ->
          bindLogic(Operator.valueOf(unary.operator().name()), List.of(unary.operand()));
      case IS_NULL ->
          Call.of(Operator.IS_NULL, SqlType.TRUTH_VALUE, bindScaledOperand(unary.operand()));
      case NEGATE -> arithmetic.bindNegation(bindOperand(unary.operand()));
      case BIT_NOT ->
          arithmetic.bindBitOperator(
              Operator.BIT_XOR, bindOperand(unary.operand()), ArithmeticBinder.ALL_BITS);
    };
  }

  private BoundExpression bindBinary(Expression.Binary binary) {
    Operator operator = Operator.valueOf(binary.operator().name());
    return switch (binary.operator()) {
      case EQUAL, NULL_SAFE_EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          bindComparison(operator, binary);
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, INTEGER_DIVIDE, MODULO -> {
        BoundExpression left = bindArithmeticOperand(binary.left());
        BoundExpression right = bindArithmeticOperand(binary.right());
        yield FixedScales.propagateScale(
            arithmetic.bindArithmetic(operator, left, right), left.type(), right.type());
      }
      case SHIFT_LEFT, SHIFT_RIGHT, BIT_AND, BIT_OR, BIT_XOR ->
          arithmetic.bindBitOperator(
              operator, bindOperand(binary.left()), bindOperand(binary.right()));
      case XOR -> bindLogic(operator, List.of(binary.left(), binary.right()));
    };
  }

  /**
   * MySQL types a user variable's DECIMAL with the maximum scale, so a quotient keeps its digits.
   */
  private BoundExpression bindArithmeticOperand(Expression node) {
    BoundExpression operand = bindScaledOperand(node);
    return node instanceof Expression.UserVariable
            && operand instanceof Constant(BigDecimal value, SqlType _)
        ? new Constant(value, SqlType.ofDecimal(SqlType.MAX_SCALE))
        : operand;
  }

  private Call bindComparison(Operator operator, Expression.Binary binary) {
    if (binary.left() instanceof Expression.Row || binary.right() instanceof Expression.Row) {
      return comparisons.bindRowComparison(
          operator, bindRow(binary.left()), bindRow(binary.right()));
    }
    BoundExpression left = bindScaledOperand(binary.left());
    BoundExpression right = bindScaledOperand(binary.right());
    return comparisons.bindRowComparison(
        operator,
        List.of(FixedScales.roundComparand(left, right.type())),
        List.of(FixedScales.roundComparand(right, left.type())));
  }

  private Call bindLike(Expression.Like like) {
    List<BoundExpression> strings =
        coercions.toStrings(List.of(bindOperand(like.operand()), bindOperand(like.pattern())));
    BoundExpression escape =
        like.escape() == null ? DEFAULT_ESCAPE : coercions.toText(bindOperand(like.escape()));
    return Call.of(
        Operator.LIKE, SqlType.TRUTH_VALUE, strings.getFirst(), strings.getLast(), escape);
  }

  private BoundExpression bindCase(Expression.Case caseNode) {
    List<BoundExpression> conditions = new ArrayList<>();
    List<BoundExpression> results = new ArrayList<>();
    for (Expression.When branch : caseNode.branches()) {
      conditions.add(bindOperand(branch.condition()));
      results.add(bindOperand(branch.result()));
    }
    results.add(bindOperand(caseNode.otherwise() == null ? Literal.NULL : caseNode.otherwise()));
    if (caseNode.operand() != null) {
      conditions.addFirst(bindOperand(caseNode.operand()));
      conditions =
          (JsonComparison.isJson(conditions.getFirst())
                  ? bindJsonEqualities(conditions)
                  : comparisons.bindEqualities(conditions))
              .stream().map(comparisons::countRepetition).toList();
    }
    return functions.bindCase(conditions, results);
  }

  /** Unlike a comparison operator, CASE compares the text or the number of a JSON value. */
  private List<Call> bindJsonEqualities(List<BoundExpression> operands) {
    BoundExpression json = operands.getFirst();
    return operands.stream()
        .skip(1)
        .map(candidate ->
            List.of(
                candidate.type().getFamily().isNumber()
                    ? coercions.toNumber(json)
                    : ComparisonBinder.isString(candidate)
                        ? Call.of(Operator.CONVERT, SqlType.ofString(Collation.BIN), json)
                        : json,
                candidate))
        .map(pair -> comparisons.bindEqualities(pair).getFirst())
        .toList();
  }

  private Call bindCollate(Expression.Collate collate) {
    SqlType type = SqlType.ofString(Collation.forName(collate.collation()));
    return Call.of(Operator.COLLATE, type, bindOperand(collate.operand()));
  }

  private Call bindCast(Expression node, TypeName name) {
    Collation collation =
        name.collation() != null
            ? Collation.forName(name.collation())
            : name.characterSet() == null
                ? scope.getConnectionCollation()
                : Collation.forCharacterSet(name.characterSet());
    boolean isString = name.name().equals("CHAR") || name.name().equals("BINARY");
    SqlType type =
        isString && name.arguments().isEmpty()
            ? SqlType.ofString(name.name().equals("BINARY") ? Collation.BINARY : collation)
            : TypeNames.resolve(
                name.name(), name.arguments(), name.unsigned(), name.members(), collation);
    boolean isCastType =
        switch (type.kind()) {
          case BIGINT, DECIMAL, FLOAT, DOUBLE, DATE, TIME, DATETIME, JSON -> true;
          default -> isString;
        };
    if (!isCastType || type.hasFixedScale()) {
      throw SqlError.unsupported("CAST to " + name.name());
    }
    if (inference != null && node instanceof Expression.Parameter parameter) {
      inference.inheritType(parameter);
    }
    if (inference != null
        && type.kind() == TypeKind.TIME
        && !(node instanceof Expression.Parameter)
        && inference.isUntyped(node)) {
      // MySQL reads these parameters as dates.
      throw SqlError.unsupported("CAST of a choice among parameters to TIME; cast each parameter");
    }
    expectType(node, type.kind() == TypeKind.BIGINT ? SqlType.BIGINT : type);
    int earlierAliasCount = aliasCount;
    BoundExpression operand = bindScaledOperand(node);
    // MySQL can read an alias from a temporary table, in which a DATE has become a DATETIME.
    boolean keepsDateBranches = type.getFamily().isNumber() && aliasCount == earlierAliasCount;
    Function<BoundExpression, Call> conversion =
        value ->
            Call.of(
                Operator.CAST,
                type,
                keepsDateBranches ? Coercions.convertDateChoice(value, type) : value);
    if (operand.type().kind() == TypeKind.JSON && type.getFamily().isNumber()) {
      return conversion.apply(operand);
    }
    Coercions.checkConvertible(operand.type(), type);
    if (type.getFamily().isNumber() && type.kind() != TypeKind.BIGINT) {
      DateFunctionBinder.checkNoDayName(operand);
    }
    if (type.getFamily() == TypeFamily.FLOATING_POINT) {
      Coercions.checkNoTimeParameter(operand);
    }
    if (isString) {
      if (byteReaderCount > 0 && name.name().equals("CHAR") && name.characterSet() == null) {
        operand = scope.getConnectionEncoding().requireSameBytes(operand, coercions);
      }
      operand = coercions.convert(operand, SqlType.ofString(type.collation()));
    } else if (type.kind() == TypeKind.JSON
        && operand.type().getFamily() != TypeFamily.STRING
        && operand.type().kind() != TypeKind.NULL) {
      if (!operand.type().getFamily().isNumber()) {
        throw SqlError.unsupported("CAST of " + operand.type().kind() + " to JSON");
      }
      operand = JsonConstructionBinder.convertToJson(node, operand);
    } else if (type.kind() == TypeKind.BIGINT && Coercions.yieldsUnixTime(operand)) {
      // MySQL rounds for UNSIGNED, which would change the values of a stored expression.
      boolean rounds = type.unsigned() && !scope.isStoredExpression();
      operand = rounds ? operand : coercions.truncateUnixTime(operand);
    } else if (castsEachBranch(operand.type(), type)
        && operand instanceof Call call
        && call.operator() == Operator.CASE) {
      return Coercions.mapBranches(call, type, conversion::apply);
    } else if (type.getFamily().isNumber()
        && type.kind() != TypeKind.BIGINT
        && (Coercions.hasBranchWithOwnNumber(operand)
            || Coercions.isDateArithmeticOnText(operand))) {
      // Only a cast to an integer reads the text of such a value.
      operand = coercions.convert(operand, type.kind() == TypeKind.DECIMAL ? type : SqlType.DOUBLE);
    } else if (type.getFamily().isNumber()
        && (operand.type().kind() == TypeKind.ENUM || Coercions.isHexadecimal(operand))) {
      operand = coercions.toNumber(operand);
    }
    return conversion.apply(operand);
  }

  /**
   * In a CASE of type {@code source}, a DATE branch gets no digits of a time. A DECIMAL branch
   * rounds half away from zero, and a DOUBLE one to even.
   */
  private static boolean castsEachBranch(SqlType source, SqlType target) {
    return source.kind() == TypeKind.DATETIME
        ? target.getFamily().isNumber()
        : source.getFamily() == TypeFamily.FLOATING_POINT && target.kind() == TypeKind.BIGINT;
  }

  /** Returns {@code value} as the operand of a CAST to DECIMAL or DOUBLE. */
  public static BoundExpression toFractionalCastOperand(BoundExpression value) {
    return Coercions.convertDateChoice(value, SqlType.DOUBLE);
  }
}
