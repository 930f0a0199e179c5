package io.cellgate.router.cluster;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.router.routing.HoldPolicy;
import io.cellgate.transport.protocol.ReplicaReport;
import java.util.concurrent.atomic.LongAdder;

/**
 * Holds one event loop's replies until every shard has closed their position. No token and no cut
 * is then ahead of a shard that fails, so writes wait for its election and reads do not. See
 * journal/reads-in-a-failover.md.
 */
public final class ReplyHold {
  private final EventLoop loop;
  private final ClusterMonitor monitor;
  private final HoldPolicy policy;
  private final ProgressWaiters waiters;
  private final LongAdder heldCount;

  ReplyHold(EventLoop loop, ClusterMonitor monitor, ProgressWaiters waiters) {
    this.loop = loop;
    this.monitor = monitor;
    this.policy = monitor.getHoldPolicy();
    this.waiters = waiters;
    this.heldCount = monitor.getCounters().getCounter("router_replies_held_total");
  }

  /**
   * Runs {@code acknowledgement} of a commit at {@code position}, at once or later. Whatever the
   * policy, it waits for a shard that is known to be in a failover.
   */
  public void acknowledgeCommit(long position, long startNanoTime, Runnable acknowledgement) {
    policy.recordCommit(
        loop.nanoTime() - startNanoTime, position - monitor.getLowestClosedPosition());
    holdReply(position, acknowledgement);
  }

  /** Returns whether a reply that shows {@code position}, and is no commit, must be held. */
  public boolean isHoldRequired(long position) {
    return position > monitor.getLowestClosedPosition()
        && policy.isHolding()
        && position > monitor.getRecentWrites().getHighestPosition();
  }

  public void holdReply(long position, Runnable reply) {
    long deadlineNanoTime = loop.nanoTime() + ReplicaReport.MAX_HOLD_NANOS;
    if (isReleased(position, deadlineNanoTime)) {
      reply.run();
    } else {
      heldCount.increment();
      waiters.runWhen(() -> isReleased(position, deadlineNanoTime), reply);
    }
  }

  private boolean isReleased(long position, long deadlineNanoTime) {
    return position <= monitor.getFailoverLimit()
        && (position <= monitor.getLowestClosedPosition()
            || !policy.isHolding()
            || loop.nanoTime() - deadlineNanoTime >= 0);
  }
}
