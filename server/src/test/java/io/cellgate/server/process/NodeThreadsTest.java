package io.cellgate.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeThreadsTest {
  @ParameterizedTest
  @CsvSource({
    "0, 213, 32, 4096, 8",
    "0, 213, 3, 4096, 3",
    "0, 213, 32, 1024, 2",
    "0, 213, 32, 256, 1",
    "0, 13, 32, 4096, 3",
    "0, 3, 32, 4096, 1",
    "0, 0, 32, 4096, 1",
    "1, 213, 32, 4096, 1",
    "16, 213, 2, 4096, 16",
    "16, 3, 32, 4096, 3",
    "16, 0, 32, 4096, 1"
  })
  void countFollowsTheSettingOrElseCoresReplicasAndHeap(
      int configuredCount, int replicaCount, int coreCount, long heapMebibytes, int expectedCount) {
    assertThat(
            NodeThreads.computeCount(configuredCount, replicaCount, coreCount, heapMebibytes << 20))
        .isEqualTo(expectedCount);
  }
}
