package io.cellgate.export;

import static io.cellgate.export.OutputStore.NO_SHARD;
import static io.cellgate.export.OutputStore.WORK_DIRECTORY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.cellgate.export.OutputStore.PendingFile;
import io.cellgate.export.format.FileFormat;
import io.cellgate.transport.netty.Sha256;
import java.io.IOException;
import java.net.URLEncoder;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The files of an export, which all of its workers share. A file gets its name only when it is
 * complete and durable. The location can come to hold another export, so it is checked after each
 * file's creation and before its publication. See journal/export-to-s3.md.
 *
 * <pre>
 * TABLE/shard-SSSS-PPPPP.parquet   manifest.json
 * .work/job.json   .work/shard-S.json   .work/worker-I   .work/resume-required
 * </pre>
 */
final class OutputDirectory {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
  private static final String JOB_FILE = WORK_DIRECTORY + "/job.json";
  private static final String RESUME_REQUIRED_MARKER = WORK_DIRECTORY + "/resume-required";
  private static final int MAX_FILE_NAME_BYTES = 255;

  private final OutputStore store;

  /** Keeps a late write of another process from replacing one of this process's data files. */
  private final String runSuffix;

  /** The job that this process has found or written. */
  private @Nullable ExportJob ownJob;

  OutputDirectory(OutputStore store) {
    this.store = store;
    runSuffix =
        store.allowsLateWrites()
            ? "-" + HexFormat.of().toHexDigits(new SecureRandom().nextLong())
            : "";
  }

  /** Returns the path or URL, for messages. */
  String getRoot() {
    return store.getLocation("");
  }

  /** Takes the directory for a new export, which must not mix with any other files. */
  void claimForNewExport() throws IOException {
    if (!store.listNames("").stream().allMatch(WORK_DIRECTORY::equals)) {
      throw new ExportException(getRoot() + " is not empty; choose another --output");
    }
    if (!store.tryLockShard(NO_SHARD) || findJob() != null) {
      throw new ExportException("another process is starting an export in " + getRoot());
    }
  }

  /** Takes {@code shard} until the store is closed; false if another process has it. */
  boolean tryLockShard(int shard) throws IOException {
    requireSameDirectory();
    return store.tryLockShard(shard);
  }

  /** Records that {@code workerIndex} takes part in the job; false if it has before. */
  boolean markWorkerStarted(int workerIndex) throws IOException {
    return store.createMarker(WORK_DIRECTORY + "/worker-" + workerIndex);
  }

  /** Records that a new export was requested in this directory, and refused. */
  void markResumeRequired() throws IOException {
    var _ = store.createMarker(RESUME_REQUIRED_MARKER);
  }

  boolean isResumeRequired() throws IOException {
    return store.readFile(RESUME_REQUIRED_MARKER) != null;
  }

  @Nullable ExportJob findJob() {
    ownJob = readJob();
    return ownJob;
  }

  private @Nullable ExportJob readJob() {
    ExportJob job = readJson(JOB_FILE, ExportJob.class);
    if (job != null && (job.version() < 1 || job.version() > ExportJob.VERSION)) {
      throw new ExportException(
          "the export in %s has format version %s, expected 1 to %s"
              .formatted(getRoot(), job.version(), ExportJob.VERSION));
    }
    return job;
  }

  void writeJob(ExportJob job) throws IOException {
    writeJson(NO_SHARD, JOB_FILE, job);
    ownJob = job;
  }

  ShardProgress readState(int shard) {
    return Objects.requireNonNullElse(
        readJson(formatStateName(shard), ShardProgress.class), ShardProgress.INITIAL);
  }

  void writeState(int shard, ShardProgress state) throws IOException {
    writeJson(shard, formatStateName(shard), state);
  }

  @Nullable Manifest findManifest() {
    Manifest manifest = readJson(Manifest.FILE_NAME, Manifest.class);
    if (manifest != null && ownJob != null && manifest.position() != ownJob.cut().position()) {
      throw createReplacedError();
    }
    return manifest;
  }

  /** Writes {@code manifest}, after checking that each of its files is still there. */
  void writeManifest(Manifest manifest) throws IOException, InterruptedException {
    requireFiles(manifest);
    if (store.allowsLateWrites()) {
      Manifest stored = findManifest();
      if (stored != null && !stored.equals(manifest)) {
        throw new ExportException("another process has completed the export in " + getRoot());
      }
      for (Manifest.Table table : manifest.tables()) {
        deleteUnlistedFiles(table);
      }
    }
    writeJson(NO_SHARD, Manifest.FILE_NAME, manifest);
  }

  /** Readers that take every file of the directory would repeat their rows. */
  private void deleteUnlistedFiles(Manifest.Table table) throws IOException {
    String directory = encodeDirectoryName(table.name());
    Set<String> paths =
        table.files().stream().map(Manifest.DataFile::path).collect(Collectors.toSet());
    for (String name : store.listNames(directory)) {
      if (name.startsWith("shard-") && !paths.contains(directory + "/" + name)) {
        deleteFile(directory + "/" + name);
      }
    }
  }

  void requireFiles(Manifest manifest) throws IOException, InterruptedException {
    Manifest.DataFile changed =
        store.findChangedFile(
            manifest.tables().stream().flatMap(table -> table.files().stream()).toList());
    if (changed != null) {
      throw new ExportException(
          store.getLocation(changed.path())
              + " was deleted or changed; start a new export in an empty directory");
    }
  }

  PendingFile createFile(int shard) throws IOException {
    requireSameDirectory();
    PendingFile file = store.createFile(shard);
    try {
      requireSameDirectory();
      return file;
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Gives {@code file} the name {@code path}. */
  void publishFile(PendingFile file, String path) throws IOException {
    requireSameDirectory();
    file.publishFile(path);
  }

  private void requireSameDirectory() throws IOException {
    if ((ownJob != null && !ownJob.equals(readJob())) || store.isReplaced()) {
      throw createReplacedError();
    }
  }

  private ExportException createReplacedError() {
    return new ExportException(getRoot() + " was moved, deleted or replaced while this export ran");
  }

  void deleteFile(String relativePath) throws IOException {
    requireSameDirectory();
    store.deleteFile(relativePath);
  }

  /** Returns the final name of a data file, relative to the root. */
  String formatFilePath(String table, int shard, int part, FileFormat format) {
    return String.format(
        Locale.ROOT,
        "%s/shard-%04d-%05d%s.%s",
        encodeDirectoryName(table),
        shard,
        part,
        runSuffix,
        format.getExtension());
  }

  /** A table can have any name, such as "../x" or "manifest.json". */
  private static String encodeDirectoryName(String table) {
    String name = URLEncoder.encode(table, UTF_8).replace(".", "%2E").replace("*", "%2A");
    if (name.length() <= MAX_FILE_NAME_BYTES) {
      return name;
    }
    // No name that fits has a tilde, which the encoder escapes.
    String suffix = "~" + computeChecksum(table);
    return name.substring(0, MAX_FILE_NAME_BYTES - suffix.length()) + suffix;
  }

  /** A late write of another export in the same location must not pass for this one's progress. */
  private String formatStateName(int shard) {
    ExportJob job = requireNonNull(ownJob);
    String suffix =
        store.allowsLateWrites()
            ? "."
                + computeChecksum(
                    job.startTime()
                        + job.cut().snapshotId()
                        + MAPPER.<JsonNode>valueToTree(job.definition()))
            : "";
    return WORK_DIRECTORY + "/shard-" + shard + suffix + ".json";
  }

  private static String computeChecksum(String text) {
    return HexFormat.of().formatHex(Sha256.computeDigest(text));
  }

  private <T> @Nullable T readJson(String name, Class<T> type) {
    try {
      byte[] content = store.readFile(name);
      return content == null ? null : MAPPER.readValue(content, type);
    } catch (IOException e) {
      throw new ExportException(
          "cannot read " + store.getLocation(name) + ": " + e.getMessage(), e);
    }
  }

  private void writeJson(int shard, String name, Object value) throws IOException {
    String text = MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
    try (PendingFile file = createFile(shard)) {
      file.getOutput().write(text.getBytes(UTF_8));
      file.publishFile(name);
    }
  }
}
