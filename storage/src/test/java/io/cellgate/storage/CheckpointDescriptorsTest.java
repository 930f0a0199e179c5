package io.cellgate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CheckpointDescriptorsTest {
  private static final long CACHE_BYTES = 8 << 20;
  private static final int DESCRIPTOR_LIMIT = 512;
  private static final byte[] KEY = "key".getBytes(UTF_8);

  @TempDir Path directory;

  @Test
  void checkpointsOfAllEnginesShareOneBudgetWithAReserve() {
    try (EngineResources resources = new EngineResources(CACHE_BYTES, 2, DESCRIPTOR_LIMIT);
        Engine first = RocksEngine.open(directory.resolve("first"), resources);
        Engine second = RocksEngine.open(directory.resolve("second"), resources)) {
      List<Checkpoint> optional = new ArrayList<>();
      while (first.hasSpareCheckpointDescriptors() && optional.size() < DESCRIPTOR_LIMIT / 10) {
        optional.add(first.createCheckpoint());
      }
      assertThat(optional).hasSizeBetween(1, 4);
      assertThat(second.hasSpareCheckpointDescriptors()).isFalse();
      assertThat(second.hasCheckpointDescriptors()).isTrue();

      List<Checkpoint> required = new ArrayList<>();
      assertThatThrownBy(
              () -> {
                while (required.size() < DESCRIPTOR_LIMIT / 10) {
                  required.add(second.createCheckpoint());
                }
              })
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("file descriptors");
      assertThat(required).hasSizeGreaterThan(optional.size());
      assertThat(second.hasCheckpointDescriptors()).isFalse();
      assertThat(second.tryWrite(List.of(new Write(KEY, KEY)), List.of())).isTrue();
      second.flush();

      optional.forEach(Checkpoint::close);
      required.forEach(Checkpoint::close);
      CompletableFuture.runAsync(() -> {}, resources.getDisposalExecutor()).join();
      assertThat(first.hasSpareCheckpointDescriptors()).isTrue();
    }
  }

  @Test
  void engineOpensOnlyTheStoredCheckpointsThatFit() {
    try (EngineResources resources = new EngineResources(CACHE_BYTES, 1, 8192);
        Engine engine = RocksEngine.open(directory, resources)) {
      for (int count = 0; count < 8; count++) {
        engine.createCheckpoint().complete(KEY);
      }
    }
    try (EngineResources resources = new EngineResources(CACHE_BYTES, 1, 128);
        Engine engine = RocksEngine.open(directory, resources)) {
      assertThat(engine.getStoredCheckpoints()).hasSize(3);
    }
  }
}
