package io.cellgate.router.commit;

import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import org.jspecify.annotations.Nullable;

/** What a router knows about its transaction on one shard. */
final class Participant {
  static final int NO_BATCH = Integer.MAX_VALUE;

  final int shard;

  /** The highest that the router knew before its first request. */
  private final long recoveryEpoch;

  /**
   * The link that carried the last request. While it {@link #hasLocks}, it is tied to that link.
   */
  @Nullable NodeLink link;

  /** What a primary that has lost the transaction must assume, or null before the first reply. */
  private PrimaryRequest.@Nullable EarlierReads earlierReads;

  private int lastAnsweredBatch;

  /** The highest cut at which its reads and locks are known to hold. */
  long validPosition;

  /** The number of the last batch that sent it a request. */
  int lastBatch;

  boolean hasLocks;
  boolean hasWrites;

  /** Whether READ COMMITTED has locked ranges, which do not outlast the statement. */
  boolean hasStatementRanges;

  /** A rollback to a savepoint that travels with the next request. */
  int firstDiscardedBatch = NO_BATCH;

  Participant(int shard, long recoveryEpoch) {
    this.shard = shard;
    this.recoveryEpoch = recoveryEpoch;
  }

  boolean isOpened() {
    return earlierReads != null;
  }

  /**
   * Returns the reads that must still hold if the cut moves beyond {@code cut}, or null if there
   * are none.
   *
   * @param firstValidatedBatch the reads of earlier batches belong to other snapshots
   */
  PrimaryRequest.@Nullable EarlierReads getEarlierReads(long cut, int firstValidatedBatch) {
    return earlierReads == null || hasLocks || lastAnsweredBatch < firstValidatedBatch
        ? null
        : new PrimaryRequest.EarlierReads(
            earlierReads.firstBatch(), Math.min(cut, earlierReads.position()), recoveryEpoch);
  }

  void update(Reply.Executed reply, int firstValidatedBatch) {
    int firstBatch =
        earlierReads == null || lastAnsweredBatch < firstValidatedBatch
            ? lastBatch
            : earlierReads.firstBatch();
    earlierReads =
        new PrimaryRequest.EarlierReads(
            firstBatch, Math.max(reply.snapshot(), reply.validPosition()), recoveryEpoch);
    lastAnsweredBatch = lastBatch;
    validPosition = reply.validPosition();
    hasLocks = reply.hasLocks();
    hasWrites = reply.hasWrites();
    firstDiscardedBatch = NO_BATCH;
  }

  void send(Request request) {
    if (link != null) {
      link.send(request);
    }
  }
}
