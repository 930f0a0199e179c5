package io.cellgate.storage;

import io.cellgate.core.file.CorruptedFileException;
import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** The files that hold the state of a RocksDB {@code directory} which no longer changes. */
record RocksFiles(Path directory, DiskDelay diskDelay) implements FileSource {
  private static final Pattern STATE_FILE_PATTERN =
      Pattern.compile("\\d+\\.sst|CURRENT|MANIFEST-\\d+");

  /**
   * The end of a table has its properties, about 1 KB with the random id of the session that wrote
   * it and its number there. File names alone repeat on other replicas and on restored disks.
   */
  private static final int TABLE_FINGERPRINT_BYTES = 8 << 10;

  static boolean isTable(String name) {
    return name.endsWith(".sst");
  }

  /** The order of names puts old tables first, and the MANIFEST last. */
  @Override
  public List<FileInfo> listFiles() {
    List<FileInfo> files = new ArrayList<>();
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.sorted().toList()) {
        String name = path.getFileName().toString();
        if (STATE_FILE_PATTERN.matcher(name).matches()) {
          files.add(describeFile(path, name));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot list " + directory + ": " + e, e);
    }
    return files;
  }

  /** Describes the content at {@code path}, which has {@code name} in its database. */
  static FileInfo describeFile(Path path, String name) throws IOException {
    long sizeBytes = Files.size(path);
    int length =
        Math.toIntExact(isTable(name) ? Math.min(sizeBytes, TABLE_FINGERPRINT_BYTES) : sizeBytes);
    byte[] bytes = readRange(path, sizeBytes - length, length);
    return new FileInfo(name, sizeBytes, FileInfo.computeFingerprint(bytes));
  }

  @Override
  public byte[] readBytes(FileInfo file, long offset, int length) {
    Path path = directory.resolve(file.name());
    diskDelay.delayOperation();
    try {
      return readRange(path, offset, length);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + path + ": " + e, e);
    }
  }

  private static byte[] readRange(Path path, long offset, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    try (FileChannel channel = FileChannel.open(path)) {
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, offset + buffer.position()) < 0) {
          throw new CorruptedFileException(path + " ends before byte " + (offset + length), null);
        }
      }
    }
    return buffer.array();
  }

  @Override
  public void verifyFile(FileInfo file) {
    verifyContent(directory.resolve(file.name()), file);
  }

  /** Checks that {@code path} is {@code file}, and the checksum of each block if it is a table. */
  static void verifyContent(Path path, FileInfo file) {
    try {
      if (!describeFile(path, file.name()).equals(file)) {
        throw new CorruptedFileException(path + " does not match " + file, null);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot verify " + path + ": " + e, e);
    }
    if (!isTable(file.name())) {
      return;
    }
    try (Options options = new Options();
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(path.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      RuntimeException error = EngineErrors.translate(path, e);
      throw error instanceof EngineCorruptedException
          ? new CorruptedFileException(path + " is corrupted: " + e.getMessage(), error.getCause())
          : error;
    }
  }
}
