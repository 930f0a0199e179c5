package io.cellgate.storage;

import static io.cellgate.storage.EngineContract.encode;
import static io.cellgate.storage.EngineContract.readAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.DiskErrors;
import io.cellgate.core.shard.KeyValueReader;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** ELOOP stands for EMFILE and EACCES, since it affects one file, and a test that runs as root. */
final class EngineErrorsTest {
  private static final EngineResources RESOURCES = new EngineResources(8 << 20, 1);

  /** RocksDB opens 16 tables in advance. */
  private static final int TABLE_COUNT = 40;

  @TempDir Path directory;
  private Path root;
  private Path generation;
  private Engine engine;

  @BeforeEach
  void createTables() throws RocksDBException {
    root = directory.resolve("engine");
    generation = root.resolve("generation-0");
    RocksEngine.open(root, RESOURCES).close();
    try (Options options = new Options().setDisableAutoCompactions(true);
        RocksDB database = RocksDB.open(options, generation.toString());
        FlushOptions flush = new FlushOptions()) {
      for (int index = 0; index < TABLE_COUNT; index++) {
        database.put(encode("key" + (100 + index)), encode("value"));
        database.flush(flush);
        // Moves the table out of level 0, so that the engine has nothing to compact.
        database.compactRange(encode("key" + (100 + index)), encode("key" + (100 + index)));
      }
    }
    engine = RocksEngine.open(root, RESOURCES);
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  @Test
  void readThatCannotOpenATableIsNoCorruption() throws IOException {
    Path table = findFile(generation, ".sst");
    blockFile(table);
    assertThatThrownBy(() -> getEveryKey(engine)).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> readAll(engine)).isInstanceOf(UncheckedIOException.class);
    try (Engine.Snapshot snapshot = engine.createSnapshot()) {
      assertThatThrownBy(() -> getEveryKey(snapshot)).isInstanceOf(UncheckedIOException.class);
    }

    unblockFile(table);
    assertThat(readAll(engine)).hasSize(TABLE_COUNT);
  }

  @Test
  void failedCheckForAFileOrDirectoryIsAMediaError() {
    assertThat(
            List.of(
                "Unexpected error(5) accessing file `CURRENT' ",
                "`generation-0' exists but is not a directory"))
        .map(message -> EngineErrors.translate(generation, new RocksDBException(message)))
        .allMatch(DiskErrors::isMediaError);
  }

  @Test
  void readOfAMissingTableIsCorruption() throws IOException {
    Files.delete(findFile(generation, ".sst"));
    assertThatThrownBy(() -> readAll(engine)).isInstanceOf(EngineCorruptedException.class);
  }

  @Test
  void checkpointRewritesOpenTablesThatWereDeleted() throws IOException {
    assertThat(engine.tryWrite(List.of(new Write(encode("a"), encode("1"))), List.of())).isTrue();
    engine.flush();
    assertThat(readAll(engine)).hasSize(TABLE_COUNT + 1);
    for (File table : generation.toFile().listFiles((_, name) -> name.endsWith(".sst"))) {
      Files.delete(table.toPath());
    }

    try (Checkpoint checkpoint = engine.createCheckpoint()) {
      assertThat(readAll(checkpoint)).hasSize(TABLE_COUNT + 1);
    }

    engine.close();
    reopenEngine();
    assertThat(readAll(engine)).hasSize(TABLE_COUNT + 1);
  }

  @Test
  void checkpointOfADeletedTableThatIsNotOpenIsCorruption() throws IOException {
    Files.delete(findFile(generation, ".sst"));
    assertThatThrownBy(engine::createCheckpoint).isInstanceOf(EngineCorruptedException.class);
  }

  @Test
  void readAfterTheDirectoryWasMovedIsNoCorruption() throws IOException {
    Files.move(root, directory.resolve("moved"));
    assertThatThrownBy(() -> readAll(engine)).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void missingTableThatRocksDbDoesNotPreloadFailsOpen() throws IOException {
    engine.close();
    Files.delete(findFile(generation, ".sst"));
    assertThatThrownBy(this::reopenEngine).isInstanceOf(EngineCorruptedException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"generation-0", "CURRENT", "MANIFEST", ".sst"})
  void inaccessibleFileFailsOpenAsNoCorruption(String namePart) throws IOException {
    engine.close();
    assertOpenFailsUntilUnblocked(findFile(root, namePart));
    assertThat(readAll(engine)).hasSize(TABLE_COUNT);
  }

  @Test
  void inaccessiblePointerDeletesNoGeneration() throws IOException {
    importGeneration();
    assertOpenFailsUntilUnblocked(root.resolve("ACTIVE"));
    assertThat(readAll(engine)).containsExactly("61=31");
  }

  @Test
  void missingPointerDeletesNoGeneration() throws IOException {
    importGeneration();
    Files.delete(root.resolve("ACTIVE"));
    assertThatThrownBy(this::reopenEngine).isInstanceOf(EngineCorruptedException.class);
    assertThat(root.resolve("generation-1")).isNotEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DESCRIPTION", "CURRENT", ".sst"})
  void inaccessibleCheckpointIsKept(String namePart) throws IOException {
    engine.createCheckpoint().complete(encode("kept"));
    engine.close();
    assertOpenFailsUntilUnblocked(findFile(root.resolve("checkpoints"), namePart));
    assertThat(readAll(engine.getStoredCheckpoints().getFirst())).hasSize(TABLE_COUNT);
  }

  @Test
  void checkpointThatLacksATableIsDeleted() throws IOException {
    engine.createCheckpoint().complete(encode("incomplete"));
    engine.close();
    Files.delete(findFile(root.resolve("checkpoints"), ".sst"));
    reopenEngine();
    assertThat(engine.getStoredCheckpoints()).isEmpty();
  }

  /** RocksDB returns the error of a flush or compaction from the next write. */
  @ParameterizedTest
  @CsvSource({
    "Input/output error, true",
    "No such file or directory, true",
    "Too many open files, false",
    "Permission denied, false",
    "Disk quota exceeded, false",
    "No space left on device, false"
  })
  void backgroundErrorIsCorruptionOnlyIfAFileIsLost(String errnoText, boolean isCorruption) {
    String text = "While fdatasync: 000009.sst: " + errnoText;
    Status status = new Status(Status.Code.IOError, Status.SubCode.None, text);
    assertThat(EngineErrors.translate(generation, new RocksDBException(text, status)))
        .isInstanceOf(isCorruption ? EngineCorruptedException.class : UncheckedIOException.class);
  }

  @Test
  void failedFlushAndLaterWritesAreTranslated() throws IOException {
    List<Write> writes = List.of(new Write(encode("a"), encode("1")));
    assertThat(engine.tryWrite(writes, List.of())).isTrue();
    // Creating a table through a dangling link gives ENOENT, which is translated as EIO is.
    for (int fileNumber = 0; fileNumber < 1000; fileNumber++) {
      Path table = generation.resolve("%06d.sst".formatted(fileNumber));
      if (Files.notExists(table)) {
        Files.createSymbolicLink(table, directory.resolve("missing/table"));
      }
    }
    assertThatThrownBy(engine::flush).isInstanceOf(EngineCorruptedException.class);
    assertThatThrownBy(() -> engine.tryWrite(writes, List.of()))
        .isInstanceOf(EngineCorruptedException.class);
  }

  /** RocksDB treats EDQUOT as it does ELOOP. */
  @Test
  @ExpectedToFail(
      value = "K25: RocksDB resumes only after ENOSPC",
      withExceptions = UncheckedIOException.class)
  void writesResumeAfterAFlushHasExceededAQuota() throws IOException {
    List<Write> writes = List.of(new Write(encode("a"), encode("1")));
    assertThat(engine.tryWrite(writes, List.of())).isTrue();
    List<Path> newTables =
        IntStream.range(0, 1000)
            .mapToObj(fileNumber -> generation.resolve("%06d.sst".formatted(fileNumber)))
            .filter(Files::notExists)
            .toList();
    for (Path table : newTables) {
      Files.createSymbolicLink(table, table);
    }
    assertThatThrownBy(engine::flush).isInstanceOf(UncheckedIOException.class);
    for (Path table : newTables) {
      Files.deleteIfExists(table);
    }

    assertThat(engine.tryWrite(writes, List.of())).isTrue();
  }

  @Test
  void newEngineSyncsTheParentOfEachDirectoryThatItCreates() throws IOException {
    Path events = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      RocksEngine.open(directory.resolve("state/replicas/engine"), RESOURCES).close();
      recording.dump(events);
    }
    assertThat(RecordingFile.readAllEvents(events))
        .map(event -> Path.of(event.getString("path")))
        .contains(directory, directory.resolve("state"), directory.resolve("state/replicas"));
  }

  private void importGeneration() {
    Engine.Import replacement =
        EngineContract.loadImport(engine, List.of(new Write(encode("a"), encode("1"))));
    replacement.persist();
    replacement.activate();
    engine.close();
  }

  private void assertOpenFailsUntilUnblocked(Path file) throws IOException {
    blockFile(file);
    assertThatThrownBy(this::reopenEngine).isInstanceOf(UncheckedIOException.class);
    unblockFile(file);
    reopenEngine();
  }

  private void reopenEngine() {
    engine = RocksEngine.open(root, RESOURCES);
  }

  private static void getEveryKey(KeyValueReader reader) {
    for (int index = 0; index < TABLE_COUNT; index++) {
      assertThat(reader.get(encode("key" + (100 + index)))).isNotNull();
    }
  }

  private void blockFile(Path file) throws IOException {
    Files.move(file, directory.resolve("blocked"));
    Files.createSymbolicLink(file, file);
  }

  private void unblockFile(Path file) throws IOException {
    Files.delete(file);
    Files.move(directory.resolve("blocked"), file);
  }

  /** Returns the middle match by name, which for tables is not one that RocksDB preloads. */
  private static Path findFile(Path parent, String namePart) {
    List<Path> matches =
        listTree(parent.toFile())
            .filter(file -> file.getName().contains(namePart))
            .map(File::toPath)
            .sorted()
            .toList();
    return matches.get(matches.size() / 2);
  }

  /** Unlike {@link Files#walk}, tolerates the files that an open RocksDB deletes meanwhile. */
  private static Stream<File> listTree(File file) {
    return Stream.concat(
        Stream.of(file),
        Stream.ofNullable(file.listFiles())
            .flatMap(Stream::of)
            .flatMap(EngineErrorsTest::listTree));
  }
}
