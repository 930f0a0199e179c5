package io.cellgate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.cellgate.core.auth.PrivateFiles;
import io.cellgate.core.error.CheckedFiles;
import io.cellgate.core.file.CorruptedFileException;
import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileSink;
import io.cellgate.core.file.FileTail;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Receives RocksDB files. All progress is in the file names, so that it survives a crash:
 *
 * <pre>
 * ORIGIN                              names the source
 * NAME_SIZE_FINGERPRINT.SYNCED_BYTES  a file whose first SYNCED_BYTES are durable
 * NAME_SIZE_FINGERPRINT               a file that is durable and verified
 * </pre>
 */
final class StagingDirectory implements FileSink {
  /** Bounds the dirty pages that a sync of the log can wait for, and the loss in a crash. */
  static final long SYNC_INTERVAL_BYTES = 8 << 20;

  /** A copy leaves this part of the disk free for the log and compactions, up to the maximum. */
  private static final int RESERVE_DIVISOR = 20;

  private static final long MAX_RESERVE_BYTES = 2L << 30;
  private static final String ORIGIN_FILE = "ORIGIN";
  private static final Pattern PARTIAL_FILE_PATTERN = Pattern.compile("(.+)\\.(\\d{1,18})");

  private final Path directory;
  private final Supplier<List<Path>> localDatabases;
  private final Map<FileInfo, Long> syncedBytesByFile = new ConcurrentHashMap<>();
  private volatile boolean empty;

  /** Tables that one of {@code localDatabases} has are linked instead of copied. It blocks. */
  StagingDirectory(Path directory, Supplier<List<Path>> localDatabases) {
    this.directory = directory;
    this.localDatabases = localDatabases;
    this.empty = Files.notExists(directory);
  }

  @Override
  public boolean isEmpty() {
    return empty;
  }

  @Override
  public Usage measureUsage() {
    String origin = "";
    long storedBytes = 0;
    try {
      for (Path path : listPaths()) {
        if (path.endsWith(ORIGIN_FILE)) {
          origin = new String(Files.readAllBytes(path), UTF_8);
        } else {
          storedBytes += Files.size(path);
        }
      }
    } catch (IOException e) {
      throw createError("measure", e);
    }
    return new Usage(origin, storedBytes, getUsableBytes());
  }

  private long getUsableBytes() {
    Path parent = requireNonNull(directory.getParent());
    return CheckedFiles.getFreeBytes(parent)
        - Math.min(parent.toFile().getTotalSpace() / RESERVE_DIVISOR, MAX_RESERVE_BYTES);
  }

  private List<Path> listPaths() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  @Override
  public List<FileTail> prepareFiles(String origin, List<FileInfo> files) {
    empty = false;
    try {
      Set<FileInfo> completeFiles = retainFiles(files);
      if (!CheckedFiles.isPresent(directory)) {
        Files.createDirectory(directory);
      }
      Files.writeString(directory.resolve(ORIGIN_FILE), origin);
      List<Path> databases = localDatabases.get();
      List<FileTail> tails = new ArrayList<>();
      for (FileInfo file : files) {
        if (!completeFiles.contains(file)
            && (syncedBytesByFile.containsKey(file)
                || databases.stream().noneMatch(database -> tryLinkTable(database, file)))) {
          tails.add(new FileTail(file, syncedBytesByFile.getOrDefault(file, 0L)));
        }
      }
      return tails;
    } catch (IOException e) {
      throw createError("prepare", e);
    }
  }

  /** Deletes all but {@code files}, loads their progress, and returns the complete ones. */
  private Set<FileInfo> retainFiles(List<FileInfo> files) throws IOException {
    Map<String, FileInfo> filesByStagedName = new HashMap<>();
    files.forEach(file -> filesByStagedName.put(getStagedName(file), file));
    Set<FileInfo> completeFiles = new HashSet<>();
    syncedBytesByFile.clear();
    for (Path path : listPaths()) {
      String name = path.getFileName().toString();
      Matcher matcher = PARTIAL_FILE_PATTERN.matcher(name);
      boolean isPartial = matcher.matches();
      FileInfo file = filesByStagedName.remove(isPartial ? matcher.group(1) : name);
      long sizeBytes = Files.size(path);
      if (file != null && !isPartial && sizeBytes == file.sizeBytes()) {
        completeFiles.add(file);
      } else if (file != null
          && isPartial
          && Long.parseLong(matcher.group(2)) <= sizeBytes
          && sizeBytes <= file.sizeBytes()) {
        syncedBytesByFile.put(file, Long.parseLong(matcher.group(2)));
      } else {
        Files.delete(path);
      }
    }
    return completeFiles;
  }

  /** Returns false if {@code database} lacks {@code file}, or has a damaged copy of it. */
  private boolean tryLinkTable(Path database, FileInfo file) {
    Path table = database.resolve(file.name());
    if (!RocksFiles.isTable(file.name()) || !Files.exists(table)) {
      return false;
    }
    try {
      // A database never reuses the name of a table, so the link is to the verified content.
      RocksFiles.verifyContent(table, file);
      Files.createLink(getCompletePath(file), table);
      return true;
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  @Override
  public void appendChunks(FileTail tail, List<byte[]> chunks) {
    FileInfo file = tail.file();
    Path path = getPartialPath(file);
    try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
      channel.position(tail.offset());
      for (byte[] chunk : chunks) {
        for (ByteBuffer buffer = ByteBuffer.wrap(chunk); buffer.hasRemaining(); ) {
          channel.write(buffer);
        }
      }
      long endOffset = channel.position();
      if (endOffset - syncedBytesByFile.getOrDefault(file, 0L) >= SYNC_INTERVAL_BYTES) {
        channel.force(false);
        syncedBytesByFile.put(file, endOffset);
        Files.move(path, getPartialPath(file), ATOMIC_MOVE);
        if (getUsableBytes() < 0) {
          throw new IOException("the free space has fallen below the reserve");
        }
      }
    } catch (IOException e) {
      throw createError("write", e);
    }
  }

  @Override
  public void completeFile(FileInfo file) {
    Path path = getPartialPath(file);
    syncedBytesByFile.remove(file);
    try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
      try {
        channel.force(false);
        RocksFiles.verifyContent(path, file);
      } catch (CorruptedFileException e) {
        Files.delete(path);
        throw e;
      }
      Files.move(path, getCompletePath(file), ATOMIC_MOVE);
    } catch (IOException e) {
      throw createError("complete", e);
    }
  }

  /** Durably creates the database directory {@code target} from the complete {@code files}. */
  void createDatabase(List<FileInfo> files, Path target) {
    try {
      Files.createDirectory(target);
      for (FileInfo file : files) {
        Path path = target.resolve(file.name());
        if (RocksFiles.isTable(file.name())) {
          Files.createLink(path, getCompletePath(file));
        } else {
          // RocksDB may change these, and a crash before the installation needs them again.
          PrivateFiles.syncPath(Files.copy(getCompletePath(file), path));
          RocksFiles.verifyContent(path, file);
        }
      }
      PrivateFiles.syncPath(target);
    } catch (IOException e) {
      throw createError("install", e);
    }
  }

  @Override
  public void deleteFiles() {
    EngineDirectory.deleteTree(directory);
    syncedBytesByFile.clear();
    empty = true;
  }

  private static String getStagedName(FileInfo file) {
    return file.name() + "_" + file.sizeBytes() + "_" + Long.toHexString(file.fingerprint());
  }

  private Path getCompletePath(FileInfo file) {
    return directory.resolve(getStagedName(file));
  }

  private Path getPartialPath(FileInfo file) {
    return directory.resolve(getStagedName(file) + "." + syncedBytesByFile.getOrDefault(file, 0L));
  }

  private UncheckedIOException createError(String action, IOException cause) {
    return new UncheckedIOException(
        "Cannot " + action + " the received files in " + directory + ": " + cause, cause);
  }
}
