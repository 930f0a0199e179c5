package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.Numbers;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The units of INTERVAL, TIMESTAMPADD and TIMESTAMPDIFF. */
enum IntervalUnit {
  MICROSECOND(ChronoUnit.MICROS, 1),
  SECOND(ChronoUnit.SECONDS, 1),
  MINUTE(ChronoUnit.MINUTES, 1),
  HOUR(ChronoUnit.HOURS, 1),
  DAY(ChronoUnit.DAYS, 1),
  WEEK(ChronoUnit.WEEKS, 1),
  MONTH(ChronoUnit.MONTHS, 1),
  QUARTER(ChronoUnit.MONTHS, 3),
  YEAR(ChronoUnit.YEARS, 1);

  private final ChronoUnit baseUnit;
  private final int multiplier;

  IntervalUnit(ChronoUnit baseUnit, int multiplier) {
    this.baseUnit = baseUnit;
    this.multiplier = multiplier;
  }

  static IntervalUnit forName(String name) {
    return Arrays.stream(values())
        .filter(unit -> unit.name().equals(name))
        .findAny()
        .orElseThrow(() -> SqlError.unsupported("the interval unit " + name));
  }

  boolean isDateUnit() {
    return baseUnit.isDateBased();
  }

  /** Returns null on overflow. Only seconds keep a fractional {@code amount}. */
  @Nullable LocalDateTime addTo(LocalDateTime dateTime, Object amount) {
    try {
      return this == SECOND
          ? MICROSECOND.addTo(
              dateTime, Numbers.toDecimal(amount).movePointRight(6).setScale(0, RoundingMode.DOWN))
          : dateTime.plus(
              Math.multiplyExact(Numbers.toSaturatedLong(amount), multiplier), baseUnit);
    } catch (DateTimeException | ArithmeticException _) {
      return null;
    }
  }

  long countBetween(LocalDateTime start, LocalDateTime end) {
    if (compareTo(MONTH) < 0) {
      return baseUnit.between(start, end);
    }
    if (start.isAfter(end)) {
      return -countBetween(end, start);
    }
    // A month is complete when the day and time recur. ChronoUnit differs at the ends of months.
    long monthCount = YearMonth.from(start).until(YearMonth.from(end), ChronoUnit.MONTHS);
    boolean isComplete =
        start.getDayOfMonth() == end.getDayOfMonth()
            ? !start.toLocalTime().isAfter(end.toLocalTime())
            : start.getDayOfMonth() < end.getDayOfMonth();
    return (isComplete ? monthCount : monthCount - 1) / (this == YEAR ? 12 : multiplier);
  }
}
