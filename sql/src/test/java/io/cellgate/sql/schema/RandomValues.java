package io.cellgate.sql.schema;

import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Temporals;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.TypeNames;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates types and values for property tests, with many boundary values and near-duplicates. */
final class RandomValues {
  private static final List<String> CHARACTERS =
      List.of("a", "A", "á", "b", " ", " ", "\t", "\0", "ß", "s", "\u00A0", "中", "😀", "\u0301");

  private final Random random;

  RandomValues(long seed) {
    random = new Random(seed);
  }

  int nextInt(int bound) {
    return random.nextInt(bound);
  }

  SqlType nextType() {
    Collation collation = chooseValue(List.of(Collation.values())).getSuperset();
    int precision = 1 + nextInt(SqlType.MAX_PRECISION);
    return switch (nextInt(6)) {
      case 0 ->
          SqlType.ofInteger(
              chooseValue(List.of(TypeKind.TINYINT, TypeKind.MEDIUMINT, TypeKind.BIGINT)),
              random.nextBoolean());
      case 1 ->
          SqlType.of(
              TypeKind.DECIMAL, precision, nextInt(Math.min(precision, SqlType.MAX_SCALE) + 1));
      case 2 -> chooseValue(List.of(SqlType.FLOAT, SqlType.DOUBLE));
      case 3 ->
          chooseValue(
              List.of(SqlType.DATE, SqlType.ofDateTime(nextInt(7)), SqlType.ofTime(nextInt(7))));
      case 4 -> SqlType.ofString(collation);
      default ->
          chooseValue(
              List.of(
                  SqlType.BYTES,
                  TypeNames.resolve("BIT", List.of(), false, List.of(), collation),
                  TypeNames.resolve(
                      "ENUM", List.of(), false, List.of("z", "a", "m"), Collation.DEFAULT)));
    };
  }

  /** Returns null or a value that a column of {@code type} can hold. */
  Object nextValue(SqlType type) {
    if (nextInt(10) == 0) {
      return null;
    }
    Object value = nextOperand(type);
    if (type.getFamily().isExactNumber()) {
      value = ((BigDecimal) value).max(Numbers.getMinimum(type)).min(Numbers.getMaximum(type));
    }
    return Assignment.convert(type, value, "column");
  }

  /** Returns a value that a column of {@code type} can be compared with. */
  Object nextOperand(SqlType type) {
    long micros = random.nextLong() >> (nextInt(54) + 10);
    return switch (type.getFamily()) {
      case INTEGER, DECIMAL -> {
        BigDecimal base =
            chooseValue(
                List.of(BigDecimal.ZERO, Numbers.getMinimum(type), Numbers.getMaximum(type)));
        BigInteger digits = new BigInteger(nextInt(random.nextBoolean() ? 4 : 200), random);
        yield base.add(
            new BigDecimal(
                random.nextBoolean() ? digits : digits.negate(), type.scale() + nextInt(2)));
      }
      case FLOATING_POINT ->
          (nextInt(7) - 3)
              * Math.pow(10, nextInt(70) - 35)
              * (random.nextBoolean() ? 1 : -random.nextDouble());
      case STRING ->
          type.kind() == TypeKind.ENUM
              ? chooseValue(type.enumValues())
              : Stream.generate(() -> chooseValue(CHARACTERS))
                  .limit(nextLength())
                  .collect(Collectors.joining());
      case BYTES -> {
        byte[] bytes = new byte[nextLength()];
        for (int index = 0; index < bytes.length; index++) {
          bytes[index] = (byte) (nextInt(4) - 1);
        }
        yield bytes;
      }
      case DATETIME -> Temporals.fromMicros(SqlType.ofDateTime(6), micros);
      case TIME ->
          Temporals.fromMicros(SqlType.ofTime(6), micros % Temporals.toMicros(Temporals.MAX_TIME));
      case NULL -> null;
    };
  }

  /** Returns a table whose primary key is its first column. */
  static TableDefinition createTable(List<ColumnDefinition> columns) {
    return new TableDefinition(
        7,
        "app",
        "items",
        columns,
        List.of(IndexDefinition.ofPrimaryKey(List.of(0))),
        0,
        Collation.DEFAULT,
        "");
  }

  private int nextLength() {
    return nextInt(30) == 0 ? 245 + nextInt(12) : nextInt(4);
  }

  private <T> T chooseValue(List<T> options) {
    return options.get(nextInt(options.size()));
  }
}
