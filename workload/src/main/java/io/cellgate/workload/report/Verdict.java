package io.cellgate.workload.report;

import java.util.Locale;

/** Whether a scenario met one criterion, with the measured value. */
public record Verdict(String criterion, String measured, boolean passed) {
  /**
   * Passes if {@code value} is at most {@code limit}. An infinite limit, from a failed reference,
   * fails.
   */
  public static Verdict requireAtMost(String quantity, double value, double limit, String unit) {
    return new Verdict(
        quantity + " <= " + formatValue(limit, unit),
        formatValue(value, unit),
        value <= limit && Double.isFinite(limit));
  }

  public static Verdict requireAtLeast(String quantity, double value, double limit, String unit) {
    return new Verdict(
        quantity + " >= " + formatValue(limit, unit), formatValue(value, unit), value >= limit);
  }

  public static Verdict requireZero(String quantity, long count) {
    return new Verdict(quantity + " = 0", formatValue((double) count, ""), count == 0);
  }

  private static String formatValue(double value, String unit) {
    if (Double.isInfinite(value)) {
      return "infinite";
    }
    String format = value == Math.rint(value) || value >= 100 ? "%,.0f %s" : "%.2f %s";
    return String.format(Locale.ROOT, format, value, unit).strip();
  }
}
