package io.cellgate.router.cut;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.CutOwner;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.ReplicaCall;
import io.cellgate.router.cluster.ReplyCollector;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.SnapshotKind;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides on which shards a {@link CutSession} retains its cut, and reads from those. */
final class CutRetention {
  /**
   * A statement that is unfinished after this retains its shards, before their history moves on.
   */
  private static final long RETENTION_DELAY_NANOS = SECONDS.toNanos(1);

  /** An older cut is retained at once, since the delay could take it out of the history. */
  private static final long MAX_AGE_WITH_DELAY_NANOS = SECONDS.toNanos(5);

  private final ClusterClient client;
  private final RetentionQueue queue;
  private final CutOwner owner;
  private @Nullable SnapshotLease lease;
  private @Nullable Set<Integer> unfinishedShards;
  private Cancellable scanTimer = Cancellable.NONE;
  private Cancellable statementTimer = Cancellable.NONE;

  /** The shards that checked the cut's freshness for the current statement as they retained it. */
  private @Nullable BitSet checkedShards;

  CutRetention(ClusterClient client, RetentionQueue queue, CutOwner owner) {
    this.queue = queue;
    this.client = client;
    this.owner = owner;
  }

  /** Releases what is retained, and retains {@code target} on every shard. */
  void retainAllShards(ReplicaCall.Target target, Consumer<List<Reply>> onReplies) {
    release();
    SnapshotLease current = new SnapshotLease(client, SnapshotKind.TRANSACTION, owner);
    lease = current;
    ReplyCollector.collect(
        client.getShardCount(),
        (shard, onReply) -> current.retainMovableCut(shard, target, onReply),
        onReplies);
  }

  /** Retains the shards whose scans are still unfinished after a delay. */
  void trackScans(List<ShardRequest> requests, List<Page> pages, long position) {
    for (int index = 0; index < pages.size(); index++) {
      if (pages.get(index).continuation() != null) {
        if (unfinishedShards == null) {
          unfinishedShards = new TreeSet<>();
          scanTimer =
              client
                  .getLoop()
                  .schedule(
                      getRetentionDelayNanos(position),
                      () ->
                          scanTimer =
                              queue.submitRetention(
                                  position,
                                  requireNonNull(unfinishedShards)::size,
                                  () -> retainUnfinishedShards(position)));
        }
        unfinishedShards.add(requests.get(index).shard());
      } else if (unfinishedShards != null) {
        unfinishedShards.remove(requests.get(index).shard());
      }
    }
  }

  /** Retains all shards after a delay, for a statement that can look up rows on any of them. */
  void trackStatement(ReplicaCall.Target firstBatch) {
    statementTimer =
        client
            .getLoop()
            .schedule(
                getRetentionDelayNanos(firstBatch.position()),
                () ->
                    statementTimer =
                        queue.submitRetention(
                            firstBatch.position(),
                            client::getShardCount,
                            () -> retainForStatement(firstBatch)));
  }

  /** Releases what the statement retained. A later one starts from the history again. */
  void endStatement() {
    scanTimer.cancel();
    statementTimer.cancel();
    unfinishedShards = null;
    checkedShards = null;
    if (lease != null && lease.getKind() == SnapshotKind.SCAN) {
      releaseLease();
    }
  }

  boolean isCheckedForStatement(int shard) {
    return checkedShards != null && checkedShards.get(shard);
  }

  /** Returns false, having sent nothing, unless the shard of {@code request} is retained. */
  boolean tryRead(ShardRequest request, ReplicaCall.Listener listener) {
    if (lease == null || !lease.hasShard(request.shard())) {
      return false;
    }
    lease.read(request, listener);
    return true;
  }

  void release() {
    endStatement();
    releaseLease();
  }

  private void releaseLease() {
    if (lease != null) {
      lease.release();
      lease = null;
    }
  }

  private void retainUnfinishedShards(long position) {
    ReplicaCall.Target target =
        new ReplicaCall.Target(position, ReadOptions.UNCHECKED, client.getLoop().nanoTime());
    for (int shard : requireNonNull(unfinishedShards)) {
      if (!getLease().hasShard(shard)) {
        // If this fails, the scan goes on until the history ends, and is then refused.
        getLease().retainFixedCut(shard, target, () -> {});
      }
    }
    unfinishedShards = null;
  }

  private long getRetentionDelayNanos(long position) {
    long ageNanos = client.getMonitor().getClock().getPosition() - position;
    return ageNanos < MAX_AGE_WITH_DELAY_NANOS ? RETENTION_DELAY_NANOS : 0;
  }

  private void retainForStatement(ReplicaCall.Target firstBatch) {
    BitSet checked = new BitSet();
    checkedShards = checked;
    for (int shard = 0; shard < client.getShardCount(); shard++) {
      int retainedShard = shard;
      getLease().retainFixedCut(shard, firstBatch, () -> checked.set(retainedShard));
    }
  }

  private SnapshotLease getLease() {
    if (lease == null) {
      lease = new SnapshotLease(client, SnapshotKind.SCAN, owner);
    }
    return lease;
  }
}
