package io.cellgate.sql.catalog;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.TypeName;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The warnings that MySQL raises for DDL, mostly for deprecated parts of a definition. */
final class DdlWarnings {
  private static final int MAX_DISPLAY_WIDTH = 255;
  private static final Set<String> INTEGER_TYPES =
      Set.of("TINYINT", "SMALLINT", "MEDIUMINT", "INT", "BIGINT");

  private DdlWarnings() {}

  /** Throws an error, which the statement's IF EXISTS or IF NOT EXISTS makes a note. */
  static void raiseOrNote(boolean isNote, SqlError error, String message) {
    if (!isNote) {
      throw error.toException(message);
    }
    Warnings.raiseNote(error, message);
  }

  static void checkColumnType(String column, TypeName type) {

    if (INTEGER_TYPES.contains(type.name()) && !type.arguments().isEmpty()) {
      Warnings.raiseWarning(
          SqlError.DEPRECATED_FEATURE,
          "Integer display width is deprecated and will be removed in a future release.");
      if (type.arguments().getFirst() > MAX_DISPLAY_WIDTH) {
        throw SqlError.DISPLAY_WIDTH_TOO_LARGE.toException(
            "Display width out of range for column '%s' (max = %d)"
                .formatted(column, MAX_DISPLAY_WIDTH));
      }
    }
    if (Set.of("FLOAT", "DOUBLE").contains(type.name()) && type.arguments().size() > 1) {
      Warnings.raiseWarning(
          SqlError.DEPRECATED_FEATURE,
          "Specifying number of digits for floating point data types is deprecated and will be removed in a future release.");
    }
    if (type.name().equals("DECIMAL") && type.unsigned()) {
      Warnings.raiseWarning(
          SqlError.DEPRECATED_FEATURE,
          "UNSIGNED for decimal and floating point data types is deprecated and support for it will be removed in a future release.");
    }
    checkCharacterSet(type.characterSet(), type.collation());
  }

  static void checkCharacterSet(@Nullable String characterSet, @Nullable String collation) {
    if ("utf8".equals(characterSet)) {
      Warnings.raiseWarning(
          SqlError.DEPRECATED_UTF8_ALIAS,
          "'utf8' is currently an alias for the character set UTF8MB3, but will be an alias for UTF8MB4 in a future release."
              + " Please consider using UTF8MB4 in order to be unambiguous.");
    } else if ("utf8mb3".equals(characterSet)) {
      raiseDeprecation("utf8mb3", "utf8mb4");
    } else if (TypeName.NATIONAL.equals(characterSet)) {
      Warnings.raiseWarning(
          SqlError.DEPRECATED_NATIONAL,
          "NATIONAL/NCHAR/NVARCHAR implies the character set UTF8MB3, which will be replaced by UTF8MB4 in a future release."
              + " Please consider using CHAR(x) CHARACTER SET UTF8MB4 in order to be unambiguous.");
    }
    if (TypeName.BINARY_ATTRIBUTE.equals(collation)) {
      raiseDeprecation(
          "BINARY as attribute of a type", "a CHARACTER SET clause with _bin collation");
    } else if (collation != null
        && Collation.forName(collation).getCharacterSet().equals("utf8mb3")) {
      Warnings.raiseWarning(
          SqlError.DEPRECATED_COLLATION,
          ("'%s' is a collation of the deprecated character set UTF8MB3."
                  + " Please consider using UTF8MB4 with an appropriate collation instead.")
              .formatted(Collation.forName(collation).getName()));
    }
  }

  /** Warns about each index from {@code firstNewId} on that equals an earlier secondary index. */
  static void checkDuplicateIndexes(TableDefinition table, int firstNewId) {
    Set<List<Object>> seen = new HashSet<>();
    for (IndexDefinition index : table.indexes()) {
      if (!index.isPrimary()
          && !index.isDeclaredPrimary()
          && (index.readable() || index.id() >= firstNewId)
          && !seen.add(List.of(index.columns(), index.unique(), index.options().descendingMask()))
          && index.id() >= firstNewId) {
        Warnings.raiseWarning(
            SqlError.DUPLICATE_INDEX_DEFINITION,
            "Duplicate index '%s' defined on the table '%s.%s'. This is deprecated and will be disallowed in a future release."
                .formatted(index.name(), table.database(), table.name()));
      }
    }
  }

  private static void raiseDeprecation(String syntax, String replacement) {
    Warnings.raiseWarning(
        SqlError.DEPRECATED_SYNTAX,
        "'%s' is deprecated and will be removed in a future release. Please use %s instead"
            .formatted(syntax, replacement));
  }
}
