package io.cellgate.storage;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.shard.KeyRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Cache;
import org.rocksdb.EnvOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Builds one table file for {@link RocksEngine#ingestFile}, in the temporary directory. Not
 * thread-safe.
 */
public final class TableFileWriter implements AutoCloseable {
  /** Asking RocksDB for the file's size costs as much as adding a small entry. */
  private static final int SIZE_CHECK_INTERVAL_BYTES = 32 << 10;

  static {
    RocksDB.loadLibrary();
  }

  /** The content of a table file, and the smallest range that has its keys. */
  public record TableFile(KeyRange range, byte[] content) {}

  private final Path path;
  private final Cache cache = new LRUCache(0);
  private final Options options;
  private final EnvOptions environmentOptions = new EnvOptions();
  private final SstFileWriter writer;
  private byte @Nullable [] firstKey;
  private byte[] lastKey = {};
  private long uncheckedBytes;
  private long fileBytes;

  /** See {@link Engine#hasWholeIndexMemory}. */
  public TableFileWriter(boolean hasWholeIndex) {
    try {
      path = Files.createTempFile("cellgate-table-", ".sst");
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot create a temporary table file: " + e, e);
    }
    options = RocksOptions.createForFile(cache, hasWholeIndex);
    writer = new SstFileWriter(environmentOptions, options);
  }

  /** {@code key} must be above all earlier ones. */
  public void addEntry(byte[] key, byte[] value) {
    try {
      if (firstKey == null) {
        writer.open(path.toString());
        firstKey = key;
      }
      writer.put(key, value);
      lastKey = key;
      uncheckedBytes += key.length + value.length;
      if (uncheckedBytes >= SIZE_CHECK_INTERVAL_BYTES) {
        uncheckedBytes = 0;
        fileBytes = writer.fileSize();
      }
    } catch (RocksDBException e) {
      throw createWriteError(e);
    }
  }

  /** Returns about the size of the compressed entries so far, without index and filter. */
  public long getFileBytes() {
    return fileBytes;
  }

  /** Ends the file, which has at least one entry. */
  public TableFile finishFile() {
    try {
      writer.finish();
      return new TableFile(
          new KeyRange(requireNonNull(firstKey), KeyRange.getSuccessor(lastKey)),
          IngestionDirectory.readWithChecksum(path));
    } catch (RocksDBException | IOException e) {
      throw createWriteError(e);
    }
  }

  private UncheckedIOException createWriteError(Exception cause) {
    return new UncheckedIOException(
        "Cannot write the table file " + path + ": " + cause.getMessage(), new IOException(cause));
  }

  @Override
  public void close() {
    writer.close();
    environmentOptions.close();
    options.close();
    cache.close();
    EngineDirectory.deleteTree(path);
  }
}
