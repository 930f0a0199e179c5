package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Temporals;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.TypeNames;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** STR_TO_DATE. Each instance parses one text. */
final class DateParser {
  private final String text;
  private int offset;
  private int year;
  private int month;
  private int day;
  private int dayOfYear;
  private int hour;
  private int minute;
  private int second;
  private int microsecond;
  private boolean hasTwelveHours;
  private boolean isAfternoon;

  private DateParser(String text) {
    this.text = text;
  }

  /** Returns the type of the result for a constant {@code format}. */
  static SqlType getResultType(String format) {
    String specifiers = format.replaceAll("(?s)%(.)|.", "$1");
    int scale = specifiers.contains("f") ? SqlType.MAX_SECONDS_SCALE : 0;
    if (!specifiers.matches(".*[fHISThiklrs].*")) {
      return SqlType.DATE;
    }
    return specifiers.matches(".*[MVUXYWabcdejmvuxyw].*")
        ? SqlType.ofDateTime(scale)
        : SqlType.ofTime(scale);
  }

  static @Nullable Object parseDate(Call call, Object[] values) {
    DateParser parser = new DateParser((String) values[0]);
    Object result;
    try {
      parser.readFields((String) values[1]);
      result = parser.createResult(call.type());
    } catch (DateTimeException _) {
      Warnings.raiseWarning(
          SqlError.INCORRECT_FUNCTION_ARGUMENT,
          "Incorrect datetime value: " + Assignment.quote(values[0]) + " for function str_to_date");
      return null;
    }
    if (!parser.text.substring(parser.offset).isBlank()) {
      Conversions.raiseTruncation(TypeNames.getName(call.type()), values[0]);
    }
    return result;
  }

  /** The fields after the end of the text stay 0. */
  private void readFields(String format) {
    for (int index = 0; index < format.length(); index++) {
      skipWhile(Character::isWhitespace);
      if (offset == text.length()) {
        return;
      }
      char expected = format.charAt(index);
      if (expected == '%' && index + 1 < format.length()) {
        readField(format.charAt(++index));
      } else if (!Character.isWhitespace(expected) && text.charAt(offset++) != expected) {
        throw new DateTimeException("expected " + expected);
      }
    }
  }

  private void readField(char specifier) {
    int start = offset;
    switch (specifier) {
      case 'Y', 'y' -> {
        year = readNumber(specifier == 'Y' ? 4 : 2);
        year += offset - start > 2 ? 0 : year < 70 ? 2000 : 1900;
      }
      case 'm', 'c' -> month = readNumber(2);
      case 'M', 'b' -> month = readName(Month.values(), specifier == 'b').getValue();
      case 'W', 'a' -> readName(DayOfWeek.values(), specifier == 'a');
      case 'd', 'e' -> day = readNumber(2);
      case 'D' -> {
        day = readNumber(2);
        offset = Math.min(text.length(), offset + "th".length());
      }
      case 'j' -> dayOfYear = readNumber(3);
      case 'H', 'k', 'h', 'I', 'l' -> {
        hasTwelveHours |= specifier != 'H' && specifier != 'k';
        hour = readNumber(2);
      }
      case 'i' -> minute = readNumber(2);
      case 's', 'S' -> second = readNumber(2);
      case 'f' ->
          microsecond =
              readNumber(SqlType.MAX_SECONDS_SCALE)
                  * Math.powExact(10, SqlType.MAX_SECONDS_SCALE - (offset - start));
      case 'p' -> {
        isAfternoon = text.regionMatches(true, offset, "PM", 0, 2);
        if (!hasTwelveHours || !(isAfternoon || text.regionMatches(true, offset, "AM", 0, 2))) {
          throw new DateTimeException("expected AM or PM after an hour from 1 to 12");
        }
        offset += 2;
      }
      case 'r' -> readFields("%I:%i:%S %p");
      case 'T' -> readFields("%H:%i:%S");
      default -> throw SqlError.unsupported("%" + specifier + " in STR_TO_DATE");
    }
  }

  private int readNumber(int maxDigitCount) {
    int start = offset;
    skipWhile(character -> character >= '0' && character <= '9' && offset < start + maxDigitCount);
    if (offset == start) {
      throw new DateTimeException("expected a digit");
    }
    return Integer.parseInt(text, start, offset, 10);
  }

  /** Any prefix that selects one name is accepted. */
  private <T extends Enum<T>> T readName(T[] names, boolean isAbbreviated) {
    int start = offset;
    skipWhile(Character::isLetter);
    String word = text.substring(start, offset).toUpperCase(Locale.ROOT);
    List<T> matches = Arrays.stream(names).filter(name -> name.name().startsWith(word)).toList();
    if (matches.size() != 1 || (isAbbreviated && word.length() > 3)) {
      throw new DateTimeException("expected the name of a month or day");
    }
    return matches.getFirst();
  }

  private void skipWhile(IntPredicate test) {
    while (offset < text.length() && test.test(text.charAt(offset))) {
      offset++;
    }
  }

  private Object createResult(SqlType type) {
    if (hasTwelveHours) {
      hour = ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12 + (isAfternoon ? 12 : 0);
    }
    LocalTime time = LocalTime.of(hour, minute, second, microsecond * 1000);
    if (type.kind() == TypeKind.TIME) {
      return Duration.ofNanos(time.toNanoOfDay());
    }
    LocalDate date =
        dayOfYear > 0
            ? LocalDate.of(year, 1, 1).plusDays(dayOfYear - 1L)
            : LocalDate.of(year, month, day);
    if (year == 0 || !Temporals.isInRange(date)) {
      throw SqlError.unsupported("dates outside the years 1 to 9999");
    }
    return type.kind() == TypeKind.DATE ? date : date.atTime(time);
  }
}
