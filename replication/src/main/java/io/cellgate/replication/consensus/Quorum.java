package io.cellgate.replication.consensus;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Collects one value per replica, such as an index or a time, and applies the quorum rule: a
 * majority of verified replicas, or all replicas if only a minority have empty disks.
 */
final class Quorum {
  static final long NONE = Long.MIN_VALUE;

  private final long[] values;
  private final RecoveryState[] recoveryStates;
  private final long[] firstValuesAfterRestart;

  Quorum(int replicaCount) {
    values = new long[replicaCount];
    recoveryStates = new RecoveryState[replicaCount];
    firstValuesAfterRestart = new long[replicaCount];
    Arrays.fill(values, NONE);
    Arrays.fill(firstValuesAfterRestart, NONE);
    Arrays.fill(recoveryStates, RecoveryState.EMPTY);
  }

  static int getMajority(int replicaCount) {
    return replicaCount / 2 + 1;
  }

  void set(int replica, RecoveryState recoveryState, long value) {
    recoveryStates[replica] = recoveryState;
    values[replica] = value;
  }

  /**
   * While it is unverified, {@code replica} counts only for {@code firstValue} and above. Otherwise
   * successive restores of old disks could add up to all replicas, for a deposed primary too.
   */
  void recordRestart(int replica, long firstValue) {
    firstValuesAfterRestart[replica] = firstValue;
  }

  boolean hasValue(int replica) {
    return values[replica] != NONE;
  }

  boolean includes(RecoveryState recoveryState) {
    return IntStream.range(0, values.length)
        .anyMatch(replica -> hasValue(replica) && recoveryStates[replica] == recoveryState);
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
   * Returns {@link #getValue} as it would be with a different value for a verified {@code replica}.
   */
  long getValueAssuming(int replica, long assumedValue) {
    long actualValue = values[replica];
    values[replica] = assumedValue;
    long result = getValue();
    values[replica] = actualValue;
    return result;
  }

  private boolean isReached(long value) {
    int reachedCount = 0;
    int verifiedCount = 0;
    int nonEmptyCount = 0;
    for (int replica = 0; replica < values.length; replica++) {
      if (values[replica] >= value) {
        RecoveryState recoveryState = recoveryStates[replica];
        reachedCount +=
            recoveryState.countsTowardMajority() || value >= firstValuesAfterRestart[replica]
                ? 1
                : 0;
        verifiedCount += recoveryState.countsTowardMajority() ? 1 : 0;
        nonEmptyCount += recoveryState == RecoveryState.EMPTY ? 0 : 1;
      }
    }
    int majority = getMajority(values.length);
    return verifiedCount >= majority
        || (reachedCount == values.length && nonEmptyCount >= majority);
  }
}
