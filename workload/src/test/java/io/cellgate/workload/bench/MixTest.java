package io.cellgate.workload.bench;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.cellgate.workload.report.RequestClass;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MixTest {
  private final RandomGenerator random = new SplittableRandom(1);
  private final int[] keyCounts =
      IntStream.generate(() -> Mix.drawTransactionKeyCount(random))
          .limit(100_001)
          .sorted()
          .toArray();

  @Test
  void transactionsHaveAMedianOfFourKeysAndATailPast200() {
    assertThat(keyCounts[50_000]).isEqualTo(4);
    assertThat(keyCounts[99_980]).isGreaterThan(200);
  }

  @Test
  void ratesAddUpToTheSpecifiedMix() {
    double selectsPerTransaction =
        IntStream.of(keyCounts).map(Mix::getTransactionSelectCount).average().orElseThrow();
    double pointRate = getRate(RequestClass.POINT_READ) + getRate(RequestClass.TOKEN_READ);
    double transactionRate = getRate(RequestClass.READ_TRANSACTION);
    double paymentRate = getRate(RequestClass.CROSS_SHARD_WRITE);

    assertClose(pointRate + transactionRate * selectsPerTransaction, 400_000);
    assertClose(pointRate / transactionRate, 9);
    assertClose(getRate(RequestClass.TOKEN_READ), 40_000);
    assertClose(getRate(RequestClass.SINGLE_SHARD_WRITE) + paymentRate, 25_000);
    assertClose(paymentRate * 7 / 8, 750);
  }

  @Test
  void arrivalsFollowTheRateHoweverLateTheyAreClaimed() {
    ArrivalSchedule schedule = new ArrivalSchedule(() -> 100_000, 0);
    long arrivalCount =
        LongStream.generate(() -> schedule.claimArrivalNanos(random))
            .takeWhile(nanos -> nanos < SECONDS.toNanos(10))
            .count();
    assertClose((double) arrivalCount, 1_000_000);
  }

  private static double getRate(RequestClass requestClass) {
    return Mix.getRate(requestClass, 400_000, 16, 8);
  }

  private static void assertClose(double actual, double expected) {
    assertThat(actual).isCloseTo(expected, withinPercentage(0.5));
  }
}
