package io.cellgate.node.primary;

import io.cellgate.core.error.ClusterError;
import io.cellgate.node.service.NodeContext;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request.DeadlockProbe;
import io.cellgate.transport.protocol.TransactionId;

/**
 * Edge-chasing deadlock detection. A probe starts when a wait-for edge appears, follows this
 * shard's edges without a message, and reaches other shards through each blocker's router. The
 * youngest transaction of a cycle is rolled back. See journal/deadlock-detection.md.
 */
record DeadlockDetector(NodeContext context, PrimaryTerm term) {
  private static final int MAX_HOPS = 64;

  /** Searches for a cycle through {@code waiter}, which waits for a lock here. */
  void startProbe(OpenTransaction waiter) {
    followEdges(waiter, createProbe(waiter.owner.id));
  }

  /** Searches for a cycle through {@code holder}, which got a lock and may wait on other shards. */
  void startRemoteProbe(OpenTransaction holder) {
    sendToRouter(holder, createProbe(holder.owner.id));
  }

  /** Passes {@code probe} to the transactions that {@code waiter} waits for here, if any. */
  void followEdges(OpenTransaction waiter, DeadlockProbe probe) {
    BatchRun batch = waiter.running;
    if (batch == null || probe.hopCount() >= MAX_HOPS) {
      return;
    }
    for (LockOwner owner : batch.findBlockersOnce(probe.id())) {
      OpenTransaction blocker = term.findTransaction(owner);
      // An earlier iteration can have rolled either of them back.
      if (blocker != null && batch.isWaitingForLock()) {
        followEdge(waiter, blocker, probe.forwardTo(owner.id));
      }
    }
  }

  private void followEdge(OpenTransaction waiter, OpenTransaction blocker, DeadlockProbe probe) {
    if (!probe.hasFoundCycle()) {
      followEdges(blocker, probe);
      if (!blocker.owner.isReleased && blocker.forwardedProbes.addProbe(probe.id())) {
        sendToRouter(blocker, probe);
      }
    } else if (probe.youngest().equals(waiter.owner.id)) {
      abortVictim(waiter);
    } else if (!probe.youngest().equals(blocker.owner.id)) {
      // This node cannot address the victim, so the cycle is followed again on its behalf.
      followEdge(waiter, blocker, createProbe(probe.youngest()).forwardTo(blocker.owner.id));
    } else if (blocker.running != null) {
      abortVictim(blocker);
    } else {
      sendToRouter(blocker, probe);
    }
  }

  private void abortVictim(OpenTransaction victim) {
    term.abort(victim, new Reply.Failed(ClusterError.CONFLICT, DeadlockProbe.ERROR_MESSAGE));
  }

  private DeadlockProbe createProbe(TransactionId initiator) {
    return new DeadlockProbe(
        context.loop().getRandom().nextLong(), initiator, initiator, initiator, 0);
  }

  private void sendToRouter(OpenTransaction transaction, DeadlockProbe probe) {
    NodeLink.writeFrame(transaction.connection, NodeLink.ONE_WAY, context.clock(), probe);
  }
}
