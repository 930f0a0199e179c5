package io.cellgate.replication.consensus;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Collects one value per copy, such as an index or a time, and applies the quorum rule: a majority
 * of verified copies, or all copies if only a minority have empty disks.
 */
final class Quorum {
  static final long NONE = Long.MIN_VALUE;

  private final long[] values;
  private final Standing[] standings;

  Quorum(int copyCount) {
    values = new long[copyCount];
    standings = new Standing[copyCount];
    Arrays.fill(values, NONE);
    Arrays.fill(standings, Standing.EMPTY);
  }

  static int getMajority(int copyCount) {
    return copyCount / 2 + 1;
  }

  void set(int copy, Standing standing, long value) {
    standings[copy] = standing;
    values[copy] = value;
  }

  boolean hasValue(int copy) {
    return values[copy] != NONE;
  }

  boolean includes(Standing standing) {
    return IntStream.range(0, values.length)
        .anyMatch(copy -> hasValue(copy) && standings[copy] == standing);
  }

  /** Returns the highest value that a quorum has reached, or {@link #NONE}. */
  long getValue() {
    long highest = NONE;
    for (long value : values) {
      if (value > highest && isReached(value)) {
        highest = value;
      }
    }
    return highest;
  }

  /**
   * Returns {@link #getValue} as it would be with a different value for a verified {@code copy}.
   */
  long getValueAssuming(int copy, long assumedValue) {
    long actualValue = values[copy];
    values[copy] = assumedValue;
    long result = getValue();
    values[copy] = actualValue;
    return result;
  }

  private boolean isReached(long value) {
    int reachedCount = 0;
    int verifiedCount = 0;
    int nonEmptyCount = 0;
    for (int copy = 0; copy < values.length; copy++) {
      if (values[copy] >= value) {
        Standing standing = standings[copy];
        reachedCount++;
        verifiedCount +=
            standing == Standing.VERIFIED || standing == Standing.LOSS_ACCEPTED ? 1 : 0;
        nonEmptyCount += standing == Standing.EMPTY ? 0 : 1;
      }
    }
    int majority = getMajority(values.length);
    return verifiedCount >= majority
        || (reachedCount == values.length && nonEmptyCount >= majority);
  }
}
