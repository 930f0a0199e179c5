package io.cellgate.export;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Prints how far one process has come. Fractions are of the tables' size on disk. */
final class ProgressReporter {
  private static final double BYTES_PER_MEGABYTE = 1e6;

  /** Estimates are in whole blocks, and reach 0 before the last rows are read and written. */
  private static final int MAX_UNFINISHED_PERCENT = 99;

  private final ShardExporter.Context context;
  private final List<ShardExporter> exporters;
  private final PrintWriter output;
  private final long[] initialBytes;
  private final long startNanoTime;

  ProgressReporter(
      ShardExporter.Context context, List<ShardExporter> exporters, PrintWriter output) {
    this.context = context;
    this.exporters = exporters;
    this.output = output;
    this.initialBytes = estimateRemainingBytes();
    this.startNanoTime = System.nanoTime();
  }

  void printProgress() {
    long[] remainingBytes = estimateRemainingBytes();
    double fraction =
        1
            - (double) Arrays.stream(remainingBytes).sum()
                / Math.max(1, Arrays.stream(initialBytes).sum());
    printLine(
        fraction <= 0
            ? "0%"
            : String.format(
                Locale.ROOT,
                "%d%%, %s left",
                Math.min(MAX_UNFINISHED_PERCENT, (int) (100 * fraction)),
                formatSeconds(
                    estimateRemainingSeconds(initialBytes, remainingBytes, getElapsedSeconds()))));
  }

  /**
   * Shards are read in parallel, so the last one to finish at its own rate decides. A shard that
   * has not advanced is assumed to have the fastest one's rate.
   */
  static double estimateRemainingSeconds(
      long[] initialBytes, long[] remainingBytes, double elapsedSeconds) {
    long[] readBytes = new long[initialBytes.length];
    Arrays.setAll(readBytes, shard -> initialBytes[shard] - remainingBytes[shard]);
    long maxReadBytes = Arrays.stream(readBytes).reduce(1, Math::max);
    return IntStream.range(0, readBytes.length)
        .mapToDouble(shard ->
            elapsedSeconds
                * remainingBytes[shard]
                / (readBytes[shard] > 0 ? readBytes[shard] : maxReadBytes))
        .reduce(0, Math::max);
  }

  /** {@code isComplete} is false while other workers have shards left. */
  void printSummary(boolean isComplete) {
    printLine(
        (isComplete ? "100%" : "done with this worker's shards")
            + ", took "
            + formatSeconds(getElapsedSeconds()));
  }

  private void printLine(String status) {
    double megabytes = context.scannedBytes().sum() / BYTES_PER_MEGABYTE;
    output.printf(
        Locale.ROOT,
        "%,d rows, %,.1f MB read at %,.1f MB/s: %s%n",
        context.rowCount().sum(),
        megabytes,
        megabytes / getElapsedSeconds(),
        status);
    output.flush();
  }

  private long[] estimateRemainingBytes() {
    return exporters.parallelStream().mapToLong(ShardExporter::estimateRemainingBytes).toArray();
  }

  private double getElapsedSeconds() {
    return (System.nanoTime() - startNanoTime) / 1e9;
  }

  private static String formatSeconds(double seconds) {
    Duration duration = Duration.ofSeconds(Math.round(seconds));
    return String.format(
        Locale.ROOT,
        "%d:%02d:%02d",
        duration.toHours(),
        duration.toMinutesPart(),
        duration.toSecondsPart());
  }
}
