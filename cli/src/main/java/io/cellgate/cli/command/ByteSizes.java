package io.cellgate.cli.command;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses positive sizes such as {@code 500kB}, {@code 1.5 GB} and {@code 64MiB}. */
final class ByteSizes implements ITypeConverter<Long> {
  private static final Pattern FORMAT =
      Pattern.compile("(\\d{1,6}(?:\\.\\d{1,6})?)\\s*(?:b|([kmgt])(i?)b?)");

  @Override
  public Long convert(String text) {
    Matcher matcher = FORMAT.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (matcher.matches()) {
      long unitBytes =
          matcher.group(2) == null
              ? 1
              : Math.powExact(
                  matcher.group(3).isEmpty() ? 1000L : 1024L, 1 + "kmgt".indexOf(matcher.group(2)));
      long byteCount =
          new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unitBytes)).longValue();
      if (byteCount > 0) {
        return byteCount;
      }
    }
    throw new TypeConversionException(
        "'"
            + text
            + "' is not a size; expected a positive number and a unit, such as 500kB or 2MB");
  }

  /** Parses a size per second, with an optional {@code /s}. {@code unlimited} and 0 are 0. */
  static final class RateConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      String rate = text.strip();
      return rate.equalsIgnoreCase("unlimited") || rate.equals("0")
          ? 0
          : new ByteSizes().convert(rate.replaceFirst("/s$", ""));
    }
  }
}
