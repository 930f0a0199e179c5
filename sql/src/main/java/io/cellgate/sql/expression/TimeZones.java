package io.cellgate.sql.expression;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.SqlError;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.zone.ZoneOffsetTransition;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** CONVERT_TZ, with the named zones of a MySQL whose time zone tables are loaded. */
public final class TimeZones {
  private static final Pattern OFFSET = Pattern.compile("([+-])(\\d{1,4}):(\\d{1,4})");
  private static final int MIN_OFFSET_MINUTES = -(13 * 60 + 59);
  private static final int MAX_OFFSET_MINUTES = 14 * 60;

  /** MySQL converts only the range of a 64-bit TIMESTAMP, which ends on 3001-01-18. */
  private static final long MAX_EPOCH_SECOND = 32_536_771_199L;

  /** MySQL's tables have no daylight saving time from this year on. */
  private static final int FIRST_YEAR_WITHOUT_RULES = 2038;

  private static final NavigableSet<String> ZONE_NAMES =
      new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  static {
    ZONE_NAMES.addAll(ZoneId.getAvailableZoneIds());
  }

  private TimeZones() {}

  static @Nullable Object convert(Call call, Object[] values) {
    LocalDateTime dateTime = (LocalDateTime) values[0];
    ZoneId source = findZone((String) values[1]);
    ZoneId target = findZone((String) values[2]);
    if (source == null || target == null) {
      return null;
    }
    if (dateTime.getYear() >= FIRST_YEAR_WITHOUT_RULES
        && !(source.getRules().isFixedOffset() && target.getRules().isFixedOffset())) {
      throw SqlError.unsupported(
          "CONVERT_TZ with a named zone from the year " + FIRST_YEAR_WITHOUT_RULES + " on");
    }
    // A skipped local time counts as the start of the gap, and a repeated one as its first
    // occurrence.
    ZoneOffsetTransition transition = source.getRules().getTransition(dateTime);
    long epochSecond =
        transition != null && transition.isGap()
            ? transition.toEpochSecond()
            : dateTime.atZone(source).toEpochSecond();
    return epochSecond < 1 || epochSecond > MAX_EPOCH_SECOND
        ? dateTime
        : LocalDateTime.ofInstant(
            Instant.ofEpochSecond(epochSecond, dateTime.get(ChronoField.NANO_OF_SECOND)), target);
  }

  /** Validates a value of {@code time_zone}, and returns it as MySQL shows it. */
  public static String normalizeName(String name) {
    int seconds = SessionTimeZone.parse(name).offsetSeconds();
    if (OFFSET.matcher(name).matches()) {
      return seconds == 0 ? "+00:00" : ZoneOffset.ofTotalSeconds(seconds).getId();
    }
    return ZONE_NAMES.contains(name) ? requireNonNull(ZONE_NAMES.floor(name)) : "SYSTEM";
  }

  static @Nullable ZoneId findZone(String name) {
    Matcher offset = OFFSET.matcher(name);
    if (offset.matches()) {
      int minutes = Integer.parseInt(offset.group(3));
      int total =
          (offset.group(1).equals("-") ? -1 : 1)
              * (60 * Integer.parseInt(offset.group(2)) + minutes);
      return minutes > 59 || total < MIN_OFFSET_MINUTES || total > MAX_OFFSET_MINUTES
          ? null
          : ZoneOffset.ofTotalSeconds(60 * total);
    }
    if (name.equalsIgnoreCase("SYSTEM")) {
      return ZoneOffset.UTC;
    }
    return ZONE_NAMES.contains(name) ? ZoneId.of(requireNonNull(ZONE_NAMES.floor(name))) : null;
  }
}
