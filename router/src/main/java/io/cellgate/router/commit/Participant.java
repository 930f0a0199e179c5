package io.cellgate.router.commit;

import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import org.jspecify.annotations.Nullable;

/** What a router knows about its transaction on one shard. */
final class Participant {
  static final int NO_BATCH = Integer.MAX_VALUE;

  final int shard;

  /**
   * The link that carried the last request. Once {@link #opened}, the transaction is tied to it.
   */
  @Nullable NodeLink link;

  boolean opened;

  /** The snapshot at which its reads and locks were last confirmed. */
  long snapshot;

  boolean hasReads;
  boolean hasLocks;
  boolean hasWrites;

  /** A rollback to a savepoint that travels with the next request. */
  int firstDiscardedBatch = NO_BATCH;

  Participant(int shard) {
    this.shard = shard;
  }

  /** Locked rows hold at a later snapshot only if the locks survived, which a failover prevents. */
  boolean dependsOnSnapshot() {
    return hasReads || hasLocks;
  }

  void update(Reply.Executed reply) {
    opened = true;
    snapshot = reply.snapshot();
    hasReads = reply.hasReads();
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
