package io.cellgate.router.commit;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.transport.protocol.LockWaitGroup;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.TransactionId;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Ends the deadlocks of one event loop's transactions. It forwards probes at a limited rate, and
 * finds the cycles that they miss in a {@link WaitForGraph}. See journal/deadlock-detection.md.
 */
final class DeadlockMonitor {
  /** The pause between rounds, and the age at which a batch is suspected of waiting for a lock. */
  private static final long ROUND_INTERVAL_NANOS = MILLISECONDS.toNanos(400);

  /** Lengthens the pause, so that a loop collects at most 50,000 holders and waiters a second. */
  private static final long INTERVAL_NANOS_PER_ENTRY = MICROSECONDS.toNanos(20);

  /** A round ends without the primaries that have not answered by then. */
  private static final long ROUND_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private static final int PROBES_PER_SECOND = 2000;
  private static final int PROBE_BURST_COUNT = 500;

  private final ClusterClient client;
  private final EventLoop loop;
  private final Map<TransactionId, PrimaryTransaction> transactions;

  /** The links with an unanswered request, which get no further one. */
  private final Set<NodeLink> awaitedLinks = new HashSet<>();

  private final RequestPacer probes;
  private boolean isScheduled;

  DeadlockMonitor(ClusterClient client, Map<TransactionId, PrimaryTransaction> transactions) {
    this.client = client;
    this.loop = client.getLoop();
    this.transactions = transactions;
    this.probes = new RequestPacer(loop, PROBES_PER_SECOND, PROBE_BURST_COUNT);
  }

  /** Passes {@code probe} on to where its holder may be waiting, or ends a deadlock. */
  void onProbe(PrimaryRequest.DeadlockProbe probe) {
    PrimaryTransaction holder = transactions.get(probe.holder());
    Batch batch = holder == null ? null : holder.getRunningBatch();
    if (holder == null || batch == null) {
      return;
    }
    if (probe.hasFoundCycle()) {
      holder.abortAsDeadlockVictim();
    } else if (probes.getDelayNanos() == 0) {
      probes.recordRequests(batch.sendToWaitingShards(probe));
    }
  }

  /** Keeps checking for long waits while the loop has open transactions. */
  void ensureScheduled() {
    scheduleCheck(0);
  }

  private void scheduleCheck(long entryCount) {
    if (!isScheduled && !transactions.isEmpty()) {
      isScheduled = true;
      loop.schedule(ROUND_INTERVAL_NANOS + entryCount * INTERVAL_NANOS_PER_ENTRY, this::checkWaits);
    }
  }

  private void checkWaits() {
    long maxStartNanoTime = loop.nanoTime() - ROUND_INTERVAL_NANOS;
    if (transactions.values().stream()
        .anyMatch(transaction -> hasWaitedSince(transaction, maxStartNanoTime))) {
      new Round().start();
    } else {
      isScheduled = false;
      scheduleCheck(0);
    }
  }

  private static boolean hasWaitedSince(PrimaryTransaction transaction, long nanoTime) {
    Batch batch = transaction.getRunningBatch();
    return batch != null && batch.isWaitingSince(nanoTime);
  }

  /**
   * Collects the waits that began before the round. The shards answer at different times, but no
   * wait of a cycle among those can end before the next one, except by a rollback or a timeout.
   */
  private final class Round {
    private final long startNanoTime = loop.nanoTime();
    private final WaitForGraph graph = new WaitForGraph();
    private final Cancellable timer = loop.schedule(ROUND_TIMEOUT_NANOS, this::finish);
    private int missingCount;
    private long entryCount;
    private boolean isFinished;

    void start() {
      for (int shard = 0; shard < client.getShardCount(); shard++) {
        NodeLink primary = client.getLinks(shard).findCallablePrimary();
        if (primary != null && primary.isWritable() && awaitedLinks.add(primary)) {
          missingCount++;
          primary.call(new PrimaryRequest.GetLockWaits(), reply -> addReply(primary, reply));
        }
      }
      if (missingCount == 0) {
        finish();
      }
    }

    private void addReply(NodeLink primary, Reply reply) {
      awaitedLinks.remove(primary);
      if (isFinished) {
        return;
      }
      if (reply instanceof Reply.LockWaits waits) {
        long elapsedNanos = loop.nanoTime() - startNanoTime;
        for (LockWaitGroup group : waits.groups()) {
          graph.addGroup(group, elapsedNanos);
          entryCount += group.getEntryCount();
        }
      }
      if (--missingCount == 0) {
        finish();
      }
    }

    private void finish() {
      isFinished = true;
      timer.cancel();
      isScheduled = false;
      scheduleCheck(entryCount);
      for (TransactionId id : graph.findVictims()) {
        PrimaryTransaction victim = transactions.get(id);
        if (victim != null && hasWaitedSince(victim, startNanoTime)) {
          victim.abortAsDeadlockVictim();
        }
      }
    }
  }
}
