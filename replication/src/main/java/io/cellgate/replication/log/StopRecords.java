package io.cellgate.replication.log;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.disk.DiskFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link StopRecord}s of a node's replicas that have not been verified since. They are stored
 * beside the log, and beside the {@link RollbackRecord}, which must not verify those replicas
 * alone.
 */
public final class StopRecords {
  private static final Logger LOGGER = LoggerFactory.getLogger(StopRecords.class);
  private static final String FILE_NAME = "stopped";
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_FILE_BYTES = 4 << 20;

  /** Its file is written first and at each removal, so it is never the older one. */
  private final Disk rollbackRecordDisk;

  private final Disk logDisk;

  private final Map<Integer, StopRecord> recordsByShard = new TreeMap<>();

  /** Reads what the last clean stop left. */
  public StopRecords(Disk rollbackRecordDisk, Disk logDisk) {
    this.rollbackRecordDisk = rollbackRecordDisk;
    this.logDisk = logDisk;
    readFile(rollbackRecordDisk);
    if (recordsByShard.isEmpty()) {
      readFile(logDisk);
    }
  }

  private void readFile(Disk disk) {
    try {
      if (!disk.listFiles().contains(FILE_NAME)) {
        return;
      }
      try (DiskFile file = disk.openExistingFile(FILE_NAME)) {
        int length = (int) Math.min(file.getSize(), MAX_FILE_BYTES);
        ByteReader body = Frames.decode(FORMAT_VERSION, file.read(0, length), 0);
        if (body != null) {
          body.readList(StopRecord::readFrom).forEach(this::addRecord);
        }
      }
    } catch (IOException error) {
      LOGGER.warn("Cannot read the record of the last clean stop: {}", error.toString());
    }
  }

  public @Nullable StopRecord findRecord(int shard) {
    return recordsByShard.get(shard);
  }

  /** Takes effect on the disks with {@link #writeFiles}. */
  public void addRecord(StopRecord record) {
    recordsByShard.put(record.shard(), record);
  }

  /**
   * Only the last removal waits for the log's disk. A record that a reboot finds there is harmless,
   * since its witnesses no longer confirm it.
   */
  public void removeRecord(int shard) {
    if (recordsByShard.remove(shard) == null) {
      return;
    }
    if (recordsByShard.isEmpty()) {
      writeFiles();
    } else {
      writeFiles(List.of(rollbackRecordDisk));
    }
  }

  /** Blocks until the records are durable, or have failed. */
  public void writeFiles() {
    writeFiles(List.of(rollbackRecordDisk, logDisk));
  }

  private void writeFiles(List<Disk> disks) {
    ByteWriter body =
        new ByteWriter().writeList(List.copyOf(recordsByShard.values()), StopRecord::writeTo);
    try {
      for (Disk disk : disks) {
        if (recordsByShard.isEmpty()) {
          disk.deleteFile(FILE_NAME);
          continue;
        }
        try (DiskFile file = disk.openFile(FILE_NAME)) {
          file.write(0, Frames.encode(FORMAT_VERSION, body));
          file.sync();
        }
        disk.syncDirectory();
      }
    } catch (IOException error) {
      LOGGER.warn("Cannot store the record of a clean stop: {}", error.toString());
    }
  }
}
