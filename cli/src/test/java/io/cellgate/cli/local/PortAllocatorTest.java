package io.cellgate.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PortAllocatorTest {
  private static final int MORE_THAN_BLOCK_COUNT = 200;

  @Test
  void reusesReleasedBlocksButNoReservedBlock() {
    int reservedPort = PortAllocator.reserveBlocks().getMysqlPort(0);
    for (int count = 0; count < MORE_THAN_BLOCK_COUNT; count++) {
      int port = PortAllocator.reserveBlocks().getMysqlPort(0);
      assertThat(port).isNotEqualTo(reservedPort);
      PortAllocator.releaseBlocks(List.of(port));
    }
    PortAllocator.releaseBlocks(List.of(reservedPort));
  }
}
