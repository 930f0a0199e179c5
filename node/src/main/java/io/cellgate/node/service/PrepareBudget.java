package io.cellgate.node.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.ThreadSafe;
import io.cellgate.transport.protocol.TransactionId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Admits the PREPAREs of a node's primaries. A follower cannot refuse a PREPARE and keeps it until
 * its RESOLVE, so each node may log only its part of what a follower can hold.
 */
@ThreadSafe
public final class PrepareBudget {
  /** A node hosts up to this many replicas for each of its primaries. */
  private static final int REPLICAS_PER_PRIMARY = 5;

  /** A PREPARE of at most this fraction of the limit is refused only at twice the limit. */
  private static final int SMALL_PREPARE_DIVISOR = 256;

  /** A PREPARE this old waits for a shard without a quorum, for as long as that takes. */
  private static final long OVERDUE_NANOS = SECONDS.toNanos(5);

  private final MemoryBudget preparedWrites;
  private final NavigableSet<Reservation> recentReservations =
      new TreeSet<>(
          Comparator.<Reservation>comparingLong(reservation -> reservation.position)
              .thenComparingLong(reservation -> reservation.sequence));
  private final Map<TransactionId, Long> bytesByTransaction = new HashMap<>();
  private long usedBytes;
  private long overdueBytes;
  private long lastSequence;

  /** {@code preparedWrites} is the budget that the node has for the PREPAREs of all replicas. */
  PrepareBudget(MemoryBudget preparedWrites) {
    this.preparedWrites = preparedWrites;
  }

  /** Returns why a PREPARE of {@code id} that takes {@code byteCount} does not fit, or null. */
  public synchronized @Nullable DatabaseException findRefusal(
      TransactionId id, long byteCount, long clockPosition) {
    long limitBytes =
        preparedWrites.getCapacityBytes()
            / Math.clamp(preparedWrites.getAccountCount(), 1, REPLICAS_PER_PRIMARY);
    if (bytesByTransaction.getOrDefault(id, 0L) + byteCount > limitBytes) {
      return ClusterError.TRANSACTION_TOO_LARGE.toException(
          "Rolled back: the cross-shard transaction's writes and locks on the primaries of one node exceed %d bytes; split it"
              .formatted(limitBytes));
    }
    boolean isSmall = byteCount <= limitBytes / SMALL_PREPARE_DIVISOR;
    while (!recentReservations.isEmpty()
        && clockPosition - recentReservations.getFirst().position >= OVERDUE_NANOS) {
      overdueBytes += recentReservations.removeFirst().byteCount;
    }
    // Overdue PREPAREs count only beyond one limit, so that they leave room for healthy shards.
    long countedBytes = usedBytes - Math.min(overdueBytes, limitBytes);
    return countedBytes + byteCount > limitBytes * (isSmall ? 2 : 1)
        ? ClusterError.OVERLOADED.toException(
            "Rolled back: the cross-shard commits in progress on one node exceed %d bytes"
                .formatted(limitBytes))
        : null;
  }

  /**
   * Counts the PREPARE of {@code id} at {@code position} until the result is cancelled, which must
   * happen once.
   */
  public synchronized Cancellable reserve(TransactionId id, long byteCount, long position) {
    Reservation reservation = new Reservation(id, byteCount, position);
    recentReservations.add(reservation);
    addBytes(id, byteCount);
    return reservation;
  }

  private synchronized void releaseReservation(Reservation reservation) {
    addBytes(reservation.id, -reservation.byteCount);
    if (!recentReservations.remove(reservation)) {
      overdueBytes -= reservation.byteCount;
    }
  }

  private void addBytes(TransactionId id, long byteCount) {
    usedBytes += byteCount;
    bytesByTransaction.merge(id, byteCount, Long::sum);
    bytesByTransaction.remove(id, 0L);
  }

  private final class Reservation implements Cancellable {
    final TransactionId id;
    final long byteCount;
    final long position;
    final long sequence = ++lastSequence;

    Reservation(TransactionId id, long byteCount, long position) {
      this.id = id;
      this.byteCount = byteCount;
      this.position = position;
    }

    @Override
    public void cancel() {
      releaseReservation(this);
    }
  }
}
