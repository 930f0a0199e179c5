package io.cellgate.node.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.node.state.MetadataKey;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.storage.Checkpoint;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineResources;
import io.cellgate.storage.RocksEngine;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.RetentionOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RetainedSnapshotTest {
  private static final byte[] KEY = "balance".getBytes(UTF_8);
  private static final long RECOVERED_TERM = 1L << 30;

  @AutoClose private final EngineResources resources = new EngineResources(8 << 20, 1);
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 32", "true, 32"})
  void checkpointIsRestoredOnlyWithItsWholeManifest(boolean isReceived, int removedByteCount)
      throws IOException {
    try (Engine engine = RocksEngine.open(root, resources)) {
      Checkpoint checkpoint = createCheckpoint(engine, isReceived);
      new RetainedSnapshot(
              RetentionOptions.createForExport(1, "test", 1, 1), 1, 1, 0, checkpoint, 0)
          .completeCheckpoint(checkpoint);
    }
    assertRestoredOnlyIfWhole(removedByteCount);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 32", "true, 32"})
  void checkpointOfVersion2IsRestoredOnlyWithItsWholeManifest(
      boolean isReceived, int removedByteCount) throws IOException {
    storeCheckpointOfVersion2(isReceived);
    assertRestoredOnlyIfWhole(removedByteCount);
  }

  @Test
  void originalOfVersion2HasTheEpochOfItsEngine() {
    storeCheckpointOfVersion2(/* isReceived= */ false);

    assertThat(restoreEpoch()).isPositive().isEqualTo(RecoveryEpoch.fromTerm(RECOVERED_TERM));
  }

  /** A replica releases the cuts of a lower epoch than its own. */
  @Test
  @ExpectedToFail(
      value = "K45: a copy with an old description has no epoch on disk, and gets 0",
      withExceptions = MissingEpochException.class)
  void copyOfVersion2HasTheEpochOfItsSource() {
    storeCheckpointOfVersion2(/* isReceived= */ true);
    long epoch = restoreEpoch();

    if (epoch == 0) {
      throw new MissingEpochException();
    }
    assertThat(epoch).isEqualTo(RecoveryEpoch.fromTerm(RECOVERED_TERM));
  }

  private static final class MissingEpochException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private void storeCheckpointOfVersion2(boolean isReceived) {
    ByteWriter writer = new ByteWriter().writeByte(2);
    RetentionOptions.createForExport(1, "test", 1, 1).writeTo(writer);
    byte[] body = writer.writeLong(1).writeLong(1).toByteArray();
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    try (Engine engine = RocksEngine.open(root, resources)) {
      Checkpoint checkpoint = createCheckpoint(engine, isReceived);
      if (isReceived) {
        // The releases that wrote this version copied no metadata keys.
        checkpoint.addWrites(List.of(new Write(MetadataKey.STORED_ENTRY.getKey(), null)));
      }
      checkpoint.complete(
          new ByteWriter().writeInt((int) checksum.getValue()).writeRaw(body).toByteArray());
    }
  }

  @Test
  void restoredCutHasItsOwnEpochInsteadOfTheEngines() {
    try (Engine engine = RocksEngine.open(root, resources)) {
      Checkpoint checkpoint = createCheckpoint(engine, false);
      new RetainedSnapshot(
              RetentionOptions.createForExport(1, "test", 1, 1), 1, 1, 25, checkpoint, 0)
          .completeCheckpoint(checkpoint);
    }
    assertThat(restoreEpoch()).isEqualTo(25);
  }

  private long restoreEpoch() {
    try (Engine engine = RocksEngine.open(root, resources)) {
      return RetainedSnapshot.restore(engine.getStoredCheckpoints().getFirst(), 0).recoveryEpoch;
    }
  }

  private static Checkpoint createCheckpoint(Engine engine, boolean isReceived) {
    byte[] storedEntry =
        new EntryId(RECOVERED_TERM, 1, 1).writeWithoutChecksum(new ByteWriter()).toByteArray();
    engine.tryWrite(
        List.of(
            new Write(KEY, new byte[] {1}),
            new Write(MetadataKey.STORED_ENTRY.getKey(), storedEntry)),
        List.of());
    Checkpoint checkpoint = engine.createCheckpoint();
    if (isReceived) {
      try (Checkpoint source = checkpoint) {
        new RetainedSnapshot(RetentionOptions.createForExport(1, "test", 1, 1), 1, 1, 0, source, 0)
            .completeCheckpoint(source);
        checkpoint =
            engine.importCheckpoint(
                engine.getCheckpointSink().copyFiles("source", source.getFiles()),
                MetadataKey.LOCAL_KEYS);
      }
    }
    checkpoint.addWrites(List.of(new Write(KEY, new byte[] {2})));
    return checkpoint;
  }

  private void assertRestoredOnlyIfWhole(int removedByteCount) throws IOException {
    truncateManifest(removedByteCount);
    try (Engine engine = RocksEngine.open(root, resources)) {
      Checkpoint checkpoint = engine.getStoredCheckpoints().getFirst();
      boolean hasCut = Arrays.equals(checkpoint.get(KEY), new byte[] {2});
      assertThat(hasCut).isEqualTo(removedByteCount == 0);
      assertThat(RetainedSnapshot.restore(checkpoint, 0) != null).isEqualTo(hasCut);
    }
  }

  private void truncateManifest(int removedByteCount) throws IOException {
    try (Stream<Path> checkpoints = Files.list(root.resolve("checkpoints"))) {
      Path directory = checkpoints.findFirst().orElseThrow();
      Path manifest = directory.resolve(Files.readString(directory.resolve("CURRENT")).strip());
      byte[] content = Files.readAllBytes(manifest);
      Files.write(manifest, Arrays.copyOf(content, content.length - removedByteCount));
    }
  }
}
