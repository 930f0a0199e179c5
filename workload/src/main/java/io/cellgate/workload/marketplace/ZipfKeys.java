package io.cellgate.workload.marketplace;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One client machine's part of a Zipf distribution over the keys 1 to {@code keyCount}. The client
 * owns the ranks congruent to {@code clientIndex} modulo {@code clientCount}, which map to one
 * contiguous key range. It alone writes those keys, so it can check every read of them.
 *
 * <p>Ranks come from the generator of Gray et al. (SIGMOD 1994), with YCSB's exponent.
 */
public final class ZipfKeys {
  private static final double THETA = 0.99;
  private static final int EXACT_ZETA_TERM_COUNT = 1000;
  private static final int SHARE_SAMPLE_COUNT = 200_000;

  /** A prime above every key count. It permutes ranks, so that frequent keys are not adjacent. */
  private static final long RANK_MULTIPLIER = 2_654_435_761L;

  private final int clientIndex;
  private final int clientCount;
  private final KeyRange ownedRange;
  private final int rankCount;
  private final double zetaOfTwo = computeZeta(2);
  private final double zetaOfRankCount;
  private final double eta;

  public ZipfKeys(int keyCount, int clientIndex, int clientCount) {
    this.clientIndex = clientIndex;
    this.clientCount = clientCount;
    long ownedCount = keyCount / clientCount;
    this.ownedRange = new KeyRange(clientIndex * ownedCount + 1, (clientIndex + 1) * ownedCount);
    this.rankCount = keyCount - keyCount % clientCount;
    this.zetaOfRankCount = computeZeta(rankCount);
    this.eta = (1 - Math.pow(2.0 / rankCount, 1 - THETA)) / (1 - zetaOfTwo / zetaOfRankCount);
  }

  public KeyRange getOwnedRange() {
    return ownedRange;
  }

  public long drawKey(RandomGenerator random) {
    int rank = drawRank(random);
    while (rank % clientCount != clientIndex) {
      rank = drawRank(random);
    }
    return ownedRange.first() + rank / clientCount * RANK_MULTIPLIER % ownedRange.getSize();
  }

  /** Returns this client's share of all requests. The seed is fixed, so the shares sum to 1. */
  public double computeShare() {
    RandomGenerator random = new SplittableRandom(0);
    long ownedSampleCount =
        IntStream.generate(() -> drawRank(random))
            .limit(SHARE_SAMPLE_COUNT)
            .filter(rank -> rank % clientCount == clientIndex)
            .count();
    return (double) ownedSampleCount / SHARE_SAMPLE_COUNT;
  }

  private int drawRank(RandomGenerator random) {
    double uniform = random.nextDouble();
    if (uniform * zetaOfRankCount < zetaOfTwo) {
      return uniform * zetaOfRankCount < 1 ? 0 : 1;
    }
    double fraction = Math.pow(eta * uniform - eta + 1, 1 / (1 - THETA));
    return Math.min((int) (rankCount * fraction), rankCount - 1);
  }

  /** Sums {@code i^-THETA} for i in 1 to {@code termCount}; the tail is a midpoint integral. */
  private static double computeZeta(int termCount) {
    int exactCount = Math.min(termCount, EXACT_ZETA_TERM_COUNT);
    double exactSum =
        IntStream.rangeClosed(1, exactCount).mapToDouble(i -> Math.pow(i, -THETA)).sum();
    return exactSum
        + (Math.pow(termCount + 0.5, 1 - THETA) - Math.pow(exactCount + 0.5, 1 - THETA))
            / (1 - THETA);
  }
}
