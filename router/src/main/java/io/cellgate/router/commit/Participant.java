package io.cellgate.router.commit;

import io.cellgate.transport.protocol.Guard;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.List;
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

  /** The highest cut at which its reads and locks are known to hold. */
  long validPosition;

  /** The number of the last batch that sent it a request. */
  int lastBatch;

  boolean hasLocks;
  boolean hasWrites;

  /** Whether READ COMMITTED has locked ranges, which do not outlast the statement. */
  boolean hasStatementRanges;

  List<Guard> guards = List.of();

  /** A rollback to a savepoint that travels with the next request. */
  int firstDiscardedBatch = NO_BATCH;

  Participant(int shard) {
    this.shard = shard;
  }

  void update(Reply.Executed reply) {
    opened = true;
    validPosition = reply.validPosition();
    hasLocks = reply.hasLocks();
    hasWrites = reply.hasWrites();
    guards = reply.guards();
    firstDiscardedBatch = NO_BATCH;
  }

  void send(Request request) {
    if (link != null) {
      link.send(request);
    }
  }
}
