package io.cellgate.replication.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.ClosedPosition;
import io.cellgate.replication.consensus.Consensus;
import io.cellgate.replication.consensus.RaftMessage;
import io.cellgate.transport.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets any message between two nodes close the positions of all shards that its sender leads. A
 * shard with few writes then stays as recent as a busy one, with no message, timer or poll of its
 * own. One per node. See journal/closed-position-batches.md.
 */
public final class ClosedPositionExchange {
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

  /** Bounds the share of both nodes' time that batches take, however many shards there are. */
  private static final long INTERVAL_NANOS_PER_ITEM = MICROSECONDS.toNanos(100);

  /** Batches stop this long after the last write or waiting read, since none can need them. */
  private static final long ACTIVE_NANOS = MILLISECONDS.toNanos(1000);

  /** A replica, and whether it may act at present: a machine that may be reverted must not. */
  public record Member(Consensus consensus, BooleanSupplier isTrusted) {}

  private final @Nullable Member[] membersByShard;
  private final Map<String, Recipient> recipientsByNode = new HashMap<>();
  private long activeUntil = Long.MIN_VALUE;

  public ClosedPositionExchange(int shardCount) {
    membersByShard = new Member[shardCount];
  }

  /** Makes {@code member} this node's replica of {@code shard}. Null removes it. */
  public void setReplica(int shard, @Nullable Member member) {
    membersByShard[shard] = member;
  }

  Recipient getRecipient(String nodeId, long now) {
    return recipientsByNode.computeIfAbsent(nodeId, _ -> new Recipient(now));
  }

  /** Examines a message that this node sends or receives. Idle routers ask only for entries. */
  void recordMessage(Message message, long now) {
    if ((message instanceof RaftMessage.ProgressRequest request && !request.needsEntry())
        || (message instanceof RaftMessage.Append append && append.endsWithWrite())) {
      activeUntil = now + ACTIVE_NANOS;
    }
  }

  ClosedPositionBatch readBatch(ByteReader reader) {
    return ClosedPositionBatch.readFrom(reader, membersByShard.length);
  }

  void receiveBatch(ClosedPositionBatch batch) {
    for (ClosedPositionBatch.Item item : batch.items()) {
      Member member = membersByShard[item.shard()];
      if (member != null) {
        member.consensus().onClosedPosition(item.term(), item.closed());
      }
    }
  }

  /** Another node. */
  final class Recipient {
    /** Those that both nodes host. */
    private final List<Integer> shards = new ArrayList<>();

    private long nextBatchTime;

    private Recipient(long now) {
      this.nextBatchTime = now;
    }

    /** Includes {@code shard} in the batches, until the result is cancelled. */
    Cancellable addShard(Integer shard) {
      shards.add(shard);
      return () -> shards.remove(/* element */ shard);
    }

    /** Returns the batch that is due, if any. One shard alone is closed by its own messages. */
    @Nullable ClosedPositionBatch pollBatch(long now, long clockPosition) {
      if (shards.size() == 1 || now > activeUntil || now - nextBatchTime < 0) {
        return null;
      }
      List<ClosedPositionBatch.Item> items = new ArrayList<>();
      for (int shard : shards) {
        Member member = membersByShard[shard];
        if (member != null) {
          ClosedPosition closed = member.consensus().createClosedPosition(clockPosition);
          if (closed != null && member.isTrusted().getAsBoolean()) {
            items.add(new ClosedPositionBatch.Item(shard, member.consensus().getTerm(), closed));
          }
        }
      }
      nextBatchTime = now + Math.max(MIN_INTERVAL_NANOS, items.size() * INTERVAL_NANOS_PER_ITEM);
      return items.isEmpty() ? null : new ClosedPositionBatch(items);
    }
  }
}
