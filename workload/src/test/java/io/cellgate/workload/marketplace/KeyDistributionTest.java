package io.cellgate.workload.marketplace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyDistributionTest {
  private static final int KEY_COUNT = 100_000;
  private static final int DRAW_COUNT = 400_000;

  @Test
  void uniformKeysOfAnyOwnerAreEquallyFrequent() {
    RandomGenerator random = new SplittableRandom(1);
    KeyDistribution keys = new KeyDistribution(100, 1, 4, KeySkew.UNIFORM);
    int[] drawCounts = new int[100];
    LongStream.generate(() -> keys.drawAnyKey(random))
        .limit(DRAW_COUNT)
        .forEach(key -> drawCounts[(int) key - 1]++);
    assertThat(IntStream.of(drawCounts).boxed())
        .allSatisfy(count -> assertThat(count).isCloseTo(DRAW_COUNT / 100, withinPercentage(10)));
  }

  @Test
  void clientsTogetherDrawOneZipfDistributionFromDisjointRanges() {
    RandomGenerator random = new SplittableRandom(1);
    int[] drawCounts = new int[KEY_COUNT + 1];
    long nextKey = 1;
    for (int clientIndex = 0; clientIndex < 4; clientIndex++) {
      KeyDistribution keys = new KeyDistribution(KEY_COUNT, clientIndex, 4, KeySkew.ZIPF);
      KeyRange range = keys.getOwnedRange();
      assertThat(range.first()).isEqualTo(nextKey);
      nextKey = range.last() + 1;
      LongStream.generate(() -> keys.drawKey(random))
          .limit(Math.round(DRAW_COUNT * keys.computeShare()))
          .filter(key -> key >= range.first() && key <= range.last())
          .forEach(key -> drawCounts[(int) key]++);
    }

    assertThat(IntStream.of(drawCounts).sum()).isEqualTo(DRAW_COUNT);
    Arrays.sort(drawCounts);
    double zeta = IntStream.rangeClosed(1, KEY_COUNT).mapToDouble(i -> Math.pow(i, -0.99)).sum();
    for (int rank : new int[] {1, 2, 20}) {
      assertThat((double) drawCounts[KEY_COUNT + 1 - rank])
          .isCloseTo(DRAW_COUNT * Math.pow(rank, -0.99) / zeta, withinPercentage(10));
    }
  }
}
