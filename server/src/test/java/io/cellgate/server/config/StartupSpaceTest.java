package io.cellgate.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.server.CommandException;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineResources;
import io.cellgate.storage.RocksEngine;
import io.cellgate.storage.Write;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartupSpaceTest {
  private static final EngineResources RESOURCES = new EngineResources(1 << 20, 1);
  private static final byte[] KEY = {1};

  @TempDir Path directory;

  @BeforeEach
  void createEngineWithRetainedSnapshot() {
    try (Engine engine = RocksEngine.open(directory, RESOURCES)) {
      engine.tryWrite(List.of(new Write(KEY, KEY)), List.of());
      engine.createCheckpoint().complete(KEY);
    }
  }

  @Test
  void keepsRetainedSnapshotsIfThereIsSpace() {
    new StartupSpace(directory, () -> Long.MAX_VALUE).reclaimOrFail(List.of(directory));
    assertDataAndCheckpointCount(1);
  }

  @Test
  void deletesRetainedSnapshotsThatFillTheDisk() {
    new StartupSpace(
            directory, () -> Files.exists(directory.resolve("checkpoints")) ? 0 : Long.MAX_VALUE)
        .reclaimOrFail(List.of(directory));
    assertDataAndCheckpointCount(0);
  }

  @Test
  void namesTheDiskThatStaysFull() {
    assertThatThrownBy(
            () -> new StartupSpace(directory, () -> 4096).reclaimOrFail(List.of(directory)))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining(directory + " is full: 4096 bytes are free");
    assertDataAndCheckpointCount(0);
  }

  private void assertDataAndCheckpointCount(int expectedCount) {
    try (Engine engine = RocksEngine.open(directory, RESOURCES)) {
      assertThat(engine.get(KEY)).isEqualTo(KEY);
      assertThat(engine.getStoredCheckpoints()).hasSize(expectedCount);
    }
  }
}
