package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Derives the result types of numeric operators and functions. */
final class ArithmeticBinder {
  /** FLOOR and CEILING of a DECIMAL are BIGINT if they can have at most this many digits. */
  private static final int MAX_ROUNDED_BIGINT_DIGITS = 18;

  /** The complement of a value is its exclusive OR with this. */
  static final Constant ALL_BITS = Constant.of(-1L);

  private final Coercions coercions;

  ArithmeticBinder(Coercions coercions) {
    this.coercions = coercions;
  }

  Call bindArithmetic(
      Operator operator, BoundExpression leftOperand, BoundExpression rightOperand) {
    BoundExpression left = toOperand(operator, leftOperand);
    BoundExpression right = toOperand(operator, rightOperand);
    checkTemporalOperand(operator, leftOperand.type(), rightOperand);
    checkTemporalOperand(operator, rightOperand.type(), leftOperand);
    return Call.of(operator, getResultType(operator, left.type(), right.type()), left, right);
  }

  Call bindBitOperator(Operator operator, BoundExpression left, BoundExpression right) {
    if (isStringParameter(left) || isStringParameter(right)) {
      // Only values are refused, since an execution with numbers gives these parameters new types.
      boolean isBinary =
          left.type().getFamily() == TypeFamily.BYTES
              && (right.type().getFamily() == TypeFamily.BYTES
                  || operator == Operator.SHIFT_LEFT
                  || operator == Operator.SHIFT_RIGHT
                  || right.equals(ALL_BITS));
      return Call.of(operator, isBinary ? SqlType.BYTES : SqlType.UNSIGNED_BIGINT, left, right);
    }
    for (BoundExpression operand : List.of(left, right)) {
      TypeFamily family = operand.type().getFamily();
      if (!family.isNumber()
          && family != TypeFamily.NULL
          && !Coercions.isHexadecimal(operand)
          && !isNumericText(operand)) {
        throw SqlError.unsupported("bit operators on " + operand.type().kind());
      }
    }
    return Call.of(operator, SqlType.UNSIGNED_BIGINT, toBitOperand(left), toBitOperand(right));
  }

  private static boolean isStringParameter(BoundExpression operand) {
    return operand.type().getFamily().isStringOrBytes()
        && (operand instanceof ParameterSlot
            || operand.getOperands().stream().anyMatch(ArithmeticBinder::isStringParameter));
  }

  private static boolean isNumericText(BoundExpression operand) {
    TypeKind kind = operand.type().kind();
    return (kind == TypeKind.CHAR || kind == TypeKind.VARCHAR || kind == TypeKind.TEXT)
        && (operand instanceof ColumnSlot || operand instanceof Constant);
  }

  private BoundExpression toBitOperand(BoundExpression operand) {
    if (isNumericText(operand)) {
      return Call.of(Operator.TEXT_TO_BITS, SqlType.BIGINT, operand);
    }
    if (Coercions.isMalformedParameter(operand)) {
      return Call.of(Operator.TEXT_TO_BITS, SqlType.BIGINT, operand.getOperands().getFirst());
    }
    // A CASE passes on the bits of an unsigned branch.
    boolean isCase = operand instanceof Call call && call.operator() == Operator.CASE;
    return (operand.type().kind() == TypeKind.DECIMAL && !isCase)
            || operand.type().getFamily() == TypeFamily.FLOATING_POINT
        ? coercions.toLong(operand)
        : coercions.toNumber(coercions.prepareIntegerOperand(operand));
  }

  Call bindNegation(BoundExpression operand) {
    BoundExpression number = toOnlyOperand(Operator.NEGATE, operand);
    Constant minimumMagnitude = Constant.of(Numbers.MIN_SIGNED.negate());
    if (number.equals(minimumMagnitude)) {
      return Call.of(Operator.NEGATE, SqlType.BIGINT, number);
    }
    // MySQL widens a constant whose highest bit is set, which can be that of -2^63.
    if (number.type().getFamily() == TypeFamily.INTEGER
        && isLiteral(number)
        && evaluateConstant(number) instanceof Number value
        && Conversions.toBits(value, true) < 0) {
      return Call.of(Operator.NEGATE, SqlType.ofDecimal(0), number);
    }
    SqlType type = widenType(number.type());
    if (type.equals(SqlType.UNSIGNED_BIGINT)) {
      type = number instanceof ParameterSlot ? SqlType.ofDecimal(0) : SqlType.BIGINT;
    }
    return Call.of(Operator.NEGATE, type, number);
  }

  Call bindAbsoluteValue(BoundExpression operand) {
    BoundExpression number = toOnlyOperand(Operator.ABS, operand);
    return Call.of(Operator.ABS, widenType(number.type()), number);
  }

  /** Binds ROUND, TRUNCATE, FLOOR or CEILING to {@code digits} after the point. */
  Call bindRounding(Operator operator, BoundExpression operand, BoundExpression digits) {
    BoundExpression number = toOnlyOperand(operator, operand);
    BoundExpression count = coercions.toLong(digits);
    SqlType type = widenType(number.type());
    if (type.kind() == TypeKind.DECIMAL) {
      boolean isIntegral = operator == Operator.FLOOR || operator == Operator.CEILING;
      int carryDigits = type.scale() > 0 ? 1 : 0;
      if (isIntegral && IntegerDigits.count(number) + carryDigits <= MAX_ROUNDED_BIGINT_DIGITS) {
        type = SqlType.BIGINT;
      } else if (isLiteral(count)) {
        type = SqlType.ofDecimal(Math.clamp(evaluateLiteral(count), 0, type.scale()));
      }
    }
    return Call.of(operator, type, number, count);
  }

  /** Returns the value of an argument that determines a result type, and so must be known now. */
  static long evaluateLiteral(BoundExpression argument) {
    if (!isLiteral(argument)) {
      throw SqlError.unsupported("a number of digits that is not a literal");
    }
    Object value = evaluateConstant(argument);
    return value == null ? 0 : Numbers.toSaturatedLong(value);
  }

  /** Evaluates a literal expression for its type. Its warnings are raised when the plan runs. */
  static @Nullable Object evaluateConstant(BoundExpression literal) {
    return new Warnings()
        .<@Nullable Object>callCollecting(() -> literal.evaluate(Row.EMPTY, new Object[0]));
  }

  private BoundExpression toOnlyOperand(Operator operator, BoundExpression operand) {
    if (operand.type().getFamily().isTemporal()) {
      throw SqlError.unsupported(operator + " of a date or time; add a CAST");
    }
    if (Coercions.isHexadecimal(operand)) {
      // MySQL makes it a DOUBLE with no fractional digits, which is not a type here.
      throw SqlError.unsupported(operator + " of a hexadecimal literal; add a CAST");
    }
    return coercions.toNumber(operand);
  }

  /** DIV reads text as a DECIMAL, and the other operators as a DOUBLE. */
  private BoundExpression toOperand(Operator operator, BoundExpression operand) {
    if (operator == Operator.INTEGER_DIVIDE && isTextOfYear(operand)) {
      // MySQL makes the quotient unsigned.
      throw SqlError.unsupported("DIV of NULLIF(YEAR()); add a CAST");
    }
    if (operator == Operator.INTEGER_DIVIDE
        && operand.type().getFamily() == TypeFamily.FLOATING_POINT
        && Coercions.isMalformedParameter(operand)) {
      return toOperand(operator, operand.getOperands().getFirst());
    }
    if (operator == Operator.DIVIDE && IntegerKeys.isMalformedInteger(operand)) {
      // A division also reads the fraction and the exponent of such text.
      return coercions.convert(operand.getOperands().getFirst(), SqlType.ofDecimal(0));
    }
    return operator == Operator.INTEGER_DIVIDE
            && operand.type().getFamily().isStringOrBytes()
            && !Coercions.isHexadecimal(operand)
        ? coercions.convert(operand, SqlType.ofDecimal(0))
        : coercions.toNumber(operand);
  }

  private static boolean isTextOfYear(BoundExpression operand) {
    return operand instanceof Call call
        && call.type().getFamily() == TypeFamily.STRING
        && switch (call.operator()) {
          case CONVERT, BRANCH_CONVERT ->
              call.getOperandType(0).equals(SqlType.YEAR)
                  || isTextOfYear(call.operands().getFirst());
          case CASE -> Logic.getBranches(call).stream().anyMatch(ArithmeticBinder::isTextOfYear);
          default -> false;
        };
  }

  /** The range of these results depends on whether a server takes the date as unsigned. */
  private static void checkTemporalOperand(
      Operator operator, SqlType type, BoundExpression operand) {
    SqlType other = operand.type();
    if (type.getFamily().isTemporal()
        && (operator == Operator.INTEGER_DIVIDE
            || other.unsigned()
            || Coercions.isHexadecimal(operand)
            || other.kind() == TypeKind.DECIMAL)) {
      throw SqlError.unsupported(
          operator + " of " + type.kind() + " and " + other.kind() + "; add a CAST");
    }
  }

  static boolean isLiteral(BoundExpression expression) {
    return expression instanceof Constant
        || (expression instanceof Call call
            && call.operands().stream().allMatch(ArithmeticBinder::isLiteral));
  }

  private static SqlType widenType(SqlType number) {
    return getResultType(Operator.ADD, number, number);
  }

  private static SqlType getResultType(Operator operator, SqlType left, SqlType right) {
    boolean isUnsigned = left.unsigned() || (right.unsigned() && operator != Operator.MODULO);
    SqlType integerType = isUnsigned ? SqlType.UNSIGNED_BIGINT : SqlType.BIGINT;
    if (operator == Operator.INTEGER_DIVIDE) {
      return integerType;
    }
    if (!left.getFamily().isExactNumber() || !right.getFamily().isExactNumber()) {
      return SqlType.DOUBLE;
    }
    if (operator == Operator.DIVIDE) {
      return SqlType.ofDecimal(left.scale() + Arithmetic.DIVISION_SCALE_INCREMENT);
    }
    if (left.kind() != TypeKind.DECIMAL && right.kind() != TypeKind.DECIMAL) {
      return integerType;
    }
    return SqlType.ofDecimal(
        operator == Operator.MULTIPLY
            ? left.scale() + right.scale()
            : Math.max(left.scale(), right.scale()));
  }
}
