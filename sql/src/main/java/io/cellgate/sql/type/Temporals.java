package io.cellgate.sql.type;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.SqlError;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.Temporal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses, rounds and formats dates and times. Dates with a zero year, month or day are invalid. */
public final class Temporals {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
  public static final Duration MAX_TIME = Duration.ofHours(839).minusSeconds(1);

  private static final int MAX_YEAR = 9999;
  private static final int FIRST_TWO_DIGIT_YEAR = 1970;
  private static final Pattern DELIMITED_DATETIME =
      Pattern.compile(
          "(\\d{4}|\\d{2})\\p{Punct}(\\d{1,2})\\p{Punct}(\\d{1,2})"
              + "(?:(?:T| +)(\\d{1,2})(?:\\p{Punct}(\\d{1,2})(?:\\p{Punct}(\\d{1,2})(?:\\.(\\d*))?"
              + "((?!-00:00)[+-](?:(?:0\\d|1[0-3]):[0-5]\\d|14:00))?)?)?)?");
  private static final Pattern COMPACT_DATETIME =
      Pattern.compile(
          "(\\d{2}|\\d{4})(\\d\\d)(\\d\\d)(?:T?(\\d\\d)(\\d\\d)(\\d\\d)(?:\\.(\\d*))?)?");
  private static final Pattern DATE_WITHOUT_TIME =
      Pattern.compile("\\s*(\\d+\\D\\d+\\D\\d+|\\d{1,8})\\s*");
  private static final Pattern DELIMITED_TIME =
      Pattern.compile("(-)?(?:(\\d{1,2}) )?(\\d{1,9}):([0-5]?\\d)(?::([0-5]?\\d)(?:\\.(\\d*))?)?");
  private static final Pattern COMPACT_TIME =
      Pattern.compile("(-)?()(\\d{0,3}?)(\\d{0,2}?)(\\d{1,2})(?:\\.(\\d*))?");
  private static final Pattern DATE_BEFORE_TIME =
      Pattern.compile("\\s*+(\\d{12}|\\d+\\D\\d+\\D\\d+[T ]+\\d)");
  private static final long[] MICROS_PER_UNIT_BY_SCALE = {
    1_000_000, 100_000, 10_000, 1000, 100, 10, 1
  };

  private Temporals() {}

  /** Returns {@code value} as a date and time, or null if it is not a valid one. */
  public static @Nullable LocalDateTime toDateTime(Object value) {
    return switch (value) {
      case LocalDateTime dateTime -> dateTime;
      case LocalDate date -> date.atStartOfDay();
      case Duration _ -> throw SqlError.unsupported("converting TIME to a date");
      default -> parseDateTime(toText(value));
    };
  }

  /** Returns {@code value} as a time, possibly beyond {@link #MAX_TIME}, or null if it is none. */
  public static @Nullable Duration toTime(Object value) {
    if (value instanceof Duration time) {
      return time;
    }
    Duration time = value instanceof Temporal ? null : parseTime(toText(value));
    if (time != null) {
      return time;
    }
    LocalDateTime dateTime =
        value instanceof Temporal || !isDateWithoutTime(toText(value)) ? toDateTime(value) : null;
    return dateTime == null ? null : Duration.between(LocalTime.MIN, dateTime.toLocalTime());
  }

  /** Returns the digits after the point of the seconds in {@code text}; 6 if it is no date. */
  public static int countFractionDigits(String text) {
    Matcher matcher = matchDateTime(text.strip());
    if (matcher == null || toDateTime(text) == null) {
      return SqlType.MAX_SECONDS_SCALE;
    }
    String digits = matcher.group(7);
    return digits == null ? 0 : Math.min(digits.length(), SqlType.MAX_SECONDS_SCALE);
  }

  /** Returns whether {@code value} is text or a number that has a date before its time. */
  public static boolean hasDatePart(Object value) {
    return !(value instanceof Temporal || value instanceof Duration)
        && DATE_BEFORE_TIME.matcher(toText(value)).lookingAt();
  }

  /**
   * Returns {@code text} without what follows its date and time after a letter or a space. MySQL
   * accepts no space after a time without seconds.
   */
  public static String removeSuffix(String text) {
    Matcher matcher = DELIMITED_DATETIME.matcher(text);
    if (!matcher.lookingAt() || matcher.end() == text.length()) {
      return text;
    }
    char separator = text.charAt(matcher.end());
    boolean lacksSeconds = matcher.group(4) != null && matcher.group(6) == null;
    return Character.isLetter(separator) || (separator == ' ' && !lacksSeconds)
        ? matcher.group()
        : text;
  }

  /** Returns whether {@code text} has a T between a date and a time. */
  public static boolean hasIsoSeparator(String text) {
    return text.matches(".*\\dT\\d.*");
  }

  public static boolean isDateWithoutTime(String text) {
    return DATE_WITHOUT_TIME.matcher(text).matches();
  }

  /**
   * Returns whether MySQL can read {@code text}, which is not a valid value of {@code type}, as a
   * prefix, a zero date or a clamped time. It reads other invalid text as NULL.
   */
  public static boolean isPartlyValid(SqlType type, String text) {
    Matcher date = DELIMITED_DATETIME.matcher(text.strip());
    boolean isNonexistentDate =
        type.kind() != TypeKind.TIME
            && date.matches()
            && IntStream.rangeClosed(1, 3).allMatch(group -> parseGroup(date, group) > 0);
    return !isNonexistentDate && text.chars().anyMatch(Character::isDigit);
  }

  /** Returns the microseconds of a time, or those since 1970 of a date. */
  public static long toMicros(Object temporal) {
    return switch (temporal) {
      case LocalDate date -> date.toEpochDay() * MICROS_PER_DAY;
      case LocalDateTime dateTime ->
          toMicros(dateTime.toLocalDate()) + dateTime.toLocalTime().toNanoOfDay() / 1000;
      default -> ((Duration) temporal).toNanos() / 1000;
    };
  }

  /** The inverse of {@link #toMicros}, for a value of {@code type}. */
  public static Object fromMicros(SqlType type, long micros) {
    return switch (type.kind()) {
      case DATE -> LocalDate.ofEpochDay(Math.floorDiv(micros, MICROS_PER_DAY));
      case TIME -> Duration.ofNanos(micros * 1000);
      default ->
          LocalDateTime.ofEpochSecond(
              Math.floorDiv(micros, MICROS_PER_SECOND),
              (int) Math.floorMod(micros, MICROS_PER_SECOND) * 1000,
              ZoneOffset.UTC);
    };
  }

  /** Returns the difference between two adjacent values of {@code type}. */
  public static long getResolutionMicros(SqlType type) {
    return type.kind() == TypeKind.DATE ? MICROS_PER_DAY : MICROS_PER_UNIT_BY_SCALE[type.scale()];
  }

  /**
   * Converts {@code value} to the temporal type {@code type}, rounding fractional seconds. Returns
   * null if it is invalid or out of range.
   */
  public static @Nullable Object convert(SqlType type, Object value) {
    boolean isTime = type.kind() == TypeKind.TIME;
    Object temporal = isTime ? toTime(value) : toDateTime(value);
    if (temporal == null || (temporal instanceof Duration time && time.abs().toDays() > 35)) {
      return null;
    }
    long micros = toMicros(temporal);
    if (type.kind() != TypeKind.DATE) {
      long unit = getResolutionMicros(type);
      int sign = isTime ? Long.signum(micros) : 1;
      micros = sign * Math.floorDiv(sign * micros + unit / 2, unit) * unit;
    }
    Object result = fromMicros(type, micros);
    return isInRange(result) ? result : null;
  }

  public static boolean isInRange(Object temporal) {
    if (temporal instanceof Duration time) {
      return time.abs().compareTo(MAX_TIME) <= 0;
    }
    int year = requireNonNull(toDateTime(temporal)).getYear();
    return year >= 1 && year <= MAX_YEAR;
  }

  /** Formats {@code temporal} as MySQL does, with {@code scale} digits of fractional seconds. */
  public static String format(Object temporal, int scale) {
    StringBuilder text = new StringBuilder(26);
    long micros = toMicros(temporal);
    if (temporal instanceof Duration) {
      text.append(micros < 0 ? "-" : "");
      micros = Math.abs(micros);
    } else {
      text.append(LocalDate.ofEpochDay(Math.floorDiv(micros, MICROS_PER_DAY)));
      if (temporal instanceof LocalDate) {
        return text.toString();
      }
      text.append(' ');
      micros = Math.floorMod(micros, MICROS_PER_DAY);
    }
    long seconds = micros / MICROS_PER_SECOND;
    appendTwoDigits(text, seconds / 3600).append(':');
    appendTwoDigits(text, seconds / 60 % 60).append(':');
    appendTwoDigits(text, seconds % 60);
    if (scale > 0) {
      String fraction = Long.toString(MICROS_PER_SECOND + micros % MICROS_PER_SECOND);
      text.append('.').append(fraction, 1, 1 + scale);
    }
    return text.toString();
  }

  /** Formats {@code temporal} as YYYYMMDDhhmmss.ffffff, its value in a numeric context. */
  static String formatAsNumber(Object temporal) {
    return TextFormat.toText(temporal).replaceAll("(?<=.)[-: ]", "");
  }

  private static StringBuilder appendTwoDigits(StringBuilder text, long value) {
    return (value < 10 ? text.append('0') : text).append(value);
  }

  private static String toText(Object value) {
    return value instanceof Number
        ? Numbers.toDecimal(value).stripTrailingZeros().toPlainString()
        : TextFormat.toText(value).strip();
  }

  private static @Nullable Matcher matchDateTime(String text) {
    Matcher matcher = DELIMITED_DATETIME.matcher(text);
    return matcher.matches() || matcher.usePattern(COMPACT_DATETIME).matches() ? matcher : null;
  }

  private static @Nullable LocalDateTime parseDateTime(String text) {
    Matcher matcher = matchDateTime(text);
    if (matcher == null) {
      return null;
    }
    int year = parseGroup(matcher, 1);
    if (matcher.group(1).length() == 2) {
      year = FIRST_TWO_DIGIT_YEAR + Math.floorMod(year - FIRST_TWO_DIGIT_YEAR, 100);
    }
    try {
      String offset = matcher.pattern().equals(DELIMITED_DATETIME) ? matcher.group(8) : null;
      LocalDateTime dateTime =
          LocalDate.of(year, parseGroup(matcher, 2), parseGroup(matcher, 3))
              .atTime(parseGroup(matcher, 4), parseGroup(matcher, 5), parseGroup(matcher, 6))
              .plusNanos(parseFractionNanos(matcher.group(7)))
              .minusSeconds(offset == null ? 0 : ZoneOffset.of(offset).getTotalSeconds());
      return isInRange(dateTime) ? dateTime : null;
    } catch (DateTimeException _) {
      return null;
    }
  }

  private static @Nullable Duration parseTime(String text) {
    Matcher matcher = DELIMITED_TIME.matcher(text);
    if (!matcher.matches() && !matcher.usePattern(COMPACT_TIME).matches()) {
      return null;
    }
    int minutes = parseGroup(matcher, 4);
    int seconds = parseGroup(matcher, 5);
    if (minutes >= 60 || seconds >= 60) {
      return null;
    }
    Duration time =
        Duration.ofDays(parseGroup(matcher, 2))
            .plusHours(parseGroup(matcher, 3))
            .plusSeconds(minutes * 60L + seconds)
            .plusNanos(parseFractionNanos(matcher.group(6)));
    return matcher.group(1) == null ? time : time.negated();
  }

  private static int parseGroup(Matcher matcher, int group) {
    String digits = matcher.group(group);
    return digits == null || digits.isEmpty() ? 0 : Integer.parseInt(digits);
  }

  /** Rounds the digits after the point to microseconds. */
  private static long parseFractionNanos(@Nullable String digits) {
    return digits == null ? 0 : (Long.parseLong(digits + "0000000", 0, 7, 10) + 5) / 10 * 1000;
  }
}
