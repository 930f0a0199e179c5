package io.cellgate.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.file.FileInfo;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Closing does not flush, so a reopen finds what a crash would leave. */
final class RocksEngineTest extends EngineContract {
  private static final EngineResources RESOURCES = new EngineResources(8 << 20, 1);

  @TempDir Path root;

  @Override
  Engine openEngine() {
    return RocksEngine.open(root, RESOURCES);
  }

  @Test
  void reopenKeepsFlushedBatchesOnly() {
    put("a", "1");
    engine.flush();
    put("b", "2");
    reopenEngine();
    assertThat(readAll(engine)).containsExactly("61=31");
  }

  @Test
  void reopenBeforePersistKeepsOldState() throws IOException {
    put("a", "1");
    engine.flush();
    Files.createFile(Files.createDirectory(root.resolve("generation-1")).resolve("000009.sst"));
    reopenEngine();
    assertThat(readAll(engine)).containsExactly("61=31");
    assertThat(root.resolve("generation-1")).doesNotExist();
  }

  @Test
  void reopenAfterPersistOpensImport() {
    put("a", "1");
    engine.flush();
    // The abort only releases the file lock, as the end of the process would.
    persistImport("b", "2").abort();
    reopenEngine();
    assertThat(readAll(engine)).containsExactly("62=32");
    assertThat(root.resolve("generation-0")).doesNotExist();
  }

  @Test
  void closeReleasesTheFilesDespiteOpenSnapshotCursorAndImport() {
    put("a", "1");
    Engine.Snapshot snapshot = engine.createSnapshot();
    Cursor cursor = snapshot.scan(KeyRange.ofKey(encode("a")), false);
    assertThat(cursor.advance()).isTrue();
    var _ = persistImport("b", "2");
    engine.close();
    RocksEngine.destroy(root);
    engine = openEngine();
    persistImport("c", "3").activate();

    assertThat(readAll(engine)).containsExactly("63=33");
    assertThatThrownBy(() -> snapshot.get(encode("a"))).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void completeCheckpointSurvivesAReopenAndAnIncompleteOneDoesNot() {
    put("a", "1");
    put("b", "2");
    Checkpoint created = engine.createCheckpoint();
    created.addWrites(List.of(new Write(encode("a"), null)));
    created.complete(encode("kept"));
    var _ = engine.createCheckpoint();
    put("b", "3");
    engine.flush();
    reopenEngine();

    assertThat(engine.getStoredCheckpoints()).hasSize(1);
    Checkpoint checkpoint = engine.getStoredCheckpoints().getFirst();
    assertThat(checkpoint.getDescription()).isEqualTo(encode("kept"));
    assertThat(readAll(checkpoint)).containsExactly("62=32");
    assertThat(readAll(engine)).containsExactly("61=31", "62=33");

    checkpoint.close();
    engine.close();
    assertThat(root.resolve("checkpoints")).isEmptyDirectory();
  }

  @Test
  void importedCheckpointEqualsItsSourceAfterAReopen() {
    for (int index = 0; index < 100; index++) {
      put("key" + index, "value" + index);
    }
    List<String> expected = readAll(engine);
    put("omitted", "1");
    try (Checkpoint source = engine.createCheckpoint()) {
      List<FileInfo> files = engine.getCheckpointSink().copyFiles("source", source.getFiles());
      engine.importCheckpoint(files, OMITTED_KEYS).complete(encode("copy"));
      var _ = engine.importCheckpoint(files, OMITTED_KEYS);
    }
    reopenEngine();

    assertThat(engine.getStoredCheckpoints()).hasSize(1);
    assertThat(readAll(engine.getStoredCheckpoints().getFirst())).isEqualTo(expected);
  }

  @Test
  void checkpointRetainsOnlyTheFilesThatTheEngineHasDropped() {
    byte[] value = new byte[500_000];
    new Random(1).nextBytes(value);
    engine.tryWrite(List.of(new Write(encode("a"), value)), List.of());
    Checkpoint checkpoint = engine.createCheckpoint();
    assertThat(checkpoint.getRetainedBytes()).isLessThan(value.length);
    assertThat(checkpoint.estimateBytes(ALL_KEYS)).isGreaterThanOrEqualTo(value.length);

    persistImport("b", "2").activate();
    assertThat(checkpoint.getRetainedBytes()).isGreaterThan(value.length);
    assertThat(checkpoint.get(encode("a"))).isEqualTo(value);
  }

  @Test
  void corruptedCheckpointIsDeletedAndTheEngineOpens() throws IOException {
    put("a", "1");
    engine.createCheckpoint().complete(encode("damaged"));
    engine.close();
    Files.writeString(findFile("DESCRIPTION").resolveSibling("CURRENT"), "garbage");
    engine = openEngine();

    assertThat(engine.getStoredCheckpoints()).isEmpty();
    assertThat(readAll(engine)).containsExactly("61=31");
  }

  @Test
  void replacedGenerationIsDeleted() {
    persistImport("b", "2").activate();
    engine.close();
    assertThat(root.resolve("generation-0")).doesNotExist();
  }

  @Test
  void corruptedBlockFailsReadsAndScans() throws IOException {
    for (int index = 0; index < 1000; index++) {
      put("key" + index, "value" + index);
    }
    engine.flush();
    engine.close();
    Path table = findFile(".sst");
    byte[] bytes = Files.readAllBytes(table);
    bytes[20] ^= 1;
    Files.write(table, bytes);
    engine = openEngine();

    assertThatThrownBy(() -> engine.get(encode("key0")))
        .isInstanceOf(EngineCorruptedException.class);
    assertThatThrownBy(() -> readAll(engine)).isInstanceOf(EngineCorruptedException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "CURRENT", "MANIFEST"})
  void missingFileFailsOpenUntilDestroyed(String namePart) throws IOException {
    put("a", "1");
    engine.flush();
    engine.close();
    Files.delete(findFile(namePart));
    assertThatThrownBy(this::openEngine).isInstanceOf(EngineCorruptedException.class);

    RocksEngine.destroy(root);
    engine = openEngine();
    assertThat(readAll(engine)).isEmpty();
  }

  @Test
  void otherFormatVersionIsRejected() throws IOException {
    engine.close();
    Files.writeString(root.resolve("ACTIVE"), "cellgate-engine 2\n");
    assertThatThrownBy(this::openEngine)
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("format version 2");
  }

  @Test
  void formatVersionThatNeverExistedIsCorruption() throws IOException {
    engine.close();
    Files.writeString(root.resolve("ACTIVE"), "cellgate-engine 0\ngeneration-0\n");
    assertThatThrownBy(this::openEngine).isInstanceOf(EngineCorruptedException.class);
  }

  @Test
  void secondOpenIsRejected() {
    assertThatThrownBy(this::openEngine)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("LOCK");
  }

  private void reopenEngine() {
    engine.close();
    engine = openEngine();
  }

  private Path findFile(String namePart) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .filter(path -> path.getFileName().toString().contains(namePart))
          .findFirst()
          .orElseThrow();
    }
  }
}
