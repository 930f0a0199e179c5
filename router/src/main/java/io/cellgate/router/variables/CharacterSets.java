package io.cellgate.router.variables;

import io.cellgate.mysql.ClientCharacterSet;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Collation;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The character sets and collations of a connection, by MySQL's names. */
final class CharacterSets {
  /** On ASCII, the only literals that are compared by it, it equals utf8mb4_general_ci. */
  private static final String LATIN1_COLLATION = "latin1_swedish_ci";

  static final String BINARY = "binary";

  private static final Map<Integer, String> COLLATIONS_BY_ID =
      Map.ofEntries(
          Map.entry(0, Collation.DEFAULT.getName()),
          Map.entry(8, LATIN1_COLLATION),
          Map.entry(11, "ascii_general_ci"),
          Map.entry(33, "utf8mb3_general_ci"),
          Map.entry(45, "utf8mb4_general_ci"),
          Map.entry(46, "utf8mb4_bin"),
          Map.entry(63, BINARY),
          Map.entry(65, "ascii_bin"),
          Map.entry(83, "utf8mb3_bin"),
          Map.entry(192, "utf8mb3_unicode_ci"),
          Map.entry(224, "utf8mb4_unicode_ci"),
          Map.entry(255, "utf8mb4_0900_ai_ci"),
          Map.entry(309, "utf8mb4_0900_bin"));

  private CharacterSets() {}

  static String getCollationName(int id) {
    String name = COLLATIONS_BY_ID.get(id);
    if (name == null) {
      throw SqlError.unsupported(
          "client collation id " + id + "; connect with a collation such as utf8mb4_0900_ai_ci");
    }
    return name;
  }

  /** Returns the variables that SET NAMES assigns for {@code collationName}. */
  static Map<String, @Nullable Object> getNamesValues(String collationName) {
    Map<String, @Nullable Object> values = new HashMap<>();
    values.put(SystemVariables.CHARACTER_SET_CLIENT, getCharacterSet(collationName));
    values.put(SystemVariables.CHARACTER_SET_CONNECTION, getCharacterSet(collationName));
    values.put(SystemVariables.CHARACTER_SET_RESULTS, getCharacterSet(collationName));
    values.put(SystemVariables.COLLATION_CONNECTION, collationName);
    return values;
  }

  static String getCharacterSet(String collationName) {
    return collationName.equals(BINARY)
        ? BINARY
        : collationName.substring(0, collationName.indexOf('_'));
  }

  static String getDefaultCollationName(String characterSet) {
    return switch (characterSet) {
      case "utf8mb4" -> Collation.DEFAULT.getName();
      case "latin1" -> LATIN1_COLLATION;
      case BINARY -> BINARY;
      default -> characterSet + "_general_ci";
    };
  }

  static Collation getCollation(String name) {
    return name.equals(LATIN1_COLLATION)
        ? Collation.GENERAL_CI
        : Collation.forName(name).getSuperset();
  }

  /** Returns null for a {@code characterSet} that is utf8mb4, or that asks for no conversion. */
  static @Nullable ClientCharacterSet findClientSet(@Nullable Object characterSet) {
    return switch (String.valueOf(characterSet)) {
      case "latin1" -> ClientCharacterSet.LATIN1;
      case "ascii" -> ClientCharacterSet.ASCII;
      case "utf8mb3" -> ClientCharacterSet.UTF8MB3;
      default -> null;
    };
  }

  static String convertCharacterSet(String name, @Nullable Object value) {
    String text = VariableValues.convertText(name, value).toLowerCase(Locale.ROOT);
    return switch (text) {
      case "utf8" -> "utf8mb3";
      case "utf8mb4", "utf8mb3", "latin1", "ascii", BINARY -> text;
      default ->
          throw VariableValues.createError(name, text, "utf8mb4, utf8mb3, latin1, ascii or binary");
    };
  }

  static @Nullable String convertResultCharacterSet(String name, @Nullable Object value) {
    return value == null ? null : convertCharacterSet(name, value);
  }

  static String convertCollation(String name, @Nullable Object value) {
    String text =
        VariableValues.convertText(name, value)
            .toLowerCase(Locale.ROOT)
            .replaceFirst("^utf8_", "utf8mb3_");
    var _ = getCollation(text);
    return text;
  }
}
