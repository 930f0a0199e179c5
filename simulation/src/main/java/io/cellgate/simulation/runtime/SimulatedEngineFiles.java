package io.cellgate.simulation.runtime;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.file.CorruptedFileException;
import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileSink;
import io.cellgate.core.file.FileSource;
import io.cellgate.core.file.MemoryFiles;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.node.state.ForwardingCursor;
import io.cellgate.storage.Checkpoint;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.storage.MemoryCheckpoint;
import io.cellgate.storage.MemoryEngine;
import io.cellgate.storage.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an {@link Engine} has on disk. A restart keeps a random prefix of the unflushed batches. */
public final class SimulatedEngineFiles {
  private record Batch(List<Write> writes, List<KeyRange> deletedRanges) {
    boolean overlaps(KeyValueReader entries) {
      return Stream.concat(
              writes.stream().map(write -> KeyRange.ofKey(write.key())), deletedRanges.stream())
          .anyMatch(range -> {
            try (Cursor cursor = entries.scan(range, false)) {
              return cursor.advance();
            }
          });
    }
  }

  private final List<Batch> unflushedBatches = new ArrayList<>();
  private final List<Checkpoint> storedCheckpoints = new ArrayList<>();
  private final Set<Checkpoint> corruptedCheckpoints = new HashSet<>();
  private final MemoryFiles importSink = new ReceivedFiles();
  private final MemoryFiles checkpointSink = new ReceivedFiles();
  private @Nullable OpenEngine openEngine;
  private MemoryEngine durable = new MemoryEngine();
  private int openReaderCount;
  private boolean full;
  private boolean stalled;
  private boolean failsCheckpointScans;
  private boolean failsIngestions;

  /** The operations that succeed before all report corruption, or -1 for healthy files. */
  private int intactOperationCount = -1;

  /** The error of a blocking task can reach its replica after the fault has ended. */
  private boolean hasReportedCorruption;

  /** Opens the engine, as {@code process} does at its start. */
  public Engine open(SimulatedProcess process) {
    flushPrefix(process.getRandom().nextInt(unflushedBatches.size() + 1));
    openReaderCount = storedCheckpoints.size();
    hasReportedCorruption = false;
    openEngine = new OpenEngine(process);
    return openEngine;
  }

  /** Returns the cursors, snapshots and checkpoints that the running process has not closed. */
  public int getOpenReaderCount() {
    return openReaderCount;
  }

  public void setFull(boolean full) {
    this.full = full;
  }

  /** Makes every scan of the checkpoints that exist now find a bad checksum. */
  public void corruptCheckpoints() {
    corruptedCheckpoints.addAll(storedCheckpoints);
  }

  /** Makes scans of checkpoints fail with an I/O error that is no corruption, until cancelled. */
  public Cancellable failCheckpointScans() {
    failsCheckpointScans = true;
    return () -> failsCheckpointScans = false;
  }

  /** Makes ingestions fail, as on a disk that has room only for small writes, until cancelled. */
  public Cancellable failIngestions() {
    failsIngestions = true;
    return () -> failsIngestions = false;
  }

  /** Makes all operations after the next {@code operationCount} find a bad checksum. */
  public Cancellable corruptAfter(int operationCount) {
    intactOperationCount = operationCount;
    return () -> intactOperationCount = -1;
  }

  public boolean isCorrupted() {
    return intactOperationCount >= 0 || hasReportedCorruption;
  }

  private void verifyChecksum() {
    if (intactOperationCount == 0) {
      hasReportedCorruption = true;
      throw new EngineCorruptedException("block checksum mismatch", null);
    } else if (intactOperationCount > 0) {
      intactOperationCount--;
    }
  }

  /** Makes writes fail as they do while compaction is behind. */
  public void setStalled(boolean stalled) {
    this.stalled = stalled;
  }

  public SimulatedEngineFiles createBackup() {
    SimulatedEngineFiles backup = new SimulatedEngineFiles();
    backup.durable = durable.copy();
    return backup;
  }

  private void flushPrefix(int batchCount) {
    for (Batch batch : unflushedBatches.subList(0, batchCount)) {
      durable.tryWrite(batch.writes(), batch.deletedRanges());
    }
    unflushedBatches.clear();
  }

  private final class ReceivedFiles extends MemoryFiles {
    @Override
    protected long getCapacityBytes() {
      return full ? 0 : Long.MAX_VALUE;
    }

    @Override
    protected void beginWrite() {
      requireNonNull(openEngine).beginFileWrite();
    }
  }

  /** The files of {@code checkpoint}, whose reads fail as its scans do. */
  private record CheckpointFiles(Checkpoint checkpoint, FileSource files) implements FileSource {
    @Override
    public List<FileInfo> listFiles() {
      return files.listFiles();
    }

    @Override
    public byte[] readBytes(FileInfo file, long offset, int length) {
      byte[] bytes = files.readBytes(file, offset, length);
      bytes[0] ^= (byte) (isIntact() ? 0 : 1);
      return bytes;
    }

    @Override
    public void verifyFile(FileInfo file) {
      if (!isIntact()) {
        throw new CorruptedFileException("block checksum mismatch", null);
      }
    }

    private boolean isIntact() {
      try {
        checkpoint.scan(KeyRange.ALL_KEYS, false).close();
        return true;
      } catch (EngineCorruptedException _) {
        return false;
      }
    }
  }

  private final class OpenEngine implements Engine {
    private final SimulatedProcess process;
    private MemoryEngine current = durable.copy();

    /** True from an import's persist to its activation, when writes reach only the old files. */
    private boolean superseded;

    OpenEngine(SimulatedProcess process) {
      this.process = process;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      verifyChecksum();
      return current.get(key);
    }

    @Override
    public Cursor scan(KeyRange range, boolean descending) {
      verifyChecksum();
      return countCursor(current.scan(range, descending));
    }

    @Override
    public KeyValueReader getMemoryTier() {
      return new SimulatedMemoryTier(this, process);
    }

    @Override
    public boolean tryWrite(List<Write> writes, List<KeyRange> deletedRanges) {
      process.beginDiskOperation();
      verifyChecksum();
      if (full || stalled) {
        return false;
      }
      if (!superseded) {
        unflushedBatches.add(new Batch(List.copyOf(writes), List.copyOf(deletedRanges)));
      }
      return current.tryWrite(writes, deletedRanges);
    }

    @Override
    public void verifyFile(KeyRange range, byte[] file) {
      beginFileWrite();
      current.verifyFile(range, file);
    }

    /** As RocksDB does, it flushes only if an unflushed batch has one of the file's keys. */
    @Override
    public void ingestFile(byte[] file) {
      beginFileWrite();
      verifyChecksum();
      if (failsIngestions) {
        throw new UncheckedIOException(new IOException("No space left on device"));
      }
      if (superseded) {
        throw new InvariantViolation("NoUncaughtException", "an ingestion overlaps an import");
      }
      MemoryEngine entries = new MemoryEngine();
      entries.ingestFile(file);
      if (unflushedBatches.stream().anyMatch(batch -> batch.overlaps(entries))) {
        flushPrefix(unflushedBatches.size());
      }
      durable.ingestFile(file);
      current.ingestFile(file);
    }

    @Override
    public void flush() {
      beginFileWrite();
      verifyChecksum();
      flushPrefix(unflushedBatches.size());
    }

    @Override
    public Snapshot createSnapshot() {
      Snapshot snapshot = current.createSnapshot();
      openReaderCount++;
      return new Snapshot() {
        private boolean closed;

        private void requireOpen() {
          if (closed) {
            throw new InvariantViolation("NoUncaughtException", "a closed snapshot was used");
          }
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
          requireOpen();
          verifyChecksum();
          return snapshot.get(key);
        }

        @Override
        public Cursor scan(KeyRange range, boolean descending) {
          requireOpen();
          verifyChecksum();
          return countCursor(snapshot.scan(range, descending));
        }

        @Override
        public KeyValueReader getMemoryTier() {
          return new SimulatedMemoryTier(this, process);
        }

        @Override
        public void close() {
          requireOpen();
          closed = true;
          openReaderCount--;
          snapshot.close();
        }
      };
    }

    @Override
    public Checkpoint createCheckpoint() {
      flush();
      return openCheckpoint(current.copy());
    }

    @Override
    public FileSink getCheckpointSink() {
      return checkpointSink;
    }

    @Override
    public Checkpoint importCheckpoint(List<FileInfo> files, KeyRange omittedKeys) {
      beginFileWrite();
      return openCheckpoint(MemoryEngine.decodeFiles(checkpointSink, files, omittedKeys));
    }

    private Checkpoint openCheckpoint(MemoryEngine state) {
      openReaderCount++;
      return new MemoryCheckpoint(state) {
        @Override
        public Cursor scan(KeyRange range, boolean descending) {
          if (corruptedCheckpoints.contains(this)) {
            throw new EngineCorruptedException("block checksum mismatch", null);
          }
          if (failsCheckpointScans) {
            throw new UncheckedIOException(new IOException("Too many open files"));
          }
          return super.scan(range, descending);
        }

        @Override
        public KeyValueReader getMemoryTier() {
          return new SimulatedMemoryTier(this, process);
        }

        @Override
        public FileSource getFiles() {
          return new CheckpointFiles(this, super.getFiles());
        }

        @Override
        public void addWrites(List<Write> writes) {
          beginFileWrite();
          super.addWrites(writes);
        }

        @Override
        public void complete(byte[] description) {
          beginFileWrite();
          super.complete(description);
          storedCheckpoints.add(this);
        }

        @Override
        public void replaceDescription(byte[] description) {
          // The checkpoint can have outlived the process that created it.
          requireDiskSpace();
          super.replaceDescription(description);
        }

        @Override
        public void close() {
          openReaderCount--;
          storedCheckpoints.remove(this);
        }
      };
    }

    @Override
    public List<Checkpoint> getStoredCheckpoints() {
      return List.copyOf(storedCheckpoints);
    }

    @Override
    public long getFreeDiskBytes() {
      return full ? 0 : Long.MAX_VALUE;
    }

    @Override
    public FileSink getImportSink() {
      return importSink;
    }

    @Override
    public Import startImport() {
      return new Import() {
        private MemoryEngine imported = new MemoryEngine();

        @Override
        public KeyValueReader loadFiles(List<FileInfo> files, KeyRange omittedKeys) {
          beginFileWrite();
          imported = MemoryEngine.decodeFiles(importSink, files, omittedKeys);
          return imported;
        }

        @Override
        public void persist() {
          beginFileWrite();
          durable = imported.copy();
          unflushedBatches.clear();
          superseded = true;
        }

        @Override
        public void activate() {
          current = imported;
          superseded = false;
        }

        @Override
        public void abort() {}
      };
    }

    @Override
    public void close() {}

    private Cursor countCursor(Cursor cursor) {
      openReaderCount++;
      return new ForwardingCursor(cursor) {
        @Override
        public void close() {
          openReaderCount--;
          super.close();
        }
      };
    }

    private void beginFileWrite() {
      process.beginDiskOperation();
      requireDiskSpace();
    }

    private void requireDiskSpace() {
      if (full) {
        throw new UncheckedIOException(new IOException("No space left on device"));
      }
    }
  }
}
