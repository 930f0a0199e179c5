package io.cellgate.replication.consensus;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Collects one value per replica, such as an index or a time, and applies the quorum rule: a
 * majority of verified replicas, or all replicas if only a minority have empty disks. The rule
 * applies to each half of a joint configuration, and a replica that is no voter does not count.
 */
final class Quorum {
  static final long NONE = Long.MIN_VALUE;

  private Membership membership;
  private long[] values = {};
  private RecoveryState[] recoveryStates = {};
  private long[] firstValuesAfterRestart = {};

  Quorum(Membership membership) {
    this.membership = membership;
    setMembership(membership);
  }

  /** Applies the rule to other voters from now on, and keeps the values. */
  void setMembership(Membership newMembership) {
    membership = newMembership;
    Arrays.stream(membership.members).forEach(this::ensureCapacity);
  }

  private void ensureCapacity(int replica) {
    int oldLength = values.length;
    if (replica >= oldLength) {
      values = Arrays.copyOf(values, replica + 1);
      recoveryStates = Arrays.copyOf(recoveryStates, replica + 1);
      firstValuesAfterRestart = Arrays.copyOf(firstValuesAfterRestart, replica + 1);
      Arrays.fill(values, oldLength, replica + 1, NONE);
      Arrays.fill(recoveryStates, oldLength, replica + 1, RecoveryState.EMPTY);
      Arrays.fill(firstValuesAfterRestart, oldLength, replica + 1, NONE);
    }
  }

  static int getMajority(int replicaCount) {
    return replicaCount / 2 + 1;
  }

  void set(int replica, RecoveryState recoveryState, long value) {
    ensureCapacity(replica);
    // Storing a reference costs a write barrier, even if it is unchanged.
    if (recoveryStates[replica] != recoveryState) {
      recoveryStates[replica] = recoveryState;
    }
    values[replica] = value;
  }

  /**
   * While it is unverified, {@code replica} counts only for {@code firstValue} and above. Otherwise
   * successive restores of old disks could add up to all replicas, for a deposed primary too.
   */
  void recordRestart(int replica, long firstValue) {
    ensureCapacity(replica);
    firstValuesAfterRestart[replica] = firstValue;
  }

  boolean hasValue(int replica) {
    return replica < values.length && values[replica] != NONE;
  }

  boolean includes(RecoveryState recoveryState) {
    return IntStream.range(0, values.length)
        .anyMatch(replica -> hasValue(replica) && recoveryStates[replica] == recoveryState);
  }

  /** Returns the highest value that a quorum has reached, or {@link #NONE}. */
  long getValue() {
    long lowest = Long.MAX_VALUE;
    for (int[] half : membership.halves) {
      lowest = Math.min(lowest, getValue(half));
    }
    return lowest;
  }

  private long getValue(int[] voters) {
    long highest = NONE;
    for (int replica : voters) {
      long value = values[replica];
      if (value > highest && isReached(voters, value)) {
        highest = value;
      }
    }
    return highest;
  }

  /**
   * Returns {@link #getValue} as it would be with a different value for a verified {@code replica}.
   */
  long getValueAssuming(int replica, long assumedValue) {
    ensureCapacity(replica);
    long actualValue = values[replica];
    values[replica] = assumedValue;
    long result = getValue();
    values[replica] = actualValue;
    return result;
  }

  private boolean isReached(int[] voters, long value) {
    int reachedCount = 0;
    int verifiedCount = 0;
    int nonEmptyCount = 0;
    for (int replica : voters) {
      if (values[replica] >= value) {
        RecoveryState recoveryState = recoveryStates[replica];
        reachedCount +=
            recoveryState.countsTowardMajority() || value >= firstValuesAfterRestart[replica]
                ? 1
                : 0;
        verifiedCount += recoveryState.countsTowardMajority() ? 1 : 0;
        nonEmptyCount += recoveryState.countsAsEmpty() ? 0 : 1;
      }
    }
    int majority = getMajority(voters.length);
    return verifiedCount >= majority
        || (reachedCount == voters.length && nonEmptyCount >= majority);
  }
}
