package io.cellgate.sql.expression;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Temporals;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAdjusters;
import java.time.temporal.WeekFields;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Date and time functions. All times are UTC. */
final class DateFunctions {
  private static final Pattern FORMAT_SPECIFIER = Pattern.compile("%(.)");

  /** The end of MySQL's range for Unix times, 3001-01-18 23:59:59. */
  private static final long MAX_UNIX_SECONDS = 32_536_771_199L;

  private static final int MAX_YEAR = 9999;

  private static final double MIN_TRUNCATED_SECONDS = 1e18;

  private DateFunctions() {}

  /** If the date is a string, so is the result, which has a time only if it needs one. */
  static @Nullable Object evaluateAddition(Call call, Row row, @Nullable Object[] parameters) {
    Object date = call.evaluateOperand(2, row, parameters);
    LocalDateTime start =
        date == null
            ? null
            : (LocalDateTime) Conversions.convertToTemporal(Coercions.PRECISE_DATETIME, date);
    // As in MySQL, the amount is evaluated only after the date has proved valid.
    Object amount = start == null ? null : call.evaluateOperand(1, row, parameters);
    if (start == null || amount == null) {
      return null;
    }
    IntervalUnit unit =
        IntervalUnit.valueOf(String.valueOf(call.evaluateOperand(0, row, parameters)));
    if (Math.abs(Numbers.toDouble(amount)) >= 0x1p63) {
      // MySQL wraps it around.
      throw SqlError.unsupported("an interval of 2^63 or more");
    }
    LocalDateTime result = unit.addTo(start, amount);
    if (result != null && result.getYear() == 0) {
      throw SqlError.unsupported("dates in the year 0");
    }
    if (result == null || !Temporals.isInRange(result)) {
      Warnings.raiseWarning(
          SqlError.DATETIME_OVERFLOW, "Datetime function: datetime field overflow");
      return null;
    }
    if (date instanceof String text) {
      boolean isDate = unit.isDateUnit() && Temporals.isDateWithoutTime(text);
      return TextFormat.toText(isDate ? result.toLocalDate() : result);
    }
    return Temporals.convert(call.type(), result);
  }

  static Object getDifference(Call call, Object[] values) {
    return IntervalUnit.valueOf((String) values[0])
        .countBetween(toDateTime(values[1]), toDateTime(values[2]));
  }

  static Object getTimeDifference(Call call, Object[] values) {
    long limit = Temporals.toMicros(Temporals.MAX_TIME);
    long micros = Temporals.toMicros(values[0]) - Temporals.toMicros(values[1]);
    if (Math.abs(micros) > limit) {
      Conversions.raiseTruncation("time", Duration.of(micros, ChronoUnit.MICROS));
    }
    return Temporals.fromMicros(call.type(), Math.clamp(micros, -limit, limit));
  }

  /** NOW(n) drops digits, because rounding would give a time in the future. */
  static Object truncateTime(Call call, Object[] values) {
    long micros = Temporals.toMicros(values[0]);
    return Temporals.fromMicros(
        call.type(), micros - micros % Temporals.getResolutionMicros(call.type()));
  }

  static Object getSignedField(Call call, Object[] values) {
    long value = DateField.valueOf((String) values[0]).getValue(values[1]);
    return ((Duration) values[1]).isNegative() ? -value : value;
  }

  /** MAKEDATE(year, day of year). A year below 100 means one from 1970 to 2069. */
  static @Nullable Object createDate(Call call, Object[] values) {
    long year = (Long) values[0];
    long day = (Long) values[1];
    if (year < 0 || year > MAX_YEAR || day < 1 || day > 366L * MAX_YEAR) {
      return null;
    }
    LocalDate date =
        LocalDate.ofYearDay((int) (year < 100 ? 1970 + (year + 30) % 100 : year), 1)
            .plusDays(day - 1);
    return date.getYear() > MAX_YEAR ? null : date;
  }

  static Object getLastDay(Call call, Object[] values) {
    return ((LocalDate) values[0]).with(TemporalAdjusters.lastDayOfMonth());
  }

  /** WEEK or YEARWEEK of a date and one of MySQL's eight modes. */
  static Object getWeek(Call call, Object[] values) {
    LocalDate date = (LocalDate) values[0];
    long mode = (Long) values[1];
    boolean startsOnMonday = (mode & 1) != 0;
    WeekFields weeks =
        WeekFields.of(
            startsOnMonday ? DayOfWeek.MONDAY : DayOfWeek.SUNDAY,
            startsOnMonday == ((mode & 4) != 0) ? 7 : 4);
    if (call.operator() == Operator.YEARWEEK) {
      return 100L * date.get(weeks.weekBasedYear()) + date.get(weeks.weekOfWeekBasedYear());
    }
    return (long) date.get((mode & 2) == 0 ? weeks.weekOfYear() : weeks.weekOfWeekBasedYear());
  }

  static Object toUnixTime(Call call, Object[] values) {
    Object dateTime = Conversions.convertToTemporal(Coercions.PRECISE_DATETIME, values[0]);
    long micros = dateTime == null ? 0 : Temporals.toMicros(dateTime);
    long seconds = micros / Temporals.MICROS_PER_SECOND;
    boolean isInRange = seconds > 0 && seconds <= MAX_UNIX_SECONDS;
    if (call.type().kind() != TypeKind.DECIMAL) {
      return isInRange ? seconds : 0L;
    }
    // Whole seconds have no fractional digits in MySQL, which shortens their quotients.
    return isInRange && micros % Temporals.MICROS_PER_SECOND != 0
        ? BigDecimal.valueOf(micros, SqlType.MAX_SECONDS_SCALE)
        : BigDecimal.valueOf(isInRange ? seconds : 0);
  }

  static @Nullable Object fromUnixTime(Call call, Object[] values) {
    BigDecimal seconds = Numbers.toDecimal(values[0]);
    if (call.getOperandType(0).getFamily() != TypeFamily.INTEGER
        && seconds.abs().doubleValue() >= MIN_TRUNCATED_SECONDS) {
      Conversions.raiseTruncation("DECIMAL", seconds);
    }
    long micros = Numbers.toSaturatedLong(seconds.movePointRight(SqlType.MAX_SECONDS_SCALE));
    return seconds.signum() < 0 || micros / Temporals.MICROS_PER_SECOND > MAX_UNIX_SECONDS
        ? null
        : Temporals.convert(call.type(), Temporals.fromMicros(call.type(), micros));
  }

  static @Nullable Object formatDate(Call call, Object[] values) {
    LocalDateTime dateTime = toDateTime(values[0]);
    String format = (String) values[1];
    StringFunctions.checkLength(6L * format.length());
    return format.isEmpty()
        ? null
        : FORMAT_SPECIFIER
            .matcher(format)
            .replaceAll(match -> Matcher.quoteReplacement(formatField(dateTime, match.group(1))));
  }

  private static String formatField(LocalDateTime dateTime, String specifier) {
    String pattern =
        switch (specifier) {
          case "Y" -> "uuuu";
          case "y" -> "uu";
          case "M" -> "MMMM";
          case "b" -> "MMM";
          case "m" -> "MM";
          case "c" -> "M";
          case "d" -> "dd";
          case "e" -> "d";
          case "j" -> "DDD";
          case "W" -> "EEEE";
          case "a" -> "EEE";
          case "H" -> "HH";
          case "k" -> "H";
          case "h", "I" -> "hh";
          case "l" -> "h";
          case "i" -> "mm";
          case "s", "S" -> "ss";
          case "f" -> "SSSSSS";
          case "p" -> "a";
          case "r" -> "hh:mm:ss a";
          case "T" -> "HH:mm:ss";
          default -> null;
        };
    return pattern == null
        ? formatComputedField(dateTime.toLocalDate(), specifier)
        : DateTimeFormatter.ofPattern(pattern, Locale.US).format(dateTime);
  }

  private static String formatComputedField(LocalDate date, String specifier) {
    WeekFields fromSunday = WeekFields.of(DayOfWeek.SUNDAY, 7);
    int day = date.getDayOfMonth();
    return switch (specifier) {
      case "D" ->
          day
              + (day / 10 == 1 || day % 10 > 3
                  ? "th"
                  : List.of("th", "st", "nd", "rd").get(day % 10));
      case "w" -> Integer.toString(date.getDayOfWeek().getValue() % 7);
      case "U" -> formatDigits(date.get(fromSunday.weekOfYear()), 2);
      case "u" -> formatDigits(date.get(WeekFields.ISO.weekOfYear()), 2);
      case "V" -> formatDigits(date.get(fromSunday.weekOfWeekBasedYear()), 2);
      case "v" -> formatDigits(date.get(WeekFields.ISO.weekOfWeekBasedYear()), 2);
      case "X" -> formatDigits(date.get(fromSunday.weekBasedYear()), 4);
      case "x" -> formatDigits(date.get(WeekFields.ISO.weekBasedYear()), 4);
      default -> specifier;
    };
  }

  private static String formatDigits(int value, int digitCount) {
    return String.format(Locale.ROOT, "%0" + digitCount + "d", value);
  }

  private static LocalDateTime toDateTime(Object date) {
    return requireNonNull(Temporals.toDateTime(date));
  }
}
