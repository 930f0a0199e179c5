package io.cellgate.workload.bench;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ArrivalScheduleTest {
  @Test
  void raisesRateLinearlyAndThenKeepsIt() {
    assertThat(countArrivals(-3)).isCloseTo(32_500, withinPercentage(2));
    assertThat(countArrivals(-2)).isCloseTo(77_500, withinPercentage(2));
    assertThat(countArrivals(-1)).isCloseTo(100_000, withinPercentage(2));
    assertThat(countArrivals(0)).isCloseTo(100_000, withinPercentage(2));
  }

  private static long countArrivals(int second) {
    ArrivalSchedule schedule =
        new ArrivalSchedule(() -> 100_000, SECONDS.toNanos(-3), SECONDS.toNanos(2));
    RandomGenerator random = new SplittableRandom(0);
    return LongStream.generate(() -> schedule.claimArrivalNanos(random))
        .takeWhile(nanos -> nanos < SECONDS.toNanos(second + 1L))
        .filter(nanos -> nanos >= SECONDS.toNanos(second))
        .count();
  }
}
