package io.cellgate.storage;

import io.cellgate.core.auth.PrivateFiles;
import io.cellgate.core.file.CorruptedFileException;
import io.cellgate.core.shard.KeyRange;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.Status;
import org.rocksdb.TableProperties;

/**
 * Stores received table files while RocksDB reads them. Their content is followed by a CRC32C,
 * since no checksum of RocksDB covers the sequence number. Thread-safe; all methods block.
 */
record IngestionDirectory(Path path) {
  static byte[] readWithChecksum(Path file) throws IOException {
    int length = Math.toIntExact(Files.size(file));
    byte[] content = new byte[length + Integer.BYTES];
    try (DataInputStream input = new DataInputStream(new FileInputStream(file.toFile()))) {
      input.readFully(content, 0, length);
    }
    return ByteBuffer.wrap(content).putInt(length, computeChecksum(content)).array();
  }

  private static int computeChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content, 0, content.length - Integer.BYTES);
    return (int) checksum.getValue();
  }

  /** Deletes what a crash has left. */
  void deleteFiles() {
    EngineDirectory.deleteTree(path);
  }

  /** See {@link Engine#verifyFile}. RocksDB ingests a corrupted block without an error. */
  void verifyFile(KeyRange range, byte[] content) {
    if (content.length < Integer.BYTES
        || ByteBuffer.wrap(content).getInt(content.length - Integer.BYTES)
            != computeChecksum(content)) {
      throw new CorruptedFileException("its checksum does not match", null);
    }
    useFile(
        content,
        file -> {
          // With the default options, RocksDB would not read the partitions of the filter.
          try (Cache cache = new LRUCache(0);
              Options options = RocksOptions.createForFile(cache, /* hasWholeIndex= */ false);
              SstFileReader reader = new SstFileReader(options)) {
            reader.open(file.toString());
            reader.verifyChecksum();
            verifyEntries(reader, range);
          } catch (RocksDBException e) {
            Status status = e.getStatus();
            throw status != null && status.getCode() == Status.Code.IOError
                ? new UncheckedIOException(new IOException(e))
                : new CorruptedFileException(String.valueOf(e.getMessage()), null);
          }
        });
  }

  private static void verifyEntries(SstFileReader reader, KeyRange range) throws RocksDBException {
    TableProperties properties = reader.getTableProperties();
    if (properties.getNumEntries() == 0
        || properties.getNumDeletions() + properties.getNumRangeDeletions() > 0) {
      throw new CorruptedFileException("it is empty or has deletions", null);
    }
    try (ReadOptions options = new ReadOptions();
        SstFileReaderIterator iterator = reader.newIterator(options)) {
      for (Runnable seek : List.<Runnable>of(iterator::seekToFirst, iterator::seekToLast)) {
        seek.run();
        iterator.status();
        if (!iterator.isValid() || !range.contains(iterator.key())) {
          throw new CorruptedFileException("it has keys outside its declared range", null);
        }
      }
    }
  }

  /** Passes {@code action} a file with {@code content}, which is not synced, and deletes it. */
  void useFile(byte[] content, Consumer<Path> action) {
    try {
      PrivateFiles.createDirectories(path);
      Path file = Files.createTempFile(path, null, ".sst");
      try {
        try (FileOutputStream output = new FileOutputStream(file.toFile())) {
          output.write(content, 0, content.length - Integer.BYTES);
        }
        action.accept(file);
      } finally {
        Files.deleteIfExists(file);
      }
    } catch (IOException e) {
      throw EngineErrors.translate("Cannot store a table file in " + path + ": " + e, e);
    }
  }
}
