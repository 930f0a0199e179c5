package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.TypeKind;
import java.math.BigDecimal;
import java.util.List;

/** Gives the corresponding columns of a set operation one type. */
public final class UnionTypes {
  /** The least length of a text column that a DOUBLE contributes to. */
  private static final int DOUBLE_TEXT_LENGTH = 22;

  private UnionTypes() {}

  /** {@code describedTypes} are those of {@code values} as result columns. */
  public static SqlType resolve(List<BoundExpression> values, List<SqlType> describedTypes) {
    List<SqlType> types =
        describedTypes.stream().filter(type -> type.kind() != TypeKind.NULL).distinct().toList();
    if (types.size() == 1 && types.getFirst().kind() != TypeKind.ENUM) {
      return types.getFirst();
    }
    if (types.stream().anyMatch(type -> type.kind() == TypeKind.BIT)) {
      throw SqlError.unsupported("a set operation on BIT and other values; add + 0");
    }
    values.forEach(FixedScales::requireNone);
    SqlType common = CommonType.resolve(values);
    if (common.getFamily().isStringOrBytes()
        && types.stream().anyMatch(type -> type.kind() == TypeKind.FLOAT)) {
      // MySQL's text has as many digits as fit the length of the column.
      throw SqlError.unsupported("a FLOAT and text in one column; add CAST(... AS CHAR)");
    }
    List<BoundExpression> converted = new Coercions().convertAll(values, common);
    return ResultTypes.describeType(new Call(Operator.COALESCE, common, converted));
  }

  /** Returns {@code value} as a temporary table's column of {@code type} would store it. */
  public static BoundExpression convert(BoundExpression value, SqlType type) {
    boolean isFractionAsText =
        type.getFamily().isStringOrBytes()
            && (value.type().kind() == TypeKind.DECIMAL || value.type().kind() == TypeKind.DOUBLE);
    BoundExpression converted =
        new Coercions()
            .convert(
                isFractionAsText ? Call.of(Operator.STORED_TEXT, SqlType.STRING, value) : value,
                type);
    return type.kind() == TypeKind.DECIMAL
        ? Call.of(Operator.ROUND_TO_SCALE, type, converted)
        : converted;
  }

  /** Returns {@code value} without the digits beyond its scale, which a temporary table drops. */
  public static BoundExpression roundQuotient(BoundExpression value) {
    return value.type().kind() == TypeKind.DECIMAL ? convert(value, value.type()) : value;
  }

  /** Refuses a number whose text in MySQL depends on the length of the temporary table's column. */
  static String formatStoredNumber(Call call, Object[] values) {
    SqlType type = call.getOperandType(0);
    String text =
        values[0] instanceof BigDecimal
            ? TextFormat.toText(values[0])
            : TextFormat.formatString(type, values[0]);
    if (values[0] instanceof BigDecimal decimal
        ? decimal.scale() > type.scale()
        : text.length() > DOUBLE_TEXT_LENGTH) {
      throw SqlError.unsupported(
          "the number " + text + " and text in one column; add CAST(... AS CHAR)");
    }
    return text;
  }
}
