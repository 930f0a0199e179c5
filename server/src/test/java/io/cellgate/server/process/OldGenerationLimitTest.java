package io.cellgate.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OldGenerationLimitTest {
  private static final long LIVE_BYTES = 16 << 20;
  private static final long LIMIT_BYTES = LIVE_BYTES * 3 / 2 + (16 << 20);

  private final OldGenerationLimit limit = new OldGenerationLimit(2L << 30, /* isRouter= */ false);

  @Test
  void routerWithTheSameHeapHasTwiceTheSlack() {
    OldGenerationLimit routerLimit = new OldGenerationLimit(2L << 30, /* isRouter= */ true);
    for (long usedBytes = 0; usedBytes <= 32 << 20; usedBytes += 1 << 20) {
      assertThat(routerLimit.shouldCollect(usedBytes, 0)).isFalse();
    }
    assertThat(routerLimit.shouldCollect((32 << 20) + 1, 0)).isTrue();
  }

  @Test
  void slowGrowthIsCollectedAtTheLimit() {
    for (long usedBytes = 0; usedBytes <= LIMIT_BYTES; usedBytes += 1 << 20) {
      assertThat(limit.shouldCollect(usedBytes, LIVE_BYTES)).isFalse();
    }
    assertThat(limit.shouldCollect(LIMIT_BYTES + 1, LIVE_BYTES)).isTrue();
  }

  @Test
  void burstIsCollectedAfterItEnds() {
    for (int check = 0; check < 3; check++) {
      assertThat(limit.shouldCollect(2 * LIMIT_BYTES, LIVE_BYTES)).isFalse();
    }
    assertThat(limit.shouldCollect(2 * LIMIT_BYTES, LIVE_BYTES)).isTrue();
  }

  @Test
  void busyRouterIsCollectedOnceItIsIdle() {
    OldGenerationLimit routerLimit = new OldGenerationLimit(2L << 30, /* isRouter= */ true);
    long usedBytes = 64 << 20;
    long cpuNanos = 0;
    for (int check = 0; check < 10; check++) {
      cpuNanos += 1_000_000_000;
      routerLimit.recordCpuTime(cpuNanos);
      assertThat(routerLimit.shouldCollect(usedBytes, 0)).isFalse();
    }
    routerLimit.recordCpuTime(cpuNanos);
    assertThat(routerLimit.shouldCollect(usedBytes, 0)).isFalse();
    routerLimit.recordCpuTime(cpuNanos);
    assertThat(routerLimit.shouldCollect(usedBytes, 0)).isTrue();
  }

  @Test
  void burstIsCollectedAtThreeTimesTheLimit() {
    assertThat(limit.shouldCollect(3 * LIMIT_BYTES + 1, LIVE_BYTES)).isTrue();
  }
}
