package io.cellgate.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.replication.ReplicationOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class NodeMemoryTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 213, 3413})
  void budgetsFitEveryHeapFrom64Mebibytes(int replicaCount) {
    for (long heapBytes = 64 << 20; heapBytes < 1L << 40; heapBytes += heapBytes / 97) {
      NodeMemory memory =
          NodeMemory.divideHeap(heapBytes, ReplicationOptions.createDefault(replicaCount));

      assertThat(memory.createTree().getAssignedBytes()).isBetween(heapBytes * 3 / 4, heapBytes);
    }
  }

  @ParameterizedTest
  @CsvSource({"2048, 1, 128", "4096, 213, 256"})
  void defaultHeapsHaveTheDocumentedLimits(
      long heapMebibytes, int replicaCount, long historyMebibytes) {
    ReplicationOptions replication = ReplicationOptions.createDefault(replicaCount);
    NodeMemory memory = NodeMemory.divideHeap(heapMebibytes << 20, replication);

    assertThat(memory.limits().historyBytes()).isEqualTo(historyMebibytes << 20);
    assertThat(memory.limits().maxTransactionBytes()).isEqualTo(64 << 20);
    assertThat(memory.replication()).isEqualTo(replication);
  }

  @Test
  void budgetsBeyondTheHeapAreRefusedWithTheirSizes() {
    NodeMemory memory =
        new NodeMemory(
            2L << 30,
            NodeLimits.createWithHistory(256 << 20),
            ReplicationOptions.createDefault(213),
            128 << 20);

    assertThatThrownBy(memory::createTree)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("'heap'", "it has 2147483648", "recent versions 512 MiB");
  }
}
