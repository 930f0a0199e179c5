package io.cellgate.node.primary;

import io.cellgate.core.error.ClusterError;
import io.cellgate.node.service.NodeContext;
import io.cellgate.replication.consensus.RateLimiter;
import io.cellgate.transport.Connection;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest.DeadlockProbe;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Edge-chasing deadlock detection. A probe follows this shard's wait-for edges without a message,
 * and reaches other shards through each blocker's router. The youngest transaction of a cycle is
 * rolled back, whichever member's probe finds it.
 *
 * <p>After its first hops, a probe stops at a transaction whose pseudorandom priority is above its
 * initiator's (Chang and Roberts). A chain of n waiters thus costs n log n steps instead of n², and
 * the member with the highest priority still finds a cycle of any length with its next probe.
 *
 * <p>Probes only make the usual deadlock end at once. A node follows edges at a limited rate, and
 * few of those to a lock with many holders. Routers find the other cycles from {@link #listWaits}.
 *
 * <p>A probe also shows that the transactions on its path block others, which gives them priority.
 */
final class DeadlockDetector {
  /** Cycles that are no longer than this are found by any member's probe, and so at once. */
  private static final int INITIAL_HOPS = 8;

  private static final int MAX_NARROW_STEP_EDGES = 16;

  /** Twice the open transactions of a primary, so only repeated holders can exceed it. */
  private static final int MAX_LISTED_ENTRIES = 65_536;

  private static final int MAX_LISTED_BYTES = 24 * MAX_LISTED_ENTRIES;

  private record Step(OpenTransaction waiter, DeadlockProbe probe) {}

  private final NodeContext context;
  private final PrimaryTerm term;
  private final RateLimiter edgeRate;
  private final ProbeVisits visits;
  private byte[] lastListedKey = {};

  DeadlockDetector(NodeContext context, PrimaryTerm term) {
    this.context = context;
    this.term = term;
    this.edgeRate = context.loop().getBudgets().probeEdgeRate();
    this.visits = new ProbeVisits(context.loop(), context.probeVisitMemory());
  }

  /** Searches for a cycle through {@code waiter}, which waits for a lock here. */
  void startProbe(OpenTransaction waiter) {
    followEdges(waiter, createProbe(waiter.owner.id, INITIAL_HOPS));
  }

  /** Answers {@link io.cellgate.transport.protocol.PrimaryRequest.GetLockWaits}. */
  Reply listWaits(Connection connection) {
    if (!connection.isWritable() || !connection.canQueue(MAX_LISTED_BYTES)) {
      return new Reply.Unavailable(false);
    }
    LockTable.WaitListing listing =
        term.getLocks().listWaits(lastListedKey, MAX_LISTED_ENTRIES, this::getWaitNanos);
    lastListedKey = listing.lastKey();
    return new Reply.LockWaits(listing.groups());
  }

  private long getWaitNanos(LockOwner waiter) {
    OpenTransaction transaction = term.findTransaction(waiter);
    return transaction == null || transaction.running == null
        ? 0
        : transaction.running.getLockWaitNanos();
  }

  /** Searches for a cycle through {@code holder}, which got a lock and may wait on other shards. */
  void startRemoteProbe(OpenTransaction holder) {
    sendToRouter(holder, createProbe(holder.owner.id, INITIAL_HOPS));
  }

  /** Passes {@code probe} to all that {@code transaction} waits for here, directly or not. */
  void followEdges(OpenTransaction transaction, DeadlockProbe probe) {
    if (!hasCapacity()) {
      return;
    }
    Deque<Step> steps = new ArrayDeque<>();
    addStep(steps, transaction, probe);
    while (!steps.isEmpty() && hasCapacity()) {
      Step step = steps.remove();
      for (LockOwner owner : selectBlockers(step, transaction.owner)) {
        OpenTransaction blocker = term.findTransaction(owner);
        if (blocker != null && !followEdge(steps, step, blocker)) {
          // The remaining steps may have passed through the victim.
          return;
        }
      }
    }
  }

  private boolean hasCapacity() {
    return edgeRate.hasCapacity(context.loop().nanoTime());
  }

  /**
   * A step to many holders goes only to {@code first}, where the probe entered this shard, or to a
   * few that wait here too.
   */
  private List<LockOwner> selectBlockers(Step step, LockOwner first) {
    OpenTransaction waiter = step.waiter();
    LockRequest lock = findAwaitedLock(waiter);
    if (lock == null) {
      return List.of();
    }
    LockTable locks = term.getLocks();
    List<LockOwner> owners = locks.findAwaitedOwners(lock, waiter.owner, MAX_NARROW_STEP_EDGES + 1);
    edgeRate.consume(owners.size());
    if (owners.size() <= MAX_NARROW_STEP_EDGES) {
      return owners;
    }
    return first.id.equals(step.probe().initiator())
            && !first.equals(waiter.owner)
            && locks.isConflictingHolder(lock, first)
        ? List.of(first)
        : owners.stream().filter(this::hasRunningBatch).toList();
  }

  private static @Nullable LockRequest findAwaitedLock(OpenTransaction transaction) {
    return transaction.running == null ? null : transaction.running.getAwaitedLock();
  }

  private boolean hasRunningBatch(LockOwner owner) {
    OpenTransaction transaction = term.findTransaction(owner);
    return transaction != null && transaction.running != null;
  }

  /** Returns false if the edge closes a cycle, and a victim is rolled back. */
  private boolean followEdge(Deque<Step> steps, Step step, OpenTransaction blocker) {
    DeadlockProbe probe = step.probe().forwardTo(blocker.owner.id);
    if (probe.hasFoundCycle()) {
      boolean isBlockerYoungest = probe.youngest().equals(blocker.owner.id);
      if (isBlockerYoungest || probe.youngest().equals(step.waiter().owner.id)) {
        abortVictim(isBlockerYoungest ? blocker : step.waiter(), probe);
        return false;
      }
      // This node cannot address the victim, so the cycle is followed again on its behalf.
      probe = createExhaustiveProbe(probe.youngest()).forwardTo(blocker.owner.id);
    } else if (probe.remainingHops() == 0
        && computePriority(blocker.owner.id) > computePriority(probe.initiator())) {
      return true;
    }
    if (addStep(steps, blocker, probe)) {
      sendToRouter(blocker, probe);
    }
    return true;
  }

  /** Equal on all nodes, and independent of age, because chains often form in order of age. */
  private static long computePriority(TransactionId id) {
    return new SplittableRandom(id.position() ^ id.nonce()).nextLong();
  }

  private void abortVictim(OpenTransaction victim, DeadlockProbe probe) {
    if (victim.running == null) {
      // Only its router knows whether it still waits.
      sendToRouter(victim, probe);
    } else {
      term.abort(victim, new Reply.Failed(ClusterError.CONFLICT, DeadlockProbe.ERROR_MESSAGE));
    }
  }

  /** Returns false, and adds nothing, if {@code probe} may not visit {@code transaction}. */
  private boolean addStep(Deque<Step> steps, OpenTransaction transaction, DeadlockProbe probe) {
    if (!visits.tryAddVisit(probe.id(), transaction.owner.id)) {
      return false;
    }
    if (!transaction.owner.id.equals(probe.initiator())) {
      term.getLocks().prioritizeBlocker(transaction.owner, findAwaitedLock(transaction));
    }
    steps.add(new Step(transaction, probe));
    return true;
  }

  private DeadlockProbe createExhaustiveProbe(TransactionId initiator) {
    return createProbe(initiator, Integer.MAX_VALUE);
  }

  private DeadlockProbe createProbe(TransactionId initiator, int remainingHops) {
    return new DeadlockProbe(
        context.loop().getRandom().nextLong(),
        initiator,
        initiator,
        initiator,
        remainingHops,
        false);
  }

  /** An overflow would end all transactions of the connection, and no probe is indispensable. */
  private void sendToRouter(OpenTransaction transaction, DeadlockProbe probe) {
    if (transaction.connection.isWritable()) {
      NodeLink.writeFrame(transaction.connection, NodeLink.ONE_WAY, context.clock(), probe);
    }
  }
}
