package io.cellgate.router.cut;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.transport.protocol.ReplicaRequest.RetainHistory;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.IntSupplier;

/**
 * Limits the rate at which one event loop's slow statements retain their cuts. A retention costs
 * six requests per shard, so without a limit an overload that slows all statements feeds on itself.
 * The statements that wait share one lease on the replicas' history.
 */
public final class RetentionQueue {
  private static final long NANOS_PER_SHARD = SECONDS.toNanos(1) / 128;
  private static final long BURST_NANOS = 1024 * NANOS_PER_SHARD;

  /**
   * A cut of this age is retained whatever the rate: after 10 s, replicas no longer have the proofs
   * that it was fresh. The statements of an overload end or are refused sooner.
   */
  private static final long MAX_CUT_AGE_NANOS = SECONDS.toNanos(6);

  private final ClusterClient client;
  private final EventLoop loop;
  private final SequencedSet<Waiter> waiters = new LinkedHashSet<>();

  /** When the limit will have paid for all retentions so far. */
  private long paidNanoTime;

  private boolean isScheduled;

  private record Waiter(long position, IntSupplier shardCount, Runnable retention) {}

  public RetentionQueue(ClusterClient client) {
    this.client = client;
    this.loop = client.getLoop();
    this.paidNanoTime = loop.nanoTime();
  }

  /** Runs {@code retention} of the cut {@code position}, at once or in the order of arrival. */
  Cancellable submitRetention(long position, IntSupplier shardCount, Runnable retention) {
    Waiter waiter = new Waiter(position, shardCount, retention);
    waiters.add(waiter);
    if (!isScheduled) {
      serveWaiters();
    }
    return () -> waiters.remove(waiter);
  }

  private void serveWaiters() {
    long now = loop.nanoTime();
    while (!waiters.isEmpty() && paidNanoTime - now < BURST_NANOS) {
      Waiter waiter = waiters.removeFirst();
      paidNanoTime =
          now + Math.max(0, paidNanoTime - now) + waiter.shardCount.getAsInt() * NANOS_PER_SHARD;
      waiter.retention.run();
    }
    long oldestPosition = client.getMonitor().getClock().getPosition() - MAX_CUT_AGE_NANOS;
    for (Waiter waiter : List.copyOf(waiters)) {
      if (waiter.position <= oldestPosition && waiters.remove(waiter)) {
        waiter.retention.run();
      }
    }
    isScheduled = !waiters.isEmpty();
    if (isScheduled) {
      RetainHistory request =
          new RetainHistory(waiters.stream().mapToLong(Waiter::position).min().orElseThrow());
      for (int shard = 0; shard < client.getShardCount(); shard++) {
        client.getLinks(shard).sendToAll(request);
      }
      loop.schedule(RetainHistory.INTERVAL_NANOS, this::serveWaiters);
    }
  }
}
