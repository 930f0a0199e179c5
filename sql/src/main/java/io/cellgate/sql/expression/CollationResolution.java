package io.cellgate.sql.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Chooses the collation of an operation on strings by MySQL's coercibility rules. */
final class CollationResolution {

  private CollationResolution() {}

  static Collation resolve(List<BoundExpression> operands) {
    Collation result = Collation.DEFAULT;
    Derivation strongest = Derivation.NOT_A_STRING;
    for (BoundExpression operand : operands) {
      Derivation derivation = getDerivation(operand);
      if (derivation.compareTo(strongest) < 0) {
        strongest = derivation;
        result = operand.type().collation();
      } else if (derivation == strongest && derivation != Derivation.NOT_A_STRING) {
        result = resolveTie(result, operand.type().collation(), derivation);
      }
    }
    return result;
  }

  /** Returns whether operand {@code index} has a part in the collation of {@code operator}. */
  static boolean decidesCollation(Operator operator, int index) {
    return switch (operator) {
      case REPLACE, SUBSTRING_INDEX, TRIM, LTRIM, RTRIM, LPAD, RPAD -> index == 0;
      case LOCATE -> index == 1;
      default -> true;
    };
  }

  /** Gives {@code collation} to a string whose collation comes from no column or COLLATE. */
  static BoundExpression applyConnectionCollation(BoundExpression expression, Collation collation) {
    if (collation == Collation.DEFAULT
        || expression.type().collation() != Collation.DEFAULT
        || getDerivation(expression, _ -> Derivation.COLUMN).compareTo(Derivation.COLUMN) <= 0) {
      return expression;
    }
    SqlType type = SqlType.ofString(collation);
    if (collation == Collation.BINARY) {
      return expression instanceof Constant constant
          ? new Constant(
              constant.value() instanceof String text ? text.getBytes(UTF_8) : constant.value(),
              type)
          : Call.of(Operator.CONVERT, type, expression);
    }
    return switch (expression) {
      case Constant constant -> new Constant(constant.value(), type);
      case ParameterSlot parameter ->
          new ParameterSlot(
              parameter.slot(),
              SqlType.ofString(parameter.type().kind(), type.length(), collation));
      case ColumnSlot _, Call _ -> Call.of(Operator.CONVERT, type, expression);
    };
  }

  private static Collation resolveTie(Collation left, Collation right, Derivation derivation) {
    if (left == Collation.BINARY || right == Collation.BINARY) {
      return Collation.BINARY;
    }
    if (left == right) {
      return left;
    }
    if (left.getMaxCharacterBytes() != right.getMaxCharacterBytes()) {
      return left.getMaxCharacterBytes() > right.getMaxCharacterBytes() ? left : right;
    }
    String names = left.getName() + " and " + right.getName();
    if (derivation == Derivation.EXPLICIT) {
      throw SqlError.COLLATION_MISMATCH.toException("Illegal mix of collations " + names);
    }
    if (EnumSet.of(left, right).equals(EnumSet.of(Collation.AI_CI_0900, Collation.AI_CI_1400))) {
      // Both were declared as utf8mb4_0900_ai_ci, so this is MySQL's result.
      return Collation.AI_CI_0900;
    }
    if (left.isCaseSensitive() == right.isCaseSensitive()) {
      throw SqlError.unsupported("mixing the collations " + names + "; add COLLATE");
    }
    return left.isCaseSensitive() ? left : right;
  }

  /** Returns the derivation of a string that is one of {@code values}. */
  static Derivation getStrongestDerivation(List<BoundExpression> values) {
    return values.stream()
        .map(CollationResolution::getDerivation)
        .reduce(Derivation.LITERAL, BinaryOperator.minBy(Comparator.naturalOrder()));
  }

  private static Derivation getDerivation(BoundExpression expression) {
    return getDerivation(expression, ColumnSlot::derivation);
  }

  private static Derivation getDerivation(
      BoundExpression expression, Function<ColumnSlot, Derivation> getSlotDerivation) {
    if (!expression.type().getFamily().isStringOrBytes()) {
      return Derivation.NOT_A_STRING;
    }
    return switch (expression) {
      case ColumnSlot slot -> getSlotDerivation.apply(slot);
      case Constant _, ParameterSlot _ -> Derivation.LITERAL;
      case Call call ->
          switch (call.operator()) {
            case COLLATE -> Derivation.EXPLICIT;
            case CAST, USER_VARIABLE -> Derivation.COLUMN;
            case HEX, UNHEX, DIGEST, DATE_FORMAT, DATE_ADD, JSON_UNQUOTE -> Derivation.LITERAL;
            default ->
                IntStream.range(0, call.operands().size())
                    .filter(index -> decidesCollation(call.operator(), index))
                    .mapToObj(index -> getDerivation(call.operands().get(index), getSlotDerivation))
                    .reduce(Derivation.LITERAL, BinaryOperator.minBy(Comparator.naturalOrder()));
          };
    };
  }
}
