package io.cellgate.replication.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.disk.DiskErrors;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes an {@link EntryLog}'s changes off the event loop, one group commit at a time. */
public final class LogWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogWriter.class);
  private static final long STALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(1500);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);

  /** A bad block fails for ever, and a brief outage of the device does not. */
  private static final int MAX_MEDIA_ERROR_COUNT = 25;

  private final EventLoop loop;
  private final EntryLog log;
  private final LogStore store;
  private final Runnable onDurable;
  private final LongAdder syncCount;
  private final LongAdder failureCount;
  private boolean writing;
  private int mediaErrorCount;
  private long writeStartTime;
  private String failure = "";

  public LogWriter(
      EventLoop loop, EntryLog log, LogStore store, Counters counters, Runnable onDurable) {
    this.loop = loop;
    this.log = log;
    this.store = store;
    this.onDurable = onDurable;
    this.syncCount = counters.getCounter("replication_log_syncs_total");
    this.failureCount = counters.getCounter("replication_log_write_failures_total");
  }

  /** Starts writing what is not durable, unless a write is in progress. */
  public void flush() {
    WriteBatch batch = writing ? null : log.createBatch();
    if (batch != null) {
      writing = true;
      writeStartTime = loop.nanoTime();
      startWrite(batch);
    }
  }

  /** Returns why the log is not becoming durable, or an empty string. */
  public String describeStall() {
    if (!failure.isEmpty()) {
      return "cannot write the log: " + failure;
    }
    boolean stalled = writing && loop.nanoTime() - writeStartTime > STALL_TIMEOUT_NANOS;
    return stalled ? "a log write has stalled" : "";
  }

  private void startWrite(WriteBatch batch) {
    loop.executeBlocking(
        () -> {
          try {
            store.write(batch);
            return Optional.<IOException>empty();
          } catch (IOException error) {
            return Optional.of(error);
          }
        },
        result -> finishWrite(batch, result.orElse(null)));
  }

  private void finishWrite(WriteBatch batch, @Nullable IOException error) {
    String newFailure = error == null ? "" : error.toString();
    mediaErrorCount = DiskErrors.isMediaError(error) ? mediaErrorCount + 1 : 0;
    if (mediaErrorCount == MAX_MEDIA_ERROR_COUNT) {
      throw new LogCorruptedException(
          "%d log writes in a row failed with %s".formatted(mediaErrorCount, newFailure));
    }
    if (!newFailure.equals(failure)) {
      LOGGER.warn("Log write: {}", newFailure.isEmpty() ? "succeeded again" : newFailure);
      failure = newFailure;
    }
    if (failure.isEmpty()) {
      writing = false;
      syncCount.increment();
      log.markDurable(batch);
      onDurable.run();
    } else {
      // A failed fsync may leave pages clean but unwritten, so the retry writes them again.
      failureCount.increment();
      loop.schedule(RETRY_DELAY_NANOS, () -> startWrite(batch));
    }
  }
}
