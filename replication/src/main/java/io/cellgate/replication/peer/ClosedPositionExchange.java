package io.cellgate.replication.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.replication.ClosedPosition;
import io.cellgate.replication.clock.ClockMonitor;
import io.cellgate.replication.consensus.Consensus;
import io.cellgate.replication.consensus.RaftMessage;
import io.cellgate.transport.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Closes the positions of all shards that a node leads with one message for each peer node. It
 * follows other messages under load, and a timer otherwise. A shard with few writes then stays as
 * recent as a busy one, with no message or poll of its own. See journal/closed-position-batches.md.
 */
public final class ClosedPositionExchange {
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

  /** Bounds the share of both nodes' time that batches take, however many shards there are. */
  private static final long INTERVAL_NANOS_PER_ITEM = MICROSECONDS.toNanos(100);

  /**
   * Routers hold replies for the lowest closed position of a site, primaries included. This is less
   * than a commit takes, so a primary is not further behind than its followers.
   */
  private static final long OWN_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** Only the timer sends batches from this long after the last write or waiting read. */
  private static final long ACTIVE_NANOS = MILLISECONDS.toNanos(1000);

  /** A replica, and whether it has no open clock alarm: a machine that may be reverted has one. */
  public record Member(Consensus consensus, BooleanSupplier isTrusted) {}

  private final EventLoop loop;
  private final PositionClock clock;
  private final ClockMonitor clockMonitor;
  private final NodeRoutes routes;
  private final long idleIntervalNanos;
  private final @Nullable Member[] membersByShard;
  private final Map<String, Recipient> recipientsByNode = new LinkedHashMap<>();
  private int memberCount;
  private boolean timerPending;
  private long activeUntil = Long.MIN_VALUE;
  private long nextOwnCloseTime = Long.MIN_VALUE;

  public ClosedPositionExchange(
      int shardCount,
      EventLoop loop,
      PositionClock clock,
      ClockMonitor clockMonitor,
      NodeRoutes routes,
      long idleIntervalNanos) {
    this.membersByShard = new Member[shardCount];
    this.loop = loop;
    this.clock = clock;
    this.clockMonitor = clockMonitor;
    this.routes = routes;
    this.idleIntervalNanos = idleIntervalNanos;
  }

  /** Makes {@code member} this node's replica of {@code shard}. Null removes it. */
  public void setReplica(int shard, @Nullable Member member) {
    memberCount += (member == null ? 0 : 1) - (membersByShard[shard] == null ? 0 : 1);
    membersByShard[shard] = member;
    scheduleTimer();
  }

  /** Returns whether the timer runs. A node's only replica closes its positions itself. */
  public boolean closesIdleShards() {
    return memberCount > 1;
  }

  /** All nodes follow the position clock, so that a node gets its peers' batches together. */
  private void scheduleTimer() {
    if (!timerPending && closesIdleShards()) {
      timerPending = true;
      loop.schedule(
          idleIntervalNanos - Math.floorMod(clock.getPosition(), idleIntervalNanos), this::onTimer);
    }
  }

  private void onTimer() {
    timerPending = false;
    scheduleTimer();
    long now = loop.nanoTime();
    long clockPosition = clock.getPosition();
    recipientsByNode.forEach((nodeId, recipient) -> {
      ClosedPositionBatch batch = recipient.createBatchIfDue(now, clockPosition);
      if (batch != null) {
        routes.sendTo(nodeId, batch);
      }
    });
    closeOwnPositions(now, clockPosition);
  }

  private void closeOwnPositions(long now, long clockPosition) {
    nextOwnCloseTime = now + OWN_INTERVAL_NANOS;
    clockMonitor.checkClocks();
    for (Member member : membersByShard) {
      if (member != null && member.isTrusted().getAsBoolean()) {
        member.consensus().closeOwnPosition(clockPosition);
      }
    }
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
    long now = loop.nanoTime();
    for (ClosedPositionBatch.Item item : batch.items()) {
      Member member = membersByShard[item.shard()];
      if (member != null) {
        member.consensus().onClosedPosition(item.term(), item.closed(), now);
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
      if (shards.size() == 1 || now > activeUntil) {
        return null;
      }
      if (now >= nextOwnCloseTime) {
        closeOwnPositions(now, clockPosition);
      }
      return createBatchIfDue(now, clockPosition);
    }

    private @Nullable ClosedPositionBatch createBatchIfDue(long now, long clockPosition) {
      if (now - nextBatchTime < 0) {
        return null;
      }
      // An alarm sends probes, which must not start another batch.
      nextBatchTime = now + MIN_INTERVAL_NANOS;
      clockMonitor.checkClocks();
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
