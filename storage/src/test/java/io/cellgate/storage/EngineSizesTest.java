package io.cellgate.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class EngineSizesTest {
  @ParameterizedTest
  @CsvSource({
    "20000, 0, 64",
    "20000, 1000, 64",
    "20000, 12000, 704",
    "65536, 12000, 192",
    "524288, 12000, 64",
    "1024, 12000, 1024"
  })
  void tablesGrowUntilAllCanStayOpen(
      long descriptorLimit, long dataMebibytes, long expectedMebibytes) {
    EngineSizes sizes = new EngineSizes(1 << 30, 213, 32, descriptorLimit);

    assertThat(sizes.computeTableBytes(dataMebibytes << 20)).isEqualTo(expectedMebibytes << 20);
  }

  @ParameterizedTest
  @CsvSource({"4, 256, 1", "256, 1, 64", "256, 32, 4", "32768, 1, 64", "32768, 256, 2"})
  void writeBuffersFollowTheCacheUpToWhatAFlushFills(
      long cacheMebibytes, int engineCount, long expectedMebibytes) {
    EngineSizes sizes = new EngineSizes(cacheMebibytes << 20, engineCount, 32, 20_000);

    assertThat(sizes.getWriteBufferBytes()).isEqualTo(expectedMebibytes << 20);
  }

  @ParameterizedTest
  @CsvSource({"2, 213, 4", "32, 213, 8", "256, 213, 16", "32, 1, 1"})
  void compactionThreadsFollowTheCores(int coreCount, int engineCount, int expectedCount) {
    EngineSizes sizes = new EngineSizes(1 << 30, engineCount, coreCount, 20_000);

    assertThat(sizes.getCompactionThreadCount()).isEqualTo(expectedCount);
  }
}
