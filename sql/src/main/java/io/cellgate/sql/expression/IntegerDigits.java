package io.cellgate.sql.expression;

import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.SqlType;
import java.math.BigDecimal;
import java.util.List;

/** The digits before the point that MySQL derives for an exact number. Some result types follow. */
final class IntegerDigits {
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
    List<BoundExpression> operands = call.operands();
    return switch (call.operator()) {
      case ADD, SUBTRACT -> countWidest(operands) + 1;
      case MULTIPLY -> count(operands.getFirst()) + count(operands.getLast());
      case DIVIDE -> count(operands.getFirst()) + operands.getLast().type().scale();
      case MODULO, COALESCE, GREATEST, LEAST -> countWidest(operands);
      case CASE -> countWidest(Logic.getBranches(call));
      case NEGATE, ABS, TRUNCATE, INTEGER_DIVIDE, CONVERT, BRANCH_CONVERT ->
          count(operands.getFirst());
      case ROUND, FLOOR, CEILING -> {
        BoundExpression operand = operands.getFirst();
        yield count(operand) + (call.type().scale() < operand.type().scale() ? 1 : 0);
      }
      case UNIX_TIMESTAMP -> call.type().scale() > 0 ? 11 : countForType(call.type());
      case EXTRACT -> 4;
      case SIGN -> 1;
      case CHAR_LENGTH, LOCATE, FIND_IN_SET, ASCII, STRCMP -> 10;
      default -> countForType(call.type());
    };
  }

  private static int countWidest(List<BoundExpression> operands) {
    return operands.stream().mapToInt(IntegerDigits::count).max().orElse(0);
  }

  private static int countForType(SqlType type) {
    return switch (type.kind()) {
      case NULL -> 0;
      case DECIMAL -> type.length() - type.scale();
      case BIT, TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT ->
          type.equals(SqlType.TRUTH_VALUE) ? 1 : Numbers.getMaximum(type).precision();
      case DATE -> 8;
      case TIME -> 7;
      case DATETIME, TIMESTAMP -> 14;
      default -> SqlType.MAX_PRECISION;
    };
  }
}
