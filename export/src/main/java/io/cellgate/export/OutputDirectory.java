package io.cellgate.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.cellgate.core.auth.PrivateFiles;
import io.cellgate.export.format.FileFormat;
import io.cellgate.transport.netty.Sha256;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of an export, which all of its workers share. A file is written under {@code .work} and
 * gets its final name only when it is complete and durable.
 *
 * <p>The path can come to name another export's directory. So each temporary file has a name of
 * this process's own, and the directory is checked after its creation: the rename then succeeds
 * only in the right one.
 *
 * <pre>
 * TABLE/shard-SSSS-PPPPP.parquet   manifest.json
 * .work/job.json   .work/shard-S.json   .work/shard-S.RUN.tmp   .work/lock
 * .work/worker-I   .work/resume-required
 * </pre>
 */
final class OutputDirectory implements AutoCloseable {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
  private static final String WORK_DIRECTORY = ".work";
  private static final String RESUME_REQUIRED_MARKER = "resume-required";
  private static final int MAX_FILE_NAME_BYTES = 255;

  private final Path root;
  private final Path workDirectory;
  private final UUID runId = UUID.randomUUID();
  private @Nullable FileChannel lockFile;
  private @Nullable Object lockFileKey;

  /** The job that this process has found or written. */
  private @Nullable ExportJob ownJob;

  OutputDirectory(Path root) {
    this.root = root.toAbsolutePath().normalize();
    this.workDirectory = this.root.resolve(WORK_DIRECTORY);
  }

  Path getRoot() {
    return root;
  }

  /** Takes the directory for a new export, which must not mix with any other files. */
  void claimForNewExport() throws IOException {
    PrivateFiles.createDirectories(root);
    try (Stream<Path> entries = Files.list(root)) {
      if (entries.anyMatch(entry -> !entry.equals(workDirectory))) {
        throw new ExportException(root + " is not empty; choose another --output");
      }
    }
    if (!tryLock(0) || findJob() != null) {
      throw new ExportException("another process is starting an export in " + root);
    }
    syncPath(requireNonNull(root.getParent()));
  }

  /** Takes {@code shard} until this object is closed; false if another process has it. */
  boolean tryLockShard(int shard) throws IOException {
    requireSameDirectory();
    if (!tryLock(shard + 1L)) {
      return false;
    }
    try (DirectoryStream<Path> abandonedFiles =
        Files.newDirectoryStream(workDirectory, "shard-" + shard + ".*tmp")) {
      for (Path file : abandonedFiles) {
        Files.deleteIfExists(file);
      }
    }
    return true;
  }

  /** Records that {@code workerIndex} takes part in the job; false if it has before. */
  boolean markWorkerStarted(int workerIndex) throws IOException {
    return createMarker("worker-" + workerIndex);
  }

  /** Records that a new export was requested in this directory, and refused. */
  void markResumeRequired() throws IOException {
    var _ = createMarker(RESUME_REQUIRED_MARKER);
  }

  boolean isResumeRequired() {
    return Files.exists(workDirectory.resolve(RESUME_REQUIRED_MARKER));
  }

  private boolean createMarker(String name) throws IOException {
    try {
      PrivateFiles.openOutput(workDirectory.resolve(name), CREATE_NEW).close();
    } catch (FileAlreadyExistsException _) {
      return false;
    }
    syncPath(workDirectory);
    return true;
  }

  @Nullable ExportJob findJob() throws IOException {
    ownJob = readJob();
    return ownJob;
  }

  private @Nullable ExportJob readJob() throws IOException {
    ExportJob job = readJson(workDirectory.resolve("job.json"), ExportJob.class);
    if (job != null && (job.version() < 1 || job.version() > ExportJob.VERSION)) {
      throw new ExportException(
          "the export in %s has format version %s, expected 1 to %s"
              .formatted(root, job.version(), ExportJob.VERSION));
    }
    return job;
  }

  void writeJob(ExportJob job) throws IOException {
    writeJson(workDirectory.resolve("job.json"), job);
    ownJob = job;
    syncPath(root);
  }

  ShardProgress readState(int shard) throws IOException {
    return Objects.requireNonNullElse(
        readJson(getStateFile(shard), ShardProgress.class), ShardProgress.INITIAL);
  }

  void writeState(int shard, ShardProgress state) throws IOException {
    writeJson(getStateFile(shard), state);
  }

  @Nullable Manifest findManifest() throws IOException {
    Manifest manifest = readJson(root.resolve("manifest.json"), Manifest.class);
    if (manifest != null && ownJob != null && manifest.position() != ownJob.cut().position()) {
      throw createReplacedError();
    }
    return manifest;
  }

  /** Writes {@code manifest}, after checking that each of its files is still there. */
  void writeManifest(Manifest manifest) throws IOException {
    requireFiles(manifest);
    writeJson(root.resolve("manifest.json"), manifest);
  }

  void requireFiles(Manifest manifest) throws IOException {
    for (Manifest.Table table : manifest.tables()) {
      for (Manifest.DataFile file : table.files()) {
        Path path = root.resolve(file.path());
        if (!Files.exists(path) || Files.size(path) != file.byteCount()) {
          throw new ExportException(
              path + " was deleted or changed; start a new export in an empty directory");
        }
      }
    }
  }

  /** Starts the temporary file of {@code shard} anew. */
  OutputStream createTemporaryFile(int shard) throws IOException {
    return openTemporaryFile(getTemporaryFile(shard));
  }

  private OutputStream openTemporaryFile(Path file) throws IOException {
    requireSameDirectory();
    OutputStream output = PrivateFiles.openOutput(file, CREATE_NEW);
    try {
      requireSameDirectory();
      return output;
    } catch (IOException | RuntimeException e) {
      output.close();
      throw e;
    }
  }

  private void requireSameDirectory() throws IOException {
    if ((ownJob != null && !ownJob.equals(readJob()))
        || (lockFile != null && !Objects.equals(lockFileKey, findLockFileKey()))) {
      throw createReplacedError();
    }
  }

  private @Nullable Object findLockFileKey() throws IOException {
    try {
      return Files.readAttributes(workDirectory.resolve("lock"), BasicFileAttributes.class)
          .fileKey();
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  private ExportException createReplacedError() {
    return new ExportException(root + " was moved, deleted or replaced while this export ran");
  }

  void deleteFile(String relativePath) throws IOException {
    requireSameDirectory();
    Path path = root.resolve(relativePath);
    if (Files.deleteIfExists(path)) {
      syncPath(requireNonNull(path.getParent()));
    }
  }

  Path getTemporaryFile(int shard) {
    return workDirectory.resolve("shard-" + shard + "." + runId + ".tmp");
  }

  /** Gives the shard's temporary file its final name, and returns that relative to the root. */
  String publishFile(String table, int shard, int part, FileFormat format) throws IOException {
    requireSameDirectory();
    String path = formatFilePath(table, shard, part, format);
    PrivateFiles.createDirectories(root.resolve(encodeDirectoryName(table)));
    syncPath(root);
    moveDurably(getTemporaryFile(shard), root.resolve(path));
    return path;
  }

  @Override
  public void close() throws IOException {
    if (lockFile != null) {
      lockFile.close();
    }
  }

  /** Returns the final name of a data file, relative to the root. */
  static String formatFilePath(String table, int shard, int part, FileFormat format) {
    return String.format(
        Locale.ROOT,
        "%s/shard-%04d-%05d.%s",
        encodeDirectoryName(table),
        shard,
        part,
        format.getExtension());
  }

  /** A table can have any name, such as "../x" or "manifest.json". */
  private static String encodeDirectoryName(String table) {
    String name = URLEncoder.encode(table, UTF_8).replace(".", "%2E").replace("*", "%2A");
    if (name.length() <= MAX_FILE_NAME_BYTES) {
      return name;
    }
    // No name that fits has a tilde, which the encoder escapes.
    String suffix = "~" + HexFormat.of().formatHex(Sha256.computeDigest(table));
    return name.substring(0, MAX_FILE_NAME_BYTES - suffix.length()) + suffix;
  }

  /** All locks are ranges of one file, since closing any descriptor of a file drops its locks. */
  private boolean tryLock(long offset) throws IOException {
    if (lockFile == null) {
      PrivateFiles.createDirectories(workDirectory);
      lockFile = FileChannel.open(workDirectory.resolve("lock"), CREATE, WRITE);
      lockFileKey = findLockFileKey();
    }
    try {
      return lockFile.tryLock(offset, 1, false) != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  private Path getStateFile(int shard) {
    return workDirectory.resolve("shard-" + shard + ".json");
  }

  private static <T> @Nullable T readJson(Path file, Class<T> type) throws IOException {
    try {
      return MAPPER.readValue(Files.readAllBytes(file), type);
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      throw new ExportException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  private void writeJson(Path file, Object value) throws IOException {
    Path temporaryFile = workDirectory.resolve(UUID.randomUUID() + ".tmp");
    String text = MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
    try (OutputStream output = openTemporaryFile(temporaryFile)) {
      output.write(text.getBytes(UTF_8));
    }
    moveDurably(temporaryFile, file);
  }

  private static void moveDurably(Path source, Path target) throws IOException {
    syncPath(source);
    Files.move(source, target, ATOMIC_MOVE);
    syncPath(requireNonNull(target.getParent()));
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }
}
