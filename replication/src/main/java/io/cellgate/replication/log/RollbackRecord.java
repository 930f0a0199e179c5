package io.cellgate.replication.log;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.clock.ClockCheckpoint;
import io.cellgate.replication.clock.ClockMonitor;
import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.disk.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A verified replica's durable term and last entry, in memory that outlives the process but not the
 * boot. No backup contains it, so it shows whether the disk that a restarted process finds is the
 * one that the previous process left.
 */
public final class RollbackRecord {
  private static final Logger LOGGER = LoggerFactory.getLogger(RollbackRecord.class);
  private static final String FILE_NAME = "mirror";
  private static final int FORMAT_VERSION = 2;
  private static final int MAX_FILE_BYTES = 128;

  /**
   * After this long, the replica may have run on another machine since the rollback-detection
   * record was written.
   */
  private static final long MAX_AGE_NANOS = SECONDS.toNanos(600);

  private final Disk disk;
  private final LogIdentity identity;
  private final EntryLog log;
  private @Nullable DiskFile file;
  private long recordedTerm;
  private EntryId recordedEntry = EntryId.NONE;
  private long refreshTime = Long.MIN_VALUE;

  public RollbackRecord(Disk disk, LogIdentity identity, EntryLog log) {
    this.disk = disk;
    this.identity = identity;
    this.log = log;
  }

  /**
   * Returns the previous process's clocks if a recent record verifies the recovered log. Otherwise
   * deletes the record and returns null.
   */
  public @Nullable ClockCheckpoint verifyLog(long now) {
    ByteReader body = readFile();
    if (body != null && LogIdentity.readFrom(body).equals(identity)) {
      ClockCheckpoint clocks = ClockCheckpoint.readFrom(body);
      long age = now - clocks.time();
      long term = body.readVarLong();
      EntryId entry = EntryId.readFrom(body);
      if (age >= 0
          && age <= MAX_AGE_NANOS
          && log.getDurableTerm() >= term
          && log.contains(entry.term(), entry.index())) {
        return clocks;
      }
    }
    delete();
    return null;
  }

  private @Nullable ByteReader readFile() {
    try (DiskFile existing = disk.openFile(FILE_NAME)) {
      return Frames.decode(FORMAT_VERSION, existing.read(0, MAX_FILE_BYTES), 0);
    } catch (IOException error) {
      LOGGER.warn("Cannot read the rollback-detection record; starting unverified", error);
      return null;
    }
  }

  /**
   * Records the log's durable state. A verified replica calls this before it relies on that state.
   */
  public void update(long now, ClockMonitor clockMonitor) {
    boolean refreshDue = now >= refreshTime;
    if (!refreshDue
        && recordedTerm == log.getDurableTerm()
        && recordedEntry.equals(log.getDurable())) {
      return;
    }
    recordedTerm = log.getDurableTerm();
    recordedEntry = log.getDurable();
    ByteWriter body = new ByteWriter();
    identity.writeTo(body);
    clockMonitor.createCheckpoint(now).writeTo(body);
    recordedEntry.writeTo(body.writeVarLong(recordedTerm));
    try {
      if (refreshDue) {
        refreshTime = now + ClockCheckpoint.MAX_INTERVAL_NANOS;
        // Opening the file again recreates it if it was removed, as systemd does at a logout.
        closeFile();
      }
      if (file == null) {
        file = disk.openFile(FILE_NAME);
      }
      // The version is the checksum seed, so a record in another format verifies nothing.
      file.write(0, Arrays.copyOf(Frames.encode(FORMAT_VERSION, body), MAX_FILE_BYTES));
    } catch (IOException error) {
      LOGGER.debug(
          "Cannot write the rollback-detection record; a restart will be unverified", error);
      // A missing record only slows a restart, but an outdated one could verify an old disk.
      deleteFile();
    }
  }

  /** Makes the next start unverified, unless {@link #update} is called again. */
  public void delete() {
    refreshTime = Long.MIN_VALUE;
    deleteFile();
  }

  private void deleteFile() {
    try {
      disk.deleteFile(FILE_NAME);
      closeFile();
    } catch (IOException error) {
      throw new UncheckedIOException("cannot delete the outdated rollback-detection record", error);
    }
  }

  private void closeFile() throws IOException {
    DiskFile open = file;
    file = null;
    if (open != null) {
      open.close();
    }
  }
}
