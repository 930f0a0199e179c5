package io.cellgate.server.config;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses durations such as {@code 40ms}, {@code 1.5 s} and {@code 5m}. */
public final class Durations {
  private static final Pattern FORMAT = Pattern.compile("(\\d{1,6}(?:\\.\\d{1,9})?)\\s*([a-z]*)");

  private Durations() {}

  /** Throws IllegalArgumentException if {@code text} is not a number and a unit. */
  public static Duration parse(String text) {
    Matcher matcher = FORMAT.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (matcher.matches()) {
      BigDecimal amount = new BigDecimal(matcher.group(1));
      long unitNanos = getUnitNanos(matcher.group(2));
      if (unitNanos > 0 || (amount.signum() == 0 && matcher.group(2).isEmpty())) {
        return Duration.ofNanos(amount.multiply(BigDecimal.valueOf(unitNanos)).longValue());
      }
    }
    throw new IllegalArgumentException(
        "'"
            + text
            + "' is not a duration; expected a number and a unit (us, ms, s, m or h), such as 40ms");
  }

  public static String format(Duration duration) {
    if (duration.toMinutes() > 0 && duration.toNanosPart() == 0) {
      return duration.toSecondsPart() == 0
          ? duration.toMinutes() + "m"
          : duration.toSeconds() + "s";
    }
    return BigDecimal.valueOf(duration.toNanos(), 6).stripTrailingZeros().toPlainString() + "ms";
  }

  private static long getUnitNanos(String unit) {
    return switch (unit) {
      case "us" -> 1_000L;
      case "ms" -> 1_000_000L;
      case "s", "sec" -> 1_000_000_000L;
      case "m", "min" -> 60_000_000_000L;
      case "h" -> 3_600_000_000_000L;
      default -> 0;
    };
  }
}
