package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.util.List;
import java.util.function.Predicate;

/** Derives the type of an expression, such as CASE, whose value is that of one of its operands. */
final class CommonType {
  private static final List<TypeKind> INTEGER_KINDS =
      List.of(
          TypeKind.TINYINT, TypeKind.SMALLINT, TypeKind.MEDIUMINT, TypeKind.INT, TypeKind.BIGINT);

  private CommonType() {}

  static SqlType resolve(List<BoundExpression> operands) {
    List<SqlType> types =
        operands.stream()
            .map(BoundExpression::type)
            .filter(type -> type.kind() != TypeKind.NULL)
            .toList();
    if (types.isEmpty()) {
      return SqlType.NULL;
    }
    SqlType first = types.getFirst();
    int scale = types.stream().mapToInt(SqlType::scale).max().orElse(0);
    if (types.stream().allMatch(SqlType.JSON::equals)
        || (first.getFamily().isNumber()
            // Drivers would read a result of TINYINT(1) as a Boolean.
            && !first.equals(SqlType.BOOLEAN)
            && types.stream().allMatch(first::equals))) {
      return first;
    }
    if (allMatch(types, TypeFamily::isNumber)) {
      return resolveNumber(types, scale);
    }
    if (!allMatch(types, TypeFamily::isTemporal)) {
      if (types.stream().anyMatch(type -> type.getFamily() == TypeFamily.DATETIME)
          && operands.stream().anyMatch(Coercions::isTimeParameter)) {
        // MySQL can give that parameter a zero date.
        throw SqlError.unsupported("a choice between a TIME parameter and a date; add a CAST");
      }
      return SqlType.ofString(CollationResolution.resolve(operands));
    }
    if (!allMatch(types, family -> family == first.getFamily())) {
      throw SqlError.unsupported("mixing TIME and date results");
    }
    boolean hasOneKind = types.stream().allMatch(type -> type.kind() == first.kind());
    return SqlType.of(hasOneKind ? first.kind() : TypeKind.DATETIME, 0, scale);
  }

  private static SqlType resolveNumber(List<SqlType> types, int scale) {
    TypeKind kind = types.stream().map(SqlType::kind).reduce(CommonType::mergeKinds).orElseThrow();
    if (kind == TypeKind.SMALLINT
        && types.contains(SqlType.YEAR)
        && types.stream().anyMatch(type -> type.kind() == TypeKind.TINYINT)) {
      // MySQL's result is a TINYINT, which wraps around when it is sorted.
      throw SqlError.unsupported("a choice between YEAR() and a TINYINT; add a CAST");
    }

    if (kind.getFamily() != TypeFamily.INTEGER) {
      return kind == TypeKind.DECIMAL ? SqlType.ofDecimal(scale) : SqlType.of(kind, 0, 0);
    }
    boolean isUnsigned = types.stream().allMatch(SqlType::unsigned);
    if (isUnsigned
        || types.stream()
            .noneMatch(
                type -> type.unsigned() && type.kind() == kind && !type.equals(SqlType.YEAR))) {
      return SqlType.ofInteger(kind, isUnsigned);
    }
    // A signed type needs the next width to hold the unsigned values.
    return kind == TypeKind.BIGINT
        ? SqlType.ofDecimal(0)
        : SqlType.ofInteger(INTEGER_KINDS.get(INTEGER_KINDS.indexOf(kind) + 1), false);
  }

  private static TypeKind mergeKinds(TypeKind left, TypeKind right) {
    List<TypeKind> kinds = List.of(left, right);
    if (kinds.contains(TypeKind.DOUBLE)) {
      return TypeKind.DOUBLE;
    }
    if (kinds.contains(TypeKind.FLOAT)) {
      // MySQL is not symmetric here: FLOAT and then BIGINT stay FLOAT.
      return left == TypeKind.BIGINT
              || kinds.contains(TypeKind.INT)
              || kinds.contains(TypeKind.DECIMAL)
              || kinds.contains(TypeKind.BIT)
          ? TypeKind.DOUBLE
          : TypeKind.FLOAT;
    }
    if (kinds.contains(TypeKind.DECIMAL) || kinds.contains(TypeKind.BIT)) {
      return TypeKind.DECIMAL;
    }
    return INTEGER_KINDS.get(Math.max(INTEGER_KINDS.indexOf(left), INTEGER_KINDS.indexOf(right)));
  }

  private static boolean allMatch(List<SqlType> types, Predicate<TypeFamily> test) {
    return types.stream().map(SqlType::getFamily).allMatch(test);
  }
}
