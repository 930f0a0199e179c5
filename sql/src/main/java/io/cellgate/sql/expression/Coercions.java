package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.util.List;
import java.util.function.Predicate;

/** MySQL's implicit conversions: decides the type that operands need, and converts them to it. */
final class Coercions {
  static final SqlType PRECISE_DATETIME = SqlType.ofDateTime(SqlType.MAX_SECONDS_SCALE);
  static final SqlType PRECISE_TIME = SqlType.ofTime(SqlType.MAX_SECONDS_SCALE);

  private final boolean strict;

  Coercions(boolean strict) {
    this.strict = strict;
  }

  boolean isStrict() {
    return strict;
  }

  /**
   * Returns {@code operand} as a value of the family, and for strings the collation, of {@code
   * type}.
   */
  BoundExpression convert(BoundExpression operand, SqlType type) {
    SqlType source = operand.type();
    if (source.kind() == TypeKind.NULL) {
      return new Constant(null, type);
    }
    boolean hasRepresentation =
        switch (type.getFamily()) {
          case NULL -> true;
          case INTEGER ->
              source.getFamily() == TypeFamily.INTEGER
                  && source.kind() != TypeKind.BIT
                  && (type.unsigned() || !isUnsignedBigint(source));
          case STRING, BYTES ->
              source.getFamily() == type.getFamily()
                  && source.collation() == type.collation()
                  && !source.equals(SqlType.HEXADECIMAL);
          case DECIMAL, FLOATING_POINT, DATETIME, TIME -> source.kind() == type.kind();
        };
    if (hasRepresentation) {
      return operand;
    }
    checkConvertible(source, type);
    BoundExpression input = type.getFamily().isNumber() ? unwrapHexadecimal(operand) : operand;
    boolean canFail = strict && !type.getFamily().isStringOrBytes();
    return Call.of(canFail ? Operator.STRICT_CONVERT : Operator.CONVERT, type, input);
  }

  static void checkConvertible(SqlType source, SqlType target) {
    TypeFamily from = source.getFamily();
    TypeFamily to = target.getFamily();
    if ((source.kind() == TypeKind.JSON && !to.isStringOrBytes())
        || (from == TypeFamily.TIME && to == TypeFamily.DATETIME)
        || (from.isTemporal() && source.scale() > 0 && to == TypeFamily.INTEGER)
        || (from.isNumber() && to.isTemporal())) {
      throw SqlError.unsupported("converting " + source.kind() + " to " + target.kind());
    }
  }

  /** Returns {@code operand} as an operand of arithmetic. */
  BoundExpression toNumber(BoundExpression operand) {
    SqlType type = operand.type();
    if (isHexadecimal(operand)) {
      return Call.of(Operator.CAST, SqlType.UNSIGNED_BIGINT, unwrapHexadecimal(operand));
    }
    if (type.getFamily().isTemporal()) {
      return convert(operand, type.scale() == 0 ? SqlType.BIGINT : SqlType.ofDecimal(type.scale()));
    }
    return type.getFamily().isNumber() ? operand : convert(operand, SqlType.DOUBLE);
  }

  /** Returns {@code operand} as a count or position, whose values are Long. */
  BoundExpression toLong(BoundExpression operand) {
    return convert(operand, SqlType.BIGINT);
  }

  BoundExpression toDate(BoundExpression operand) {
    return operand.type().getFamily() == TypeFamily.DATETIME
        ? operand
        : convert(operand, PRECISE_DATETIME);
  }

  BoundExpression toText(BoundExpression operand) {
    return operand.type().getFamily() == TypeFamily.STRING
        ? operand
        : convert(operand, SqlType.STRING);
  }

  /** Converts all {@code operands} to strings of their common collation. */
  List<BoundExpression> toStrings(List<BoundExpression> operands) {
    return convertAll(operands, SqlType.ofString(CollationResolution.resolve(operands)));
  }

  List<BoundExpression> convertAll(List<BoundExpression> operands, SqlType type) {
    return operands.stream().map(operand -> convert(operand, type)).toList();
  }

  /**
   * Returns the type of an expression, such as CASE, whose value is that of one of {@code
   * operands}.
   */
  static SqlType getCommonType(List<BoundExpression> operands) {
    List<SqlType> types =
        operands.stream()
            .map(BoundExpression::type)
            .filter(type -> type.kind() != TypeKind.NULL)
            .toList();
    int scale = types.stream().mapToInt(SqlType::scale).max().orElse(0);
    if (types.isEmpty()) {
      return SqlType.NULL;
    }
    SqlType first = types.getFirst();
    if (first.kind() != TypeKind.ENUM
        && first.kind() != TypeKind.BIT
        && types.stream().allMatch(first::equals)) {
      return first.getFamily() == TypeFamily.STRING && first.kind() != TypeKind.JSON
          ? SqlType.ofString(first.collation())
          : first;
    }
    if (allMatch(types, family -> family == TypeFamily.INTEGER)) {
      if (types.stream().allMatch(SqlType::unsigned)) {
        return SqlType.UNSIGNED_BIGINT;
      }
      return types.stream().anyMatch(Coercions::isUnsignedBigint)
          ? SqlType.ofDecimal(0)
          : SqlType.BIGINT;
    }
    if (operands.stream().allMatch(Coercions::fitsFloat)) {
      return SqlType.FLOAT;
    }
    if (allMatch(types, TypeFamily::isNumber)) {
      return allMatch(types, TypeFamily::isExactNumber) ? SqlType.ofDecimal(scale) : SqlType.DOUBLE;
    }
    if (allMatch(types, TypeFamily::isTemporal)) {
      if (!allMatch(types, family -> family == first.getFamily())) {
        throw SqlError.unsupported("mixing TIME and date results");
      }
      return first.kind() == TypeKind.TIME ? SqlType.ofTime(scale) : SqlType.ofDateTime(scale);
    }
    return SqlType.ofString(CollationResolution.resolve(operands));
  }

  /** Returns whether {@code operand} is a literal such as 0x41, which the binder made a string. */
  static boolean isHexadecimal(BoundExpression operand) {
    return operand instanceof Call call
        && call.operator() == Operator.CONVERT
        && call.getOperandType(0).equals(SqlType.HEXADECIMAL)
        && call.type().equals(SqlType.BYTES);
  }

  static BoundExpression unwrapHexadecimal(BoundExpression operand) {
    return isHexadecimal(operand) ? operand.getOperands().getFirst() : operand;
  }

  private static boolean fitsFloat(BoundExpression operand) {
    return switch (operand.type().kind()) {
      case NULL, FLOAT -> true;
      case TINYINT, SMALLINT, MEDIUMINT -> operand instanceof ColumnSlot;
      default -> false;
    };
  }

  private static boolean isUnsignedBigint(SqlType type) {
    return type.kind() == TypeKind.BIGINT && type.unsigned();
  }

  private static boolean allMatch(List<SqlType> types, Predicate<TypeFamily> test) {
    return types.stream().map(SqlType::getFamily).allMatch(test);
  }
}
