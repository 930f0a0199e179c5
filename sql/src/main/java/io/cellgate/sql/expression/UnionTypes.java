package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.List;

/** Gives the corresponding columns of a set operation one type. */
public final class UnionTypes {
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
    SqlType common = CommonType.resolve(values);
    List<BoundExpression> converted = values.stream().map(value -> convert(value, common)).toList();
    return ResultTypes.describeType(new Call(Operator.COALESCE, common, converted));
  }

  /** Returns {@code value} as a temporary table's column of {@code type} would store it. */
  public static BoundExpression convert(BoundExpression value, SqlType type) {
    BoundExpression converted = new Coercions().convert(value, type);
    return type.kind() == TypeKind.DECIMAL
        ? Call.of(Operator.ROUND_TO_SCALE, type, converted)
        : converted;
  }
}
