package io.cellgate.node.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.shard.Cluster;
import java.util.ArrayDeque;
import java.util.Deque;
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

  private static final class Proof {
    final long nanoTime;
    final long index;

    /** The floor before any commit raised it. No later PREPARE precedes {@code nanoTime}. */
    long initialFloor;

    long floor;

    Proof(long nanoTime, long index) {
      this.nanoTime = nanoTime;
      this.index = index;
    }
  }

  private final Deque<Proof> unapplied = new ArrayDeque<>();

  /** Both {@code nanoTime} and {@code floor} ascend. */
  private final Deque<Proof> applied = new ArrayDeque<>();

  /** Those before {@link #applied}, apart from it so that most reads do not step over them. */
  private final Deque<Proof> expired = new ArrayDeque<>();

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
    appendProof(unapplied, new Proof(nanoTime, index));
    while (nanoTime - unapplied.getFirst().nanoTime > Cluster.MAX_STALENESS_NANOS) {
      unapplied.removeFirst();
    }
  }

  /** Makes the proofs up to {@code appliedIndex} usable. */
  public void advanceTo(long appliedIndex) {
    while (!unapplied.isEmpty() && unapplied.getFirst().index <= appliedIndex) {
      Proof proof = unapplied.removeFirst();
      proof.initialFloor = highestWritePosition;
      proof.floor = highestWritePosition;
      appendProof(applied, proof);
      expireProofs(proof.nanoTime - Cluster.MAX_STALENESS_NANOS);
    }
  }

  private void expireProofs(long nanoTime) {
    while (applied.getFirst().nanoTime - nanoTime < 0) {
      expired.addLast(applied.removeFirst());
    }
    while (!expired.isEmpty() && nanoTime - expired.getFirst().nanoTime > MAX_STATEMENT_AGE_NANOS) {
      expired.removeFirst();
    }
  }

  /** Drops the floors, which a state transfer may have skipped a RESOLVE for. */
  void clearApplied() {
    applied.clear();
    expired.clear();
  }

  /** Records an applied commit or PREPARE entry. */
  void recordWrite(long position) {
    highestWritePosition = Math.max(highestWritePosition, position);
  }

  /** Raises every floor that covers the PREPARE: a cut must now cover its commit position. */
  void recordResolvedCommit(long preparePosition, long commitPosition) {
    recordWrite(commitPosition);
    raiseFloors(applied, preparePosition, commitPosition);
    raiseFloors(expired, preparePosition, commitPosition);
  }

  private static void raiseFloors(Deque<Proof> proofs, long preparePosition, long commitPosition) {
    for (Proof proof : proofs.reversed()) {
      // Comparing the raised floor would let overlapping transactions raise it without end.
      if (proof.initialFloor < preparePosition) {
        break;
      }
      proof.floor = Math.max(proof.floor, commitPosition);
    }
  }

  /**
   * Returns the lowest floor of a proof made at or after {@code nanoTime}, or {@link #NO_PROOF}.
   */
  public long findFloor(long nanoTime) {
    long proofTime = nanoTime + missedNanos.getAsLong();
    boolean isOld = !expired.isEmpty() && expired.getLast().nanoTime - proofTime >= 0;
    for (Proof proof : isOld ? expired : applied) {
      if (proof.nanoTime - proofTime >= 0) {
        return proof.floor;
      }
    }
    return NO_PROOF;
  }

  /** Returns the age of the newest usable proof, or {@link #NO_PROOF}. */
  public long getAgeNanos(long nowNanoTime) {
    return applied.isEmpty()
        ? NO_PROOF
        : nowNanoTime + missedNanos.getAsLong() - applied.getLast().nanoTime;
  }

  private static void appendProof(Deque<Proof> proofs, Proof proof) {
    Proof last = proofs.pollLast();
    if (last != null
        && (proofs.isEmpty() || last.nanoTime - proofs.getLast().nanoTime >= RESOLUTION_NANOS)) {
      proofs.addLast(last);
    }
    proofs.addLast(proof);
  }
}
