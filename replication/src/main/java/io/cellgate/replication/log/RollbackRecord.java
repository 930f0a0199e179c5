package io.cellgate.replication.log;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.EntryId;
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
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_FILE_BYTES = 128;
  private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(10);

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
  private long writeTime;

  public RollbackRecord(Disk disk, LogIdentity identity, EntryLog log) {
    this.disk = disk;
    this.identity = identity;
    this.log = log;
  }

  /**
   * Returns whether a recent rollback-detection record verifies the recovered log, and otherwise
   * deletes it.
   */
  public boolean verifyLog(long now) throws IOException {
    ByteReader body;
    try (DiskFile existing = disk.openFile(FILE_NAME)) {
      body = Frames.decode(FORMAT_VERSION, existing.read(0, MAX_FILE_BYTES), 0);
    }
    if (body != null && LogIdentity.readFrom(body).equals(identity)) {
      long age = now - body.readLong();
      long term = body.readVarLong();
      EntryId entry = EntryId.readFrom(body);
      if (age >= 0
          && age <= MAX_AGE_NANOS
          && log.getDurableTerm() >= term
          && log.contains(entry.term(), entry.index())) {
        return true;
      }
    }
    disk.deleteFile(FILE_NAME);
    return false;
  }

  /**
   * Records the log's durable state. A verified replica calls this before it relies on that state.
   */
  public void update(long now) {
    if (recordedTerm == log.getDurableTerm()
        && recordedEntry.equals(log.getDurable())
        && now - writeTime < REFRESH_INTERVAL_NANOS) {
      return;
    }
    recordedTerm = log.getDurableTerm();
    recordedEntry = log.getDurable();
    writeTime = now;
    ByteWriter body = new ByteWriter();
    identity.writeTo(body);
    recordedEntry.writeTo(body.writeLong(now).writeVarLong(recordedTerm));
    // The version is the checksum seed, so a rollback-detection record in another format verifies
    // nothing.
    writeFile(Arrays.copyOf(Frames.encode(FORMAT_VERSION, body), MAX_FILE_BYTES));
  }

  private void writeFile(byte[] bytes) {
    try {
      if (file == null) {
        file = disk.openFile(FILE_NAME);
      }
      file.write(0, bytes);
    } catch (IOException error) {
      discardFile(error);
    }
  }

  /**
   * A missing rollback-detection record only slows a restart, but an outdated one could verify an
   * old disk.
   */
  private void discardFile(IOException cause) {
    LOGGER.debug(
        "Cannot write the rollback-detection record; this replica will restart unverified", cause);
    try {
      disk.deleteFile(FILE_NAME);
      if (file != null) {
        file.close();
        file = null;
      }
    } catch (IOException error) {
      throw new UncheckedIOException("cannot delete the outdated rollback-detection record", error);
    }
  }
}
