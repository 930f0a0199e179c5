package io.cellgate.sql.parser;

import io.cellgate.sql.ast.TypeName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the data types of columns and casts. */
final class TypeParser {
  private static final Map<String, String> SYNONYMS =
      Map.of(
          "INTEGER",
          "INT",
          "NUMERIC",
          "DECIMAL",
          "DEC",
          "DECIMAL",
          "FIXED",
          "DECIMAL",
          "REAL",
          "DOUBLE",
          "CHARACTER",
          "CHAR",
          "NCHAR",
          "CHAR",
          "NVARCHAR",
          "VARCHAR");
  private static final Set<String> COLUMN_TYPES =
      Keywords.split(
          """
          TINYINT SMALLINT MEDIUMINT INT BIGINT BIT DECIMAL FLOAT DOUBLE CHAR VARCHAR BINARY VARBINARY
          TINYTEXT TEXT MEDIUMTEXT LONGTEXT TINYBLOB BLOB MEDIUMBLOB LONGBLOB JSON ENUM SET DATE TIME
          DATETIME TIMESTAMP YEAR GEOMETRY POINT LINESTRING POLYGON MULTIPOINT MULTILINESTRING
          MULTIPOLYGON GEOMETRYCOLLECTION VECTOR
          """);
  private static final Set<String> CAST_TYPES =
      Keywords.split("BINARY CHAR DATE DATETIME DECIMAL DOUBLE FLOAT JSON TIME YEAR");

  private final Tokens tokens;

  TypeParser(Tokens tokens) {
    this.tokens = tokens;
  }

  static TypeName createType(String name) {
    return new TypeName(name, List.of(), List.of(), false, null, null);
  }

  TypeName parseCastType() {
    boolean unsigned = tokens.isAt("UNSIGNED");
    if (tokens.acceptAny("SIGNED", "UNSIGNED")) {
      tokens.acceptAny("INTEGER", "INT");
      return new TypeName("BIGINT", List.of(), List.of(), unsigned, null, null);
    }
    return new TypeName(
        parseName(CAST_TYPES), parseArguments(), List.of(), false, parseCharacterSet(), null);
  }

  /** Parses a type up to its collation, which can come later among the column's attributes. */
  TypeName parseColumnType() {
    if (tokens.acceptAny("BOOL", "BOOLEAN")) {
      return createType("BOOLEAN");
    }
    boolean isNational =
        tokens.accept("NATIONAL") || tokens.isAt("NCHAR") || tokens.isAt("NVARCHAR");
    String name = parseName(COLUMN_TYPES);
    if (name.equals("CHAR") && tokens.accept("VARYING")) {
      name = "VARCHAR";
    }
    List<String> members =
        name.equals("ENUM") || name.equals("SET")
            ? tokens.readParenthesizedList(tokens::readString)
            : List.of();
    List<Integer> arguments = parseArguments();
    boolean unsigned = !tokens.accept("SIGNED") && tokens.accept("UNSIGNED");
    String characterSet = isNational ? TypeName.NATIONAL : parseCharacterSet();
    return new TypeName(
        name,
        arguments,
        members,
        unsigned,
        characterSet,
        tokens.accept("BINARY") ? TypeName.BINARY_ATTRIBUTE : null);
  }

  private String parseName(Set<String> validNames) {
    String name = SYNONYMS.getOrDefault(tokens.getKeyword(), tokens.getKeyword());
    if (!validNames.contains(name)) {
      throw tokens.createError("a data type");
    }
    if (tokens.advance().equals("DOUBLE")) {
      tokens.accept("PRECISION");
    }
    return name;
  }

  private List<Integer> parseArguments() {
    return tokens.isAt("(")
        ? tokens.readParenthesizedList(() -> (int) tokens.readInteger(Integer.MAX_VALUE))
        : List.of();
  }

  private @Nullable String parseCharacterSet() {
    return tokens.accept("CHARACTER", "SET") || tokens.accept("CHARSET")
        ? tokens.readLowerCaseName()
        : null;
  }
}
