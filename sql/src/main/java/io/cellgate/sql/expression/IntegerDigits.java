package io.cellgate.sql.expression;

import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.math.BigDecimal;
import java.util.List;

/** The digits before the point that MySQL derives for an exact number. Some result types follow. */
final class IntegerDigits {
  /** The digits of a signed integer function for which MySQL derives none. */
  private static final int FUNCTION_DIGITS = 20;

  private IntegerDigits() {}

  static int count(BoundExpression number) {
    if (number instanceof Constant(Number value, SqlType _)) {
      BigDecimal decimal = Numbers.toDecimal(value);
      return Math.max(1, decimal.precision() - decimal.scale());
    }
    if (!(number instanceof Call call)) {
      return number instanceof Constant constant && constant.value() == null
          ? 0
          : countForType(number.type());
    }
    if (call.type().kind() == TypeKind.BIGINT && call.type().length() > 1) {
      return call.type().length() - 1;
    }
    List<BoundExpression> operands = call.operands();
    return switch (call.operator()) {
      case ADD, SUBTRACT -> countWidest(operands) + 1;
      case MULTIPLY -> count(operands.getFirst()) + count(operands.getLast());
      case DIVIDE -> count(operands.getFirst()) + operands.getLast().type().scale();
      case INTEGER_DIVIDE ->
          operands.getLast().type().getFamily() == TypeFamily.FLOATING_POINT
              ? FUNCTION_DIGITS + 1
              : Math.min(
                  count(operands.getFirst()) + operands.getLast().type().scale(),
                  FUNCTION_DIGITS + 1);
      case MODULO -> countForRemainder(call);
      case COALESCE, ANY_VALUE, GREATEST, LEAST -> countWidest(operands);
      case CASE -> countWidest(Logic.getBranches(call));
      case NEGATE, ABS, CONVERT, BRANCH_CONVERT -> count(operands.getFirst());
      case ROUND, TRUNCATE, FLOOR, CEILING -> {
        BoundExpression operand = operands.getFirst();
        boolean canCarry =
            call.operator() != Operator.TRUNCATE && call.type().scale() < operand.type().scale();
        yield call.type().kind() == TypeKind.DECIMAL
            ? count(operand) + (canCarry ? 1 : 0)
            : countForFunction(call.type());
      }
      case UNIX_TIMESTAMP -> call.type().scale() > 0 ? 11 : FUNCTION_DIGITS;
      case EXTRACT, EXTRACT_SIGNED -> countForField((Constant) operands.getFirst());
      case STRCMP -> 1;
      case FIND_IN_SET, ASCII -> 2;
      case DATEDIFF -> 8;
      case CHAR_LENGTH -> 9;
      case LOCATE -> 10;
      case JSON_VALID -> FUNCTION_DIGITS;
      default -> countForFunction(call.type());
    };
  }

  /** Returns the type of a signed integer function whose operator does not imply its digits. */
  static SqlType createType(int digitCount) {
    return SqlType.of(TypeKind.BIGINT, digitCount + 1, 0);
  }

  /** A remainder has the larger precision and the larger scale of its operands. */
  private static int countForRemainder(Call call) {
    return call.operands().stream()
            .mapToInt(operand -> count(operand) + operand.type().scale())
            .max()
            .orElseThrow()
        - call.type().scale();
  }

  private static int countForField(Constant fieldName) {
    return switch (DateField.valueOf(String.valueOf(fieldName.value()))) {
      case QUARTER, DAYOFWEEK, WEEKDAY -> 1;
      case MONTH, DAY, WEEK, WEEKOFYEAR, MINUTE, SECOND -> 2;
      case DAYOFYEAR, HOUR -> 3;
      case YEAR -> 4;
      case MICROSECOND -> FUNCTION_DIGITS;
    };
  }

  private static int countForFunction(SqlType type) {
    return type.kind() == TypeKind.BIGINT && type.length() == 0
        ? FUNCTION_DIGITS + (type.unsigned() ? 1 : 0)
        : countForType(type);
  }

  private static int countWidest(List<BoundExpression> operands) {
    return operands.stream().mapToInt(IntegerDigits::count).max().orElse(0);
  }

  private static int countForType(SqlType type) {
    return switch (type.kind()) {
      case NULL -> 0;
      case DECIMAL -> type.length() - type.scale();
      case MEDIUMINT -> 8;
      case BIT, TINYINT, SMALLINT, INT -> Numbers.getMaximum(type).precision();
      case BIGINT ->
          type.length() > 0 ? Math.max(1, type.length() - 1) : Numbers.getMaximum(type).precision();
      case DATE -> 8;
      case TIME -> 7;
      case DATETIME, TIMESTAMP -> 14;
      default -> SqlType.MAX_PRECISION;
    };
  }
}
