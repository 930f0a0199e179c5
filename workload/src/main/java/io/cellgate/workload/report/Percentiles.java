package io.cellgate.workload.report;

import java.util.Locale;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Percentiles in milliseconds. Null means infinite; all are 0 if there is no sample. */
public record Percentiles(
    @Nullable Double p50Millis,
    @Nullable Double p75Millis,
    @Nullable Double p99Millis,
    @Nullable Double p999Millis,
    @Nullable Double maxMillis) {

  /** Computes the percentiles of {@code micros} together with {@code infiniteCount} samples. */
  static Percentiles compute(Histogram micros, long infiniteCount) {
    return new Percentiles(
        computeMillis(micros, infiniteCount, 500),
        computeMillis(micros, infiniteCount, 750),
        computeMillis(micros, infiniteCount, 990),
        computeMillis(micros, infiniteCount, 999),
        computeMillis(micros, infiniteCount, 1000));
  }

  private static @Nullable Double computeMillis(
      Histogram micros, long infiniteCount, int permille) {
    long finiteCount = micros.getTotalCount();
    long rank = Math.ceilDiv((finiteCount + infiniteCount) * permille, 1000);
    if (rank > finiteCount) {
      return null;
    }
    // The histogram rounds a fractional rank up; half a rank less is safe from rounding errors.
    return rank == 0 ? 0 : micros.getValueAtPercentile(100 * (rank - 0.5) / finiteCount) / 1000.0;
  }

  public static String formatMillis(@Nullable Double millis) {
    return millis == null ? "infinite" : String.format(Locale.ROOT, "%.2f", millis);
  }
}
