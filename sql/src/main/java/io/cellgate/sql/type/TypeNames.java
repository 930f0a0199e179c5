package io.cellgate.sql.type;

import io.cellgate.sql.SqlError;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Converts between types and their SQL syntax. */
public final class TypeNames {
  private static final int MAX_CHAR_LENGTH = 255;
  private static final int MAX_FLOAT_PRECISION = 24;
  private static final int DEFAULT_DECIMAL_PRECISION = 10;
  private static final int DEFAULT_TEXT_LENGTH = 65535;

  /** Name prefixes of the TEXT and BLOB types, by their maximum number of bytes. */
  private static final NavigableMap<Integer, String> SIZE_PREFIXES =
      new TreeMap<>(
          Map.of(
              255, "tiny", DEFAULT_TEXT_LENGTH, "", 16777215, "medium", Integer.MAX_VALUE, "long"));

  private TypeNames() {}

  /** Returns the type declared as {@code typeName(arguments)}, or throws MySQL's error. */
  public static SqlType resolve(
      String typeName,
      List<Integer> arguments,
      boolean unsigned,
      List<String> enumValues,
      Collation collation) {
    String name = typeName.toLowerCase(Locale.ROOT);
    int first = arguments.isEmpty() ? 0 : arguments.getFirst();
    int charLength = arguments.isEmpty() ? 1 : first;
    SqlType type =
        switch (name) {
          case "bool", "boolean" -> SqlType.BOOLEAN;
          case "tinyint" ->
              first == 1 && !unsigned
                  ? SqlType.BOOLEAN
                  : SqlType.ofInteger(TypeKind.TINYINT, unsigned);
          case "smallint" -> SqlType.ofInteger(TypeKind.SMALLINT, unsigned);
          case "mediumint" -> SqlType.ofInteger(TypeKind.MEDIUMINT, unsigned);
          case "int", "integer" -> SqlType.ofInteger(TypeKind.INT, unsigned);
          case "bigint" -> SqlType.ofInteger(TypeKind.BIGINT, unsigned);
          case "bit" -> {
            if (first > 1) {
              throw SqlError.unsupported("BIT(" + first + "); use BIT(1) or an integer type");
            }
            yield new SqlType(TypeKind.BIT, 1, 0, true, Collation.BINARY, List.of());
          }
          case "decimal", "dec", "numeric", "fixed" ->
              resolveDecimal(first, arguments.size() > 1 ? arguments.get(1) : 0, unsigned);
          case "float", "double", "double precision", "real" -> {
            if (unsigned || (arguments.size() > 1 && arguments.get(1) == 0)) {
              throw SqlError.unsupported(
                  "a scale of 0 or UNSIGNED on " + typeName + "; use DECIMAL");
            }
            if (arguments.size() > 1) {
              SqlType digits = resolveDecimal(first, arguments.get(1), false);
              yield SqlType.of(
                  name.equals("float") ? TypeKind.FLOAT : TypeKind.DOUBLE,
                  digits.length(),
                  digits.scale());
            }
            yield name.equals("float") && first <= MAX_FLOAT_PRECISION
                ? SqlType.FLOAT
                : SqlType.DOUBLE;
          }
          case "char", "character", "nchar" -> resolveFixedString(charLength, collation);
          case "binary" -> resolveFixedString(charLength, Collation.BINARY);
          case "varchar", "character varying", "nvarchar" ->
              resolveVariableString(arguments, collation);
          case "varbinary" -> resolveVariableString(arguments, Collation.BINARY);
          case "tinytext", "text", "mediumtext", "longtext" ->
              resolveLongString(name, (long) collation.getMaxCharacterBytes() * first, collation);
          case "tinyblob", "blob", "mediumblob", "longblob" ->
              resolveLongString(name, first, Collation.BINARY);
          case "json" -> SqlType.JSON;
          case "enum" -> resolveEnum(enumValues, collation);
          case "date" -> SqlType.DATE;
          case "time" -> resolveTemporal(TypeKind.TIME, first);
          case "datetime" -> resolveTemporal(TypeKind.DATETIME, first);
          case "timestamp" -> resolveTemporal(TypeKind.TIMESTAMP, first);
          default -> throw SqlError.unsupported("the type " + typeName);
        };
    if (unsigned && !type.unsigned()) {
      throw SqlError.SYNTAX.toException("UNSIGNED is not valid for the type " + typeName);
    }
    return type;
  }

  /** Returns the name of {@code type} without arguments, as in information_schema.DATA_TYPE. */
  public static String getName(SqlType type) {
    String name = type.kind().name().toLowerCase(Locale.ROOT);
    return type.kind() == TypeKind.TEXT || type.kind() == TypeKind.BLOB
        ? SIZE_PREFIXES.ceilingEntry(type.length()).getValue() + name
        : name;
  }

  static String format(SqlType type) {
    String arguments =
        switch (type.kind()) {
          case TINYINT -> type.length() == 1 ? "1" : "";
          case BIT, CHAR, VARCHAR, BINARY, VARBINARY -> Integer.toString(type.length());
          case DECIMAL -> type.length() + "," + type.scale();
          case FLOAT, DOUBLE -> type.hasFixedScale() ? type.length() + "," + type.scale() : "";
          case ENUM ->
              type.enumValues().stream()
                  .map(value -> "'" + value.replace("\\", "\\\\").replace("'", "''") + "'")
                  .collect(Collectors.joining(","));
          default -> type.scale() == 0 ? "" : Integer.toString(type.scale());
        };
    return getName(type)
        + (arguments.isEmpty() ? "" : "(" + arguments + ")")
        + (type.unsigned() && type.kind() != TypeKind.BIT ? " unsigned" : "");
  }

  private static SqlType resolveDecimal(int declaredPrecision, int scale, boolean unsigned) {
    int precision = declaredPrecision == 0 ? DEFAULT_DECIMAL_PRECISION : declaredPrecision;
    checkLimit(SqlError.PRECISION_TOO_LARGE, "precision", precision, SqlType.MAX_PRECISION);
    checkLimit(SqlError.SCALE_TOO_LARGE, "scale", scale, SqlType.MAX_SCALE);
    checkLimit(SqlError.SCALE_ABOVE_PRECISION, "scale", scale, precision);
    return new SqlType(TypeKind.DECIMAL, precision, scale, unsigned, Collation.BINARY, List.of());
  }

  private static SqlType resolveFixedString(int length, Collation collation) {
    checkLimit(SqlError.COLUMN_TOO_LONG, "length", length, MAX_CHAR_LENGTH);
    return SqlType.ofString(
        collation == Collation.BINARY ? TypeKind.BINARY : TypeKind.CHAR, length, collation);
  }

  private static SqlType resolveVariableString(List<Integer> arguments, Collation collation) {
    if (arguments.size() != 1) {
      throw SqlError.SYNTAX.toException("VARCHAR and VARBINARY need a length");
    }
    SqlType longest = SqlType.ofString(collation);
    checkLimit(SqlError.COLUMN_TOO_LONG, "length", arguments.getFirst(), longest.length());
    return SqlType.ofString(longest.kind(), arguments.getFirst(), collation);
  }

  private static SqlType resolveLongString(String name, long byteCount, Collation collation) {
    String prefix = name.substring(0, name.length() - "text".length());
    int length =
        SIZE_PREFIXES.entrySet().stream()
            .filter(
                size -> byteCount > 0 ? size.getKey() >= byteCount : size.getValue().equals(prefix))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(Integer.MAX_VALUE);
    return SqlType.ofString(
        collation == Collation.BINARY ? TypeKind.BLOB : TypeKind.TEXT, length, collation);
  }

  /** Throws unless the members are distinct and representable in {@code collation}. */
  public static SqlType resolveEnum(List<String> declaredValues, Collation collation) {
    if (collation == Collation.BINARY) {
      throw SqlError.unsupported("ENUM with the binary character set");
    }
    List<String> values = declaredValues.stream().map(Assignment::trimTrailingSpaces).toList();
    Set<String> seen = new TreeSet<>(collation::compare);
    for (String value : values) {
      if (!collation.hasCharacters(value)) {
        throw SqlError.unsupported(
            "the ENUM member '%s' in %s".formatted(value, collation.getCharacterSet()));
      }
      if (!seen.add(value)) {
        throw SqlError.DUPLICATE_ENUM_VALUE.toException("Duplicated value '" + value + "' in ENUM");
      }
    }
    int length = values.stream().mapToInt(String::length).max().orElse(0);
    return new SqlType(TypeKind.ENUM, length, 0, false, collation, values);
  }

  private static SqlType resolveTemporal(TypeKind kind, int scale) {
    checkLimit(SqlError.PRECISION_TOO_LARGE, "precision", scale, SqlType.MAX_SECONDS_SCALE);
    return SqlType.of(kind, 0, scale);
  }

  private static void checkLimit(SqlError error, String parameter, int value, int maximum) {
    if (value > maximum) {
      throw error.toException("Too big " + parameter + " " + value + "; the maximum is " + maximum);
    }
  }
}
