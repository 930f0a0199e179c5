package io.cellgate.replication.log;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.clock.ClockCheckpoint;
import io.cellgate.replication.clock.ClockMonitor;
import io.cellgate.replication.clock.ClockSample;
import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.disk.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last durable frame of a node's log, and which of its replicas are verified, in memory that
 * outlives the process but not the boot. No backup contains it, so it shows whether the disk that a
 * restarted process finds is the one that the previous process left.
 */
public final class RollbackRecord {
  private static final Logger LOGGER = LoggerFactory.getLogger(RollbackRecord.class);
  private static final String FILE_NAME = "mirror";
  private static final String SAMPLES_FILE_NAME = "samples";
  private static final String STOP_RECORDS_FILE_NAME = "stopped";
  private static final int FORMAT_VERSION = 3;
  private static final int MAX_FILE_BYTES = 64 << 10;

  /** After this long, the node may have run on another machine since the record was written. */
  private static final long MAX_AGE_NANOS = SECONDS.toNanos(600);

  private record Content(ClockCheckpoint clocks, long frameId, BitSet verifiedShards) {}

  private final Disk disk;
  private final BitSet verifiedShards = new BitSet();
  private @Nullable Content previous;
  private boolean previousFrameFound;
  private @Nullable DiskFile file;
  private long frameId;
  private boolean changed;
  private long refreshTime = Long.MIN_VALUE;

  /** Reads what the previous process left. */
  public RollbackRecord(Disk disk) {
    this.disk = disk;
    try (DiskFile existing = disk.openFile(FILE_NAME)) {
      ByteReader body = Frames.decode(FORMAT_VERSION, existing.read(0, MAX_FILE_BYTES), 0);
      if (body != null) {
        previous =
            new Content(
                ClockCheckpoint.readFrom(body), body.readLong(), BitSet.valueOf(body.readBytes()));
      }
    } catch (IOException error) {
      LOGGER.warn("Cannot read the rollback-detection record; starting unverified", error);
    }
  }

  /** Receives each durable frame of the log in order, from the first that recovery reads. */
  public void onFrame(long id) {
    previousFrameFound |= previous != null && previous.frameId() == id;
    frameId = id;
    changed = true;
  }

  /**
   * Deletes the stop records that release 1750bcff leaves here and on {@code logDisk}. Peers of
   * that release would verify a copy of the stopped disk, so this record then verifies nothing.
   */
  public void discardStopRecords(Disk logDisk) {
    for (Disk candidate : List.of(disk, logDisk)) {
      try {
        if (candidate.listFiles().contains(STOP_RECORDS_FILE_NAME)) {
          previous = null;
          clear();
          candidate.deleteFile(STOP_RECORDS_FILE_NAME);
        }
      } catch (IOException error) {
        LOGGER.warn("Cannot delete the stop records of an earlier release: {}", error.toString());
      }
    }
  }

  /**
   * Returns the previous process's clocks if its record is recent and verifies the recovered log.
   * Otherwise deletes the record and returns null.
   */
  public @Nullable ClockCheckpoint verifyLog(long now) {
    if (previous != null && previousFrameFound) {
      long age = now - previous.clocks().time();
      if (age >= 0 && age <= MAX_AGE_NANOS) {
        verifiedShards.or(previous.verifiedShards());
        return previous.clocks();
      }
    }
    clear();
    return null;
  }

  /** Returns the samples of peers' clocks that a process with {@code clockId} has left. */
  public Map<String, ClockSample> readSamples(long clockId) {
    Map<String, ClockSample> samples = new HashMap<>();
    try (DiskFile existing = disk.openFile(SAMPLES_FILE_NAME)) {
      // The clock id is the checksum seed, so the samples of another clock are not decoded.
      ByteReader body = Frames.decode(clockId, existing.read(0, MAX_FILE_BYTES), 0);
      if (body != null) {
        for (int count = body.readVarInt(); count > 0; count--) {
          samples.put(body.readString(), ClockSample.readFrom(body));
        }
      }
    } catch (IOException error) {
      LOGGER.warn("Cannot read the samples of the peers' clocks", error);
    }
    return samples;
  }

  /** They have their own file, since the record is written after each frame. */
  private void writeSamples(ClockMonitor clockMonitor) {
    Map<String, ClockSample> samples = clockMonitor.getSamples();
    ByteWriter body = new ByteWriter().writeVarInt(samples.size());
    samples.forEach((peerId, sample) -> sample.writeTo(body.writeString(peerId)));
    try (DiskFile samplesFile = disk.openFile(SAMPLES_FILE_NAME)) {
      samplesFile.write(0, Frames.encode(clockMonitor.getClockId(), body));
    } catch (IOException error) {
      LOGGER.debug("Cannot write the samples of the peers' clocks", error);
    }
  }

  public List<Integer> listVerifiedShards() {
    return verifiedShards.stream().boxed().toList();
  }

  /** Returns whether the replica of {@code shard} starts verified. */
  public boolean startsVerified(int shard) {
    return verifiedShards.get(shard);
  }

  /** Sets how the replica of {@code shard} restarts, from the next {@link #update} on. */
  public void setVerified(int shard, boolean verified) {
    if (verifiedShards.get(shard) != verified) {
      verifiedShards.set(shard, verified);
      changed = true;
      if (verifiedShards.isEmpty()) {
        clear();
      }
    }
  }

  /** Returns whether {@link #setVerified} and {@link #update} would change nothing. */
  public boolean isCurrent(int shard, boolean verified, long now) {
    return verifiedShards.get(shard) == verified
        && (!(changed || now >= refreshTime) || verifiedShards.isEmpty());
  }

  /** Stores the log's durable state. A verified replica calls this before it relies on it. */
  public void update(long now, ClockMonitor clockMonitor) {
    boolean refreshDue = now >= refreshTime;
    if (!(changed || refreshDue) || verifiedShards.isEmpty()) {
      return;
    }
    changed = false;
    ByteWriter body = new ByteWriter();
    clockMonitor.createCheckpoint(now).writeTo(body);
    body.writeLong(frameId).writeBytes(verifiedShards.toByteArray());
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
      file.write(0, Frames.encode(FORMAT_VERSION, body));
    } catch (IOException error) {
      LOGGER.debug(
          "Cannot write the rollback-detection record; a restart will be unverified", error);
      // A missing record only slows a restart, but an outdated one could verify an old disk.
      deleteFile();
    }
    if (refreshDue) {
      writeSamples(clockMonitor);
    }
  }

  /** Makes the next start of every replica unverified, until {@link #setVerified} is called. */
  public void clear() {
    verifiedShards.clear();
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

  /** Closes the file, and keeps its content. */
  public void closeFile() throws IOException {
    DiskFile open = file;
    file = null;
    if (open != null) {
      open.close();
    }
  }
}
