package io.cellgate.storage;

import static io.cellgate.storage.EngineContract.OMITTED_KEYS;
import static io.cellgate.storage.EngineContract.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.file.CorruptedFileException;
import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileSource;
import io.cellgate.core.file.FileTail;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StagingDirectoryTest {
  private static final byte[] KEY = encode("a");
  private static final int SYNC_BYTES = (int) StagingDirectory.SYNC_INTERVAL_BYTES;

  private final EngineResources resources = new EngineResources(64 << 20, 2);
  @TempDir private Path root;
  private Engine sender;
  private Engine receiver;

  @BeforeEach
  void openEngines() {
    sender = RocksEngine.open(root.resolve("sender"), resources);
    receiver = RocksEngine.open(root.resolve("receiver"), resources);
  }

  @AfterEach
  void closeEngines() {
    sender.close();
    receiver.close();
    resources.close();
  }

  @Test
  void copyResumesAtItsLastSyncAfterARestartAndWithANewerCheckpoint() {
    FileSource source = writeValue(sender, 1, SYNC_BYTES + 5000);
    FileInfo table = source.listFiles().getFirst();
    FileTail tail = prepareFiles(source).getFirst();
    receiver.getImportSink().appendChunks(tail, List.of(source.readBytes(table, 0, SYNC_BYTES)));
    // What a power loss can leave of bytes that were not synced.
    receiver.getImportSink().appendChunks(tail.skipBytes(SYNC_BYTES), List.of(new byte[1000]));
    receiver.close();
    receiver = RocksEngine.open(root.resolve("receiver"), resources);
    sender.tryWrite(List.of(new Write(encode("b"), KEY)), List.of());
    FileSource newer = sender.createCheckpoint().getFiles();

    assertThat(receiver.getImportSink().measureUsage().origin()).isEqualTo("sender");
    assertThat(prepareFiles(newer)).contains(new FileTail(table, SYNC_BYTES));
    installFiles(newer);
    assertThat(receiver.get(KEY)).isEqualTo(sender.get(KEY));
    assertThat(receiver.get(encode("b"))).isEqualTo(KEY);
  }

  @Test
  void tableOfAnotherEngineWithTheSameNameAndSizeIsNotReused() {
    FileSource own = writeValue(receiver, 1, 100_000);
    FileSource source = writeValue(sender, 2, 100_000);
    FileInfo table = source.listFiles().getFirst();
    FileInfo ownTable = receiver.getImportSink().copyFiles("receiver", own).getFirst();
    assertThat(ownTable.name()).isEqualTo(table.name());
    assertThat(ownTable.sizeBytes()).isEqualTo(table.sizeBytes());

    assertThat(prepareFiles(source)).contains(new FileTail(table, 0));
    assertThat(receiver.getImportSink().measureUsage().storedBytes()).isLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tableThatTheEngineHasIsCopiedOnlyIfItIsCorrupted(boolean isCorrupted) throws IOException {
    FileSource source = writeValue(sender, 1, 100_000);
    FileInfo table = source.listFiles().getFirst();
    installFiles(source);
    receiver.getImportSink().deleteFiles();
    if (isCorrupted) {
      flipBit(root.resolve("receiver/generation-1").resolve(table.name()));
    }

    assertThat(prepareFiles(source).contains(new FileTail(table, 0))).isEqualTo(isCorrupted);
  }

  @Test
  void corruptedBlockOfTheSourceIsFoundAtBothEnds() throws IOException {
    FileSource source = writeValue(sender, 1, 100_000);
    FileInfo table = source.listFiles().getFirst();
    source.verifyFile(table);
    flipBit(root.resolve("sender/generation-0").resolve(table.name()));

    assertThatThrownBy(() -> installFiles(source)).isInstanceOf(CorruptedFileException.class);
    assertThatThrownBy(() -> source.verifyFile(table)).isInstanceOf(CorruptedFileException.class);
    assertThat(prepareFiles(source)).contains(new FileTail(table, 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "..", "../ACTIVE", "a/b"})
  void nameOutsideTheDirectoryIsRefused(String name) {
    assertThatThrownBy(() -> new FileInfo(name, 1, 1)).isInstanceOf(IllegalArgumentException.class);
  }

  private static FileSource writeValue(Engine engine, long seed, int valueBytes) {
    byte[] value = new byte[valueBytes];
    new Random(seed).nextBytes(value);
    assertThat(engine.tryWrite(List.of(new Write(KEY, value)), List.of())).isTrue();
    return engine.createCheckpoint().getFiles();
  }

  private List<FileTail> prepareFiles(FileSource source) {
    return receiver.getImportSink().prepareFiles("sender", source.listFiles());
  }

  private void installFiles(FileSource source) {
    Engine.Import replacement = receiver.startImport();
    replacement.loadFiles(receiver.getImportSink().copyFiles("sender", source), OMITTED_KEYS);
    replacement.persist();
    replacement.activate();
  }

  private static void flipBit(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[1000] ^= 1;
    Files.write(file, content);
  }
}
