package io.cellgate.sql.expression;

import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalDate;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.WeekFields;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The parts of a date or time that EXTRACT and the functions of the same names return. */
enum DateField {
  YEAR,
  QUARTER,
  MONTH,
  DAY,
  DAYOFYEAR,
  DAYOFWEEK,
  WEEKDAY,
  /** Weeks start on Sunday, and days before the first Sunday are week 0. */
  WEEK,
  WEEKOFYEAR,
  HOUR,
  MINUTE,
  SECOND,
  MICROSECOND;

  static @Nullable DateField find(String name) {
    return Arrays.stream(values())
        .filter(field -> field.name().equals(name))
        .findAny()
        .orElse(null);
  }

  boolean isTimeField() {
    return compareTo(HOUR) >= 0;
  }

  /** {@code value} is a Duration for a time field, else a LocalDate. */
  long getValue(Object value) {
    return switch (this) {
      case YEAR -> ((LocalDate) value).getYear();
      case QUARTER -> ((LocalDate) value).get(IsoFields.QUARTER_OF_YEAR);
      case MONTH -> ((LocalDate) value).getMonthValue();
      case DAY -> ((LocalDate) value).getDayOfMonth();
      case DAYOFYEAR -> ((LocalDate) value).getDayOfYear();
      case DAYOFWEEK -> ((LocalDate) value).get(ChronoField.DAY_OF_WEEK) % 7 + 1;
      case WEEKDAY -> ((LocalDate) value).get(ChronoField.DAY_OF_WEEK) - 1;
      case WEEK -> ((LocalDate) value).get(WeekFields.of(DayOfWeek.SUNDAY, 7).weekOfYear());
      case WEEKOFYEAR -> ((LocalDate) value).get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case HOUR -> ((Duration) value).abs().toHours();
      case MINUTE -> ((Duration) value).abs().toMinutesPart();
      case SECOND -> ((Duration) value).abs().toSecondsPart();
      case MICROSECOND -> ((Duration) value).abs().toNanosPart() / 1000;
    };
  }
}
