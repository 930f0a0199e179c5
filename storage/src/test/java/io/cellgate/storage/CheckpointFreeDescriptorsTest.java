package io.cellgate.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CheckpointFreeDescriptorsTest {
  @TempDir Path directory;

  @Test
  void checkpointsBeyondTheBudgetUseFreeDescriptorsAndLeaveAQuarter() {
    int descriptorLimit = 2 * countOpenDescriptors() + 400;
    // The allowance of this many engines leaves a budget of 0.
    int engineCount = descriptorLimit / 10;
    try (EngineResources resources = new EngineResources(8 << 20, engineCount, descriptorLimit);
        Engine engine = RocksEngine.open(directory, resources)) {
      assertThat(engine.hasSpareCheckpointDescriptors()).isFalse();
      for (int count = 0; count < 10; count++) {
        var _ = engine.createCheckpoint();
      }

      assertThatThrownBy(
              () -> {
                for (int count = 0; count < descriptorLimit; count++) {
                  var _ = engine.createCheckpoint();
                }
              })
          .isInstanceOf(CheckpointDescriptors.ExhaustedException.class);
      assertThat(countOpenDescriptors()).isLessThanOrEqualTo(descriptorLimit * 3 / 4);
    }
  }

  private static int countOpenDescriptors() {
    return requireNonNull(new File("/dev/fd").list()).length;
  }
}
