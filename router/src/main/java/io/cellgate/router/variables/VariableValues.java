package io.cellgate.router.variables;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.router.variables.SystemVariables.Converter;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.expression.TimeZones;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.TextFormat;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Validates the values of system variables. */
final class VariableValues {
  static final String DEFAULT_SQL_MODE =
      "ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO,"
          + "NO_ENGINE_SUBSTITUTION";
  static final String NO_AUTO_VALUE_ON_ZERO = "NO_AUTO_VALUE_ON_ZERO";
  static final String ONLY_FULL_GROUP_BY = "ONLY_FULL_GROUP_BY";

  /** In the order in which MySQL prints them. */
  private static final List<String> TRADITIONAL_MODES =
      List.of(
          "STRICT_TRANS_TABLES",
          "STRICT_ALL_TABLES",
          "NO_ZERO_IN_DATE",
          "NO_ZERO_DATE",
          "ERROR_FOR_DIVISION_BY_ZERO",
          "TRADITIONAL",
          "NO_ENGINE_SUBSTITUTION");

  /** Apart from NO_AUTO_VALUE_ON_ZERO, these modes only choose between an error and a warning. */
  private static final List<String> SQL_MODES =
      Stream.concat(
              Stream.of(
                  "IGNORE_SPACE", ONLY_FULL_GROUP_BY, NO_AUTO_VALUE_ON_ZERO, "NO_AUTO_CREATE_USER"),
              TRADITIONAL_MODES.stream())
          .toList();

  static final Object NO_ROW_LIMIT = Numbers.fromUnsignedBits(-1);

  private static final int MAX_TEXT_LENGTH = 1024;
  private static final String NUMBER = "\\d{1,8}(?:\\.\\d{0,9})?|\\.\\d{1,9}";
  private static final Pattern DURATION =
      Pattern.compile("(" + NUMBER + ")\\s*(ms|s)", Pattern.CASE_INSENSITIVE);

  private VariableValues() {}

  static String convertText(String name, @Nullable Object value) {
    String text = value == null ? "NULL" : TextFormat.toText(value).strip();
    if (text.length() > MAX_TEXT_LENGTH) {
      throw createError(name, text, "at most " + MAX_TEXT_LENGTH + " characters");
    }
    return text;
  }

  static Long convertBoolean(String name, @Nullable Object value) {
    String text = convertText(name, value);
    return switch (text.toUpperCase(Locale.ROOT)) {
      case "1", "ON", "TRUE" -> 1L;
      case "0", "OFF", "FALSE" -> 0L;
      default -> throw createError(name, text, "ON or OFF");
    };
  }

  /** As in MySQL, a value outside the range is clamped with a warning. */
  static Converter clampInteger(long minimum, long maximum) {
    return (name, value) -> {
      String text = convertText(name, value);
      if (!text.matches("-?\\d{1,20}")) {
        throw SqlError.WRONG_VARIABLE_TYPE.toException(
            "Incorrect argument type to variable '" + name + "': expected an integer");
      }
      long number = Numbers.toSaturatedLong(new BigDecimal(text));
      if (number < minimum || number > maximum) {
        Warnings.raiseWarning(
            SqlError.TRUNCATED_VALUE, "Truncated incorrect %s value: '%s'".formatted(name, text));
      }
      return Math.clamp(number, minimum, maximum);
    };
  }

  /** Like {@link #clampInteger}, for the range of BIGINT UNSIGNED. */
  static @Nullable Object convertRowLimit(String name, @Nullable Object value) {
    Object limit = clampInteger(0, Long.MAX_VALUE).convert(name, value);
    return limit instanceof Long count && count == Long.MAX_VALUE ? NO_ROW_LIMIT : limit;
  }

  static Converter acceptOnlyInteger(long expected) {
    Converter converter = acceptOneOf(Long.toString(expected));
    return (name, value) -> Long.valueOf((String) requireNonNull(converter.convert(name, value)));
  }

  static Converter acceptOneOf(String... choices) {
    return (name, value) -> findChoice(name, convertText(name, value), List.of(choices));
  }

  /** READ UNCOMMITTED permits every outcome of READ COMMITTED, at which it runs. */
  static IsolationLevel toIsolationLevel(String variableValue) {
    return switch (variableValue) {
      case "SERIALIZABLE" -> IsolationLevel.SERIALIZABLE;
      case "REPEATABLE-READ" -> IsolationLevel.REPEATABLE_READ;
      default -> IsolationLevel.READ_COMMITTED;
    };
  }

  static String convertTimeZone(String name, @Nullable Object value) {
    return TimeZones.normalizeName(convertText(name, value));
  }

  static String convertSqlMode(String name, @Nullable Object value) {
    return splitList(convertText(name, value))
        .map(mode -> findChoice(name, mode, SQL_MODES))
        .flatMap(mode -> mode.equals("TRADITIONAL") ? TRADITIONAL_MODES.stream() : Stream.of(mode))
        .distinct()
        .sorted(Comparator.comparingInt(SQL_MODES::indexOf))
        .collect(Collectors.joining(","));
  }

  static String convertSeconds(String name, @Nullable Object value) {
    String text = convertText(name, value);
    if (!text.matches(NUMBER)) {
      throw createError(name, text, "a number of seconds");
    }
    return text;
  }

  static String convertStaleness(String name, @Nullable Object value) {
    String text = convertText(name, value);
    long nanos = parseDurationNanos(text);
    if (nanos <= 0 || nanos > Cluster.MAX_STALENESS_NANOS) {
      throw createError(name, text, "a duration above 0 and up to 5s, such as '500ms'");
    }
    return text;
  }

  /** Returns the nanoseconds in text such as "500ms" or "1.5s", or -1 for other text. */
  static long parseDurationNanos(String text) {
    Matcher matcher = DURATION.matcher(text);
    if (!matcher.matches()) {
      return -1;
    }
    int exponent = matcher.group(2).equalsIgnoreCase("s") ? 9 : 6;
    return new BigDecimal(matcher.group(1)).movePointRight(exponent).longValue();
  }

  static Stream<String> splitList(String text) {
    return Arrays.stream(text.split(",")).map(String::strip).filter(item -> !item.isEmpty());
  }

  private static String findChoice(String name, String text, List<String> choices) {
    return choices.stream()
        .filter(text::equalsIgnoreCase)
        .findFirst()
        .orElseThrow(() -> createError(name, text, "one of " + String.join(", ", choices)));
  }

  static DatabaseException createError(String name, String text, String expected) {
    return SqlError.WRONG_VARIABLE_VALUE.toException(
        "Variable '%s' can't be set to the value of '%.64s': expected %s"
            .formatted(name, text, expected));
  }
}
