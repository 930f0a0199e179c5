package io.cellgate.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.PrintWriter;
import java.util.Locale;

/** Counts the bytes of a backup or restore, and prints them every few seconds. Thread-safe. */
public final class TransferProgress {
  private static final long INTERVAL_NANOS = SECONDS.toNanos(5);

  private final PrintWriter output;
  private final String verb;
  private final long totalBytes;
  private final long startNanoTime = System.nanoTime();
  private long reportNanoTime = startNanoTime;
  private long byteCount;

  /** {@code totalBytes} is 0 if it is unknown. */
  public TransferProgress(PrintWriter output, String verb, long totalBytes) {
    this.output = output;
    this.verb = verb;
    this.totalBytes = totalBytes;
  }

  public synchronized void addBytes(long count) {
    byteCount += count;
    if (System.nanoTime() - reportNanoTime >= INTERVAL_NANOS) {
      printProgress();
    }
  }

  public synchronized long getByteCount() {
    return byteCount;
  }

  public synchronized void printProgress() {
    reportNanoTime = System.nanoTime();
    double seconds = (reportNanoTime - startNanoTime) / 1e9;
    output.printf(
        Locale.ROOT,
        "%s %,.1f MB%s in %.1f s, at %,.1f MB/s.%n",
        verb,
        byteCount / 1e6,
        totalBytes == 0 ? "" : " (" + 100 * byteCount / totalBytes + "%)",
        seconds,
        byteCount / 1e6 / seconds);
    output.flush();
  }

  public Counter createCounter() {
    return new Counter();
  }

  /** Adds the many small counts of one thread in large steps. */
  public final class Counter {
    private static final int STEP_BYTES = 1 << 20;

    private long unreportedBytes;

    public void addBytes(long count) {
      unreportedBytes += count;
      if (unreportedBytes >= STEP_BYTES) {
        flushBytes();
      }
    }

    public void flushBytes() {
      TransferProgress.this.addBytes(unreportedBytes);
      unreportedBytes = 0;
    }
  }
}
