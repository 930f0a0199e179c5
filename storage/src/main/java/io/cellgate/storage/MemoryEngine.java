package io.cellgate.storage;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.file.CorruptedFileException;
import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileSink;
import io.cellgate.core.file.MemoryFiles;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.core.shard.MapCursor;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** An {@link Engine} with no files, for tests and simulation. It never stalls. */
public final class MemoryEngine implements Engine {
  private static final int MAX_FILE_COUNT = 3;

  private final MemoryFiles importSink = new MemoryFiles();
  private final MemoryFiles checkpointSink = new MemoryFiles();
  private State state = new State(new TreeMap<>(KeyRange.KEY_ORDER));

  @Override
  public synchronized byte @Nullable [] get(byte[] key) {
    return state.get(key);
  }

  @Override
  public synchronized Cursor scan(KeyRange range, boolean descending) {
    return state.scan(range, descending);
  }

  @Override
  public synchronized boolean tryWrite(List<Write> writes, List<KeyRange> deletedRanges) {
    if (state.readerCount.get() > 0) {
      state = new State(new TreeMap<>(state.entries));
    }
    state.apply(writes);
    for (KeyRange range : deletedRanges) {
      range.selectFrom(state.entries).clear();
    }
    return true;
  }

  /** Returns the table file of {@code writes} for this kind of engine: they, and a checksum. */
  public static byte[] encodeTableFile(List<Write> writes) {
    ByteWriter file = new ByteWriter().writeList(writes, Write::writeTo);
    return file.writeInt(Arrays.hashCode(file.toByteArray())).toByteArray();
  }

  @Override
  public void verifyFile(KeyRange range, byte[] file) {
    int length = file.length - Integer.BYTES;
    if (length < 0
        || new ByteReader(file, length, Integer.BYTES).readInt()
            != Arrays.hashCode(Arrays.copyOf(file, length))) {
      throw new CorruptedFileException("checksum mismatch", null);
    }
    if (!new ByteReader(file)
        .readList(Write::readFrom).stream().allMatch(write -> range.contains(write.key()))) {
      throw new CorruptedFileException("it has keys outside its declared range", null);
    }
  }

  @Override
  public void ingestFile(byte[] file) {
    tryWrite(new ByteReader(file).readList(Write::readFrom), List.of());
  }

  @Override
  public void flush() {}

  @Override
  public synchronized Snapshot createSnapshot() {
    state.readerCount.incrementAndGet();
    return state;
  }

  /** Returns an independent engine with the same contents. */
  public synchronized MemoryEngine copy() {
    MemoryEngine copy = new MemoryEngine();
    copy.state = new State(new TreeMap<>(state.entries));
    return copy;
  }

  @Override
  public Checkpoint createCheckpoint() {
    return new MemoryCheckpoint(copy());
  }

  @Override
  public FileSink getCheckpointSink() {
    return checkpointSink;
  }

  @Override
  public Checkpoint importCheckpoint(List<FileInfo> files, KeyRange omittedKeys) {
    return new MemoryCheckpoint(decodeFiles(checkpointSink, files, omittedKeys));
  }

  /** Returns the contents as a few files, for {@link #decodeFiles}. */
  public synchronized MemoryFiles encodeFiles() {
    MemoryFiles files = new MemoryFiles();
    int keysPerFile = Math.ceilDiv(state.entries.size(), MAX_FILE_COUNT);
    var entries = state.entries.entrySet().iterator();
    for (int fileNumber = 0; entries.hasNext(); fileNumber++) {
      ByteWriter writer = new ByteWriter();
      for (int keyCount = 0; keyCount < keysPerFile && entries.hasNext(); keyCount++) {
        var entry = entries.next();
        new Write(entry.getKey(), entry.getValue()).writeTo(writer);
      }
      files.addFile("table-" + fileNumber, writer.toByteArray());
    }
    return files;
  }

  /** Returns an engine with the keys of the complete {@code files} in {@code sink}. */
  public static MemoryEngine decodeFiles(
      MemoryFiles sink, List<FileInfo> files, KeyRange omittedKeys) {
    MemoryEngine engine = new MemoryEngine();
    for (FileInfo file : files) {
      for (ByteReader reader = new ByteReader(sink.getContent(file)); reader.getRemaining() > 0; ) {
        engine.tryWrite(List.of(Write.readFrom(reader)), List.of());
      }
    }
    engine.tryWrite(List.of(), List.of(omittedKeys));
    return engine;
  }

  @Override
  public List<Checkpoint> getStoredCheckpoints() {
    return List.of();
  }

  @Override
  public long getFreeDiskBytes() {
    return Long.MAX_VALUE;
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
        imported = decodeFiles(importSink, files, omittedKeys);
        return imported;
      }

      @Override
      public void persist() {}

      @Override
      public void activate() {
        state = imported.state;
      }

      @Override
      public void abort() {}
    };
  }

  @Override
  public void close() {}

  /** A map that is copied before a write while a snapshot or cursor reads it. */
  private static final class State implements Snapshot {
    final NavigableMap<byte[], byte[]> entries;
    final AtomicInteger readerCount = new AtomicInteger();

    State(NavigableMap<byte[], byte[]> entries) {
      this.entries = entries;
    }

    void apply(List<Write> writes) {
      for (Write write : writes) {
        byte[] value = write.value();
        if (value == null) {
          entries.remove(write.key());
        } else {
          entries.put(write.key(), value);
        }
      }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return entries.get(key);
    }

    @Override
    public Cursor scan(KeyRange range, boolean descending) {
      readerCount.incrementAndGet();
      return new MapCursor(entries, range, descending, readerCount::decrementAndGet);
    }

    @Override
    public void close() {
      readerCount.decrementAndGet();
    }
  }
}
