package io.cellgate.workload.marketplace;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One client machine's part of a Zipf or uniform distribution over the keys 1 to {@code keyCount}.
 * The client owns the ranks congruent to {@code clientIndex} modulo {@code clientCount}, which map
 * to one contiguous key range. It alone writes those keys, so it can check every read of them.
 *
 * <p>Ranks come from the generator of Gray et al. (SIGMOD 1994), which is uniform at exponent 0.
 */
public final class KeyDistribution {
  private static final int EXACT_ZETA_TERM_COUNT = 1000;
  private static final int SHARE_SAMPLE_COUNT = 200_000;

  /** A prime above every key count. It permutes ranks, so that frequent keys are not adjacent. */
  private static final long RANK_MULTIPLIER = 2_654_435_761L;

  private final double exponent;
  private final int clientIndex;
  private final int clientCount;
  private final KeyRange ownedRange;
  private final int rankCount;
  private final double zetaOfTwo;
  private final double zetaOfRankCount;
  private final double eta;

  public KeyDistribution(int keyCount, int clientIndex, int clientCount, KeySkew skew) {
    this.exponent = skew.exponent;
    this.zetaOfTwo = computeZeta(2);
    this.clientIndex = clientIndex;
    this.clientCount = clientCount;
    long ownedCount = keyCount / clientCount;
    this.ownedRange = new KeyRange(clientIndex * ownedCount + 1, (clientIndex + 1) * ownedCount);
    this.rankCount = keyCount - keyCount % clientCount;
    this.zetaOfRankCount = computeZeta(rankCount);
    this.eta = (1 - Math.pow(2.0 / rankCount, 1 - exponent)) / (1 - zetaOfTwo / zetaOfRankCount);
  }

  public KeyRange getOwnedRange() {
    return ownedRange;
  }

  /** Draws one of the keys that this client owns. */
  public long drawKey(RandomGenerator random) {
    int rank = drawRank(random);
    while (rank % clientCount != clientIndex) {
      rank = drawRank(random);
    }
    return getKey(rank);
  }

  /** Draws from the whole distribution, whichever client owns the key. */
  public long drawAnyKey(RandomGenerator random) {
    return getKey(drawRank(random));
  }

  private long getKey(int rank) {
    long ownedCount = ownedRange.getSize();
    return rank % clientCount * ownedCount + 1 + rank / clientCount * RANK_MULTIPLIER % ownedCount;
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
    double fraction = Math.pow(eta * uniform - eta + 1, 1 / (1 - exponent));
    return Math.min((int) (rankCount * fraction), rankCount - 1);
  }

  /** Sums {@code i^-exponent} for i in 1 to {@code termCount}; the tail is a midpoint integral. */
  private double computeZeta(int termCount) {
    int exactCount = Math.min(termCount, EXACT_ZETA_TERM_COUNT);
    double exactSum =
        IntStream.rangeClosed(1, exactCount).mapToDouble(i -> Math.pow(i, -exponent)).sum();
    return exactSum
        + (Math.pow(termCount + 0.5, 1 - exponent) - Math.pow(exactCount + 0.5, 1 - exponent))
            / (1 - exponent);
  }
}
