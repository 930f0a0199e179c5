package io.cellgate.binlog.event;

import java.util.Arrays;

/**
 * Finds for each transaction of a file the last earlier one that wrote one of its keys, so that a
 * replica can apply the others in parallel. Keys that share a slot only add a dependency.
 */
final class CommitDependencies {
  private static final int SLOT_BITS = 16;

  private final int[] lastWriters = new int[1 << SLOT_BITS];

  /** The last transaction on which every later one depends. */
  private int barrier;

  private int sequence;
  private int dependency;

  void startFile() {
    Arrays.fill(lastWriters, 0);
    barrier = 0;
    sequence = 0;
  }

  /** Returns the number of the new transaction in its file. */
  int startTransaction() {
    dependency = barrier;
    return ++sequence;
  }

  void addKeyHash(int hash) {
    int slot = (hash * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
    if (lastWriters[slot] != sequence) {
      dependency = Math.max(dependency, lastWriters[slot]);
      lastWriters[slot] = sequence;
    }
  }

  /** Makes the transaction run alone. */
  void addBarrier() {
    dependency = sequence - 1;
    barrier = sequence;
  }

  int getDependency() {
    return dependency;
  }
}
