package io.cellgate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CheckpointDescriptorsTest {
  private static final int DESCRIPTOR_LIMIT = 128;
  private static final int CHECKPOINT_COUNT = 40;
  private static final byte[] KEY = "key".getBytes(UTF_8);

  @AutoClose
  private final EngineResources resources = new EngineResources(8 << 20, 1, DESCRIPTOR_LIMIT);

  @TempDir Path directory;

  @Test
  void restartKeepsAllCheckpointsWhateverTheDescriptorLimit() {
    try (EngineResources largeResources = new EngineResources(8 << 20, 1, 8192);
        Engine engine = RocksEngine.open(directory, largeResources)) {
      createCheckpoints(engine);
    }
    try (Engine engine = RocksEngine.open(directory, resources)) {
      assertThat(engine.getStoredCheckpoints())
          .hasSize(CHECKPOINT_COUNT)
          .allSatisfy(CheckpointDescriptorsTest::assertValue);
    }
  }

  @Test
  void idleCheckpointsHoldNoDescriptors() throws IOException {
    try (Engine engine = RocksEngine.open(directory, resources)) {
      List<Checkpoint> checkpoints = createCheckpoints(engine);
      assertThat(countCheckpointDescriptors()).isZero();

      checkpoints.forEach(CheckpointDescriptorsTest::assertValue);
      assertThat(countCheckpointDescriptors()).isBetween(1L, DESCRIPTOR_LIMIT / 4L);
    }
  }

  @Test
  void memoryTierReportsAClosedCheckpointAsAMiss() {
    try (Engine engine = RocksEngine.open(directory, resources)) {
      Checkpoint checkpoint = createCheckpoint(engine, 0);
      assertThatThrownBy(() -> checkpoint.getMemoryTier().get(KEY))
          .isInstanceOf(CacheMissException.class);
      assertThatThrownBy(() -> checkpoint.getMemoryTier().scan(KeyRange.ofPrefix(KEY), false))
          .isInstanceOf(CacheMissException.class);

      assertValue(checkpoint);
      assertThat(checkpoint.getMemoryTier().get(KEY)).isEqualTo(checkpoint.getDescription());
    }
  }

  @Test
  void memoryTierOfAnOpenCheckpointReportsAnUncachedBlockAsAMiss() {
    byte[] uncachedKey = "uncached".getBytes(UTF_8);
    try (Engine engine = RocksEngine.open(directory, resources)) {
      engine.tryWrite(List.of(new Write(uncachedKey, KEY)), List.of());
      Checkpoint checkpoint = createCheckpoint(engine, 0);
      assertValue(checkpoint);

      // The read after a miss takes another path.
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> checkpoint.getMemoryTier().get(uncachedKey))
            .isInstanceOf(CacheMissException.class);
      }
      assertThat(checkpoint.get(uncachedKey)).isEqualTo(KEY);
      assertThat(checkpoint.getMemoryTier().get(uncachedKey)).isEqualTo(KEY);
    }
  }

  @Test
  void readsSurviveTheEvictionOfTheirCheckpoint() {
    try (Engine engine = RocksEngine.open(directory, resources)) {
      List<Checkpoint> checkpoints = createCheckpoints(engine);
      try (Cursor cursor = checkpoints.getFirst().scan(KeyRange.ofPrefix(KEY), false)) {
        IntStream.range(0, 10 * CHECKPOINT_COUNT)
            .parallel()
            .forEach(index -> assertValue(checkpoints.get(index % CHECKPOINT_COUNT)));

        assertThat(cursor.advance()).isTrue();
        assertThat(cursor.getValue()).isEqualTo(checkpoints.getFirst().getDescription());
      }
      checkpoints.forEach(Checkpoint::close);
    }
    assertThat(directory.resolve("checkpoints")).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manifestThatIsTruncatedWhileClosedIsReportedAsCorruption(boolean isRestarted)
      throws IOException {
    if (isRestarted) {
      try (Engine engine = RocksEngine.open(directory, resources)) {
        createCheckpoint(engine, 0);
      }
    }
    try (Engine engine = RocksEngine.open(directory, resources)) {
      Checkpoint checkpoint =
          isRestarted ? engine.getStoredCheckpoints().getFirst() : createCheckpoint(engine, 0);
      Path manifest = EngineDirectory.requireManifest(((RocksCheckpoint) checkpoint).getPath());
      byte[] content = Files.readAllBytes(manifest);
      Files.write(manifest, Arrays.copyOf(content, content.length - 32));

      assertThatThrownBy(() -> checkpoint.get(KEY)).isInstanceOf(EngineCorruptedException.class);
    }
  }

  @Test
  void endMarkerIsAvailableAfterARestartWithoutOpenFiles() throws IOException {
    try (Engine engine = RocksEngine.open(directory, resources)) {
      Checkpoint checkpoint = engine.createCheckpoint();
      checkpoint.addWrites(List.of(new Write(Checkpoint.getEndMarkerKey(), KEY)));
      checkpoint.complete(new byte[0]);
    }
    try (Engine engine = RocksEngine.open(directory, resources)) {
      assertThat(engine.getStoredCheckpoints().getFirst().getEndMarker()).isEqualTo(KEY);
      assertThat(countCheckpointDescriptors()).isZero();
    }
  }

  private static List<Checkpoint> createCheckpoints(Engine engine) {
    return IntStream.range(0, CHECKPOINT_COUNT)
        .mapToObj(index -> createCheckpoint(engine, index))
        .toList();
  }

  /** The value of {@link #KEY} equals the description. */
  private static Checkpoint createCheckpoint(Engine engine, int index) {
    byte[] value = ("value" + index).getBytes(UTF_8);
    Checkpoint checkpoint = engine.createCheckpoint();
    checkpoint.addWrites(List.of(new Write(KEY, value)));
    checkpoint.complete(value);
    return checkpoint;
  }

  private static void assertValue(Checkpoint checkpoint) {
    assertThat(checkpoint.get(KEY)).isEqualTo(checkpoint.getDescription());
  }

  private long countCheckpointDescriptors() throws IOException {
    Path root = directory.toRealPath().resolve("checkpoints");
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors.filter(descriptor -> pointsInto(descriptor, root)).count();
    }
  }

  private static boolean pointsInto(Path descriptor, Path root) {
    try {
      return Files.readSymbolicLink(descriptor).startsWith(root);
    } catch (IOException _) {
      // The descriptor was closed after the listing.
      return false;
    }
  }
}
