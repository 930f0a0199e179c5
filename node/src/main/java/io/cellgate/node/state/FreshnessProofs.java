package io.cellgate.node.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.collection.LongRowDeque;
import io.cellgate.core.position.PositionClock;
import io.cellgate.core.shard.Cluster;
import java.util.function.LongSupplier;

/**
 * A replica's recent freshness proofs. Each says: every write acknowledged before {@code nanoTime}
 * is in any cut at or above {@code floor}, or is still in doubt here at or below that floor.
 */
public final class FreshnessProofs {
  public static final long NO_PROOF = -1;

  /** Proofs closer than this are merged, which bounds their number. */
  private static final long RESOLUTION_NANOS = MILLISECONDS.toNanos(10);

  /** How much longer than the staleness bound a proof is kept, for a statement's late reads. */
  private static final long MAX_STATEMENT_AGE_NANOS = SECONDS.toNanos(5);

  private static final int TIME = 0;

  /** Of an unapplied proof. */
  private static final int INDEX = 1;

  private static final int FLOOR = 1;

  /** The floor before any commit raised it. No later PREPARE precedes the proof's time. */
  private static final int INITIAL_FLOOR = 2;

  private final LongRowDeque unapplied = new LongRowDeque(2);

  /** Both the times and the floors ascend. */
  private final LongRowDeque applied = new LongRowDeque(3);

  /** Copied from the last row of {@link #applied}, since every read and report needs it. */
  private long latestTime;

  private boolean hasProof;

  /** Where the last search of {@link #applied} ended. Most reads need the same row. */
  private int searchRow;

  private long highestWritePosition;
  private LongSupplier missedNanos = () -> 0;

  /**
   * Ages all proofs by the time that {@code clock} finds the monotonic clock to have missed. {@link
   * #add} then takes a {@link PositionClock#getProofTime}; the queries take monotonic times.
   */
  public void trackMissedTime(PositionClock clock) {
    missedNanos = clock::getMissedNanos;
  }

  /** Records that the committed entry {@code index} was created after {@code nanoTime}. */
  public void add(long nanoTime, long index) {
    unapplied.set(appendProof(unapplied, nanoTime), INDEX, index);
    while (nanoTime - unapplied.get(0, TIME) > Cluster.MAX_STALENESS_NANOS) {
      unapplied.removeFirst();
    }
  }

  /** Makes the proofs up to {@code appliedIndex} usable. */
  public void advanceTo(long appliedIndex) {
    while (!unapplied.isEmpty() && unapplied.get(0, INDEX) <= appliedIndex) {
      latestTime = unapplied.get(0, TIME);
      hasProof = true;
      unapplied.removeFirst();
      int row = appendProof(applied, latestTime);
      applied.set(row, FLOOR, highestWritePosition);
      applied.set(row, INITIAL_FLOOR, highestWritePosition);
      while (latestTime - applied.get(0, TIME)
          > Cluster.MAX_STALENESS_NANOS + MAX_STATEMENT_AGE_NANOS) {
        applied.removeFirst();
        searchRow = Math.max(0, searchRow - 1);
      }
    }
  }

  /** Drops the floors, which a state transfer may have skipped a RESOLVE for. */
  void clearApplied() {
    applied.clear();
    hasProof = false;
    searchRow = 0;
  }

  /** Records an applied commit or PREPARE entry. */
  void recordWrite(long position) {
    highestWritePosition = Math.max(highestWritePosition, position);
  }

  /** Raises every floor that covers the PREPARE: a cut must now cover its commit position. */
  void recordResolvedCommit(long preparePosition, long commitPosition) {
    recordWrite(commitPosition);
    // Comparing the raised floor would let overlapping transactions raise it without end.
    for (int row = applied.getSize() - 1;
        row >= 0 && applied.get(row, INITIAL_FLOOR) >= preparePosition;
        row--) {
      applied.set(row, FLOOR, Math.max(applied.get(row, FLOOR), commitPosition));
    }
  }

  /**
   * Returns the lowest floor of a proof made at or after {@code nanoTime}, or {@link #NO_PROOF}.
   */
  public long findFloor(long nanoTime) {
    long proofTime = nanoTime + missedNanos.getAsLong();
    if (!hasProof || latestTime - proofTime < 0) {
      return NO_PROOF;
    }
    while (applied.get(searchRow, TIME) - proofTime < 0) {
      searchRow++;
    }
    while (searchRow > 0 && applied.get(searchRow - 1, TIME) - proofTime >= 0) {
      searchRow--;
    }
    return applied.get(searchRow, FLOOR);
  }

  /** Returns the age of the newest usable proof, or {@link #NO_PROOF}. */
  public long getAgeNanos(long nowNanoTime) {
    return hasProof ? nowNanoTime + missedNanos.getAsLong() - latestTime : NO_PROOF;
  }

  /**
   * Returns the row of a new proof, which replaces the last one if that is close to its own
   * predecessor.
   */
  private static int appendProof(LongRowDeque proofs, long nanoTime) {
    int row = proofs.getSize() - 1;
    if (row < 1 || proofs.get(row, TIME) - proofs.get(row - 1, TIME) >= RESOLUTION_NANOS) {
      row = proofs.addLast();
    }
    proofs.set(row, TIME, nanoTime);
    return row;
  }
}
