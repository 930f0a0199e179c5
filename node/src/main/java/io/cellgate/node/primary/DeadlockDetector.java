package io.cellgate.node.primary;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.LockMode;
import io.cellgate.node.service.NodeContext;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest.DeadlockProbe;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.TransactionId;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Edge-chasing deadlock detection. A probe follows this shard's wait-for edges without a message,
 * and reaches other shards through each blocker's router. The youngest transaction of a cycle is
 * rolled back, whichever member's probe finds it.
 *
 * <p>After its first hops, a probe stops at a transaction whose pseudorandom priority is above its
 * initiator's (Chang and Roberts). A chain of n waiters thus costs n log n steps instead of n², and
 * the member with the highest priority still finds a cycle of any length with its next probe.
 *
 * <p>A step to many holders is wide. Its rate is limited, since w waiters for a row with h holders
 * make w × h edges. The probe of a holder finds a cycle with one wide step without that delay. A
 * cycle can have more wide steps than the rate ever grants to one probe, so a waiter at which
 * another's probe is refused queues for an exhaustive probe, which no rate or priority stops.
 */
final class DeadlockDetector {
  /** Cycles that are no longer than this are found by any member's probe, and so at once. */
  private static final int INITIAL_HOPS = 8;

  private static final int MAX_NARROW_STEP_EDGES = 16;

  private record Step(OpenTransaction waiter, DeadlockProbe probe) {}

  /** A {@link LockRequest} that is compared by value. */
  private record AwaitedLock(ByteBuffer key, LockMode mode, boolean inserts, boolean checksGap) {
    AwaitedLock(LockRequest request) {
      this(ByteBuffer.wrap(request.key()), request.mode(), request.inserts(), request.checksGap());
    }
  }

  private final NodeContext context;
  private final PrimaryTerm term;
  private final WideStepLimit wideSteps;
  private final ProbeVisits visits;

  DeadlockDetector(NodeContext context, PrimaryTerm term) {
    this.context = context;
    this.term = term;
    this.wideSteps = new WideStepLimit(context.loop());
    this.visits = new ProbeVisits(context.loop(), context.probeVisitMemory());
  }

  /** Searches for a cycle through {@code waiter}, which waits for a lock here. */
  void startProbe(OpenTransaction waiter) {
    if (!wideSteps.isQueued(createStepKey(waiter.owner.id, waiter))) {
      followEdges(waiter, createProbe(waiter.owner.id, INITIAL_HOPS));
    }
  }

  /** Searches for a cycle through {@code holder}, which got a lock and may wait on other shards. */
  void startRemoteProbe(OpenTransaction holder) {
    sendToRouter(holder, createProbe(holder.owner.id, INITIAL_HOPS));
  }

  /** Passes {@code probe} to all that {@code transaction} waits for here, directly or not. */
  void followEdges(OpenTransaction transaction, DeadlockProbe probe) {
    Deque<Step> steps = new ArrayDeque<>();
    addStep(steps, transaction, probe);
    while (!steps.isEmpty()) {
      Step step = steps.remove();
      for (LockOwner owner : selectBlockers(step)) {
        OpenTransaction blocker = term.findTransaction(owner);
        if (blocker != null && !followEdge(steps, step, blocker)) {
          // The remaining steps may have passed through the victim.
          return;
        }
      }
    }
  }

  /** A wide step without a permit goes only to the initiator, or to a few that wait here too. */
  private List<LockOwner> selectBlockers(Step step) {
    BatchRun batch = step.waiter().running;
    List<LockOwner> owners = batch == null ? List.of() : batch.findAwaitedOwners();
    TransactionId initiator = step.probe().initiator();
    if (owners.size() <= MAX_NARROW_STEP_EDGES) {
      return owners;
    }
    WideStepLimit.Key key = createStepKey(initiator, step.waiter());
    boolean isFirstStep = key.waiter().equals(initiator);
    if (step.probe().remainingHops() > INITIAL_HOPS) {
      // Waiters for one lock have the same edges, except that the initiator has none to itself.
      return isFirstStep
              || visits.tryAddVisit(step.probe().id(), new AwaitedLock(key.awaitedLock()))
          ? owners
          : List.of();
    }
    List<LockOwner> initiators =
        owners.stream().filter(owner -> owner.id.equals(initiator)).toList();
    if (!initiators.isEmpty()) {
      return initiators;
    }
    if (wideSteps.tryAcquire(key, owners.size())) {
      return owners;
    }
    if (!isFirstStep) {
      queueExhaustiveProbe(step.waiter());
    }
    return owners.stream().filter(this::hasRunningBatch).limit(MAX_NARROW_STEP_EDGES).toList();
  }

  private void queueExhaustiveProbe(OpenTransaction waiter) {
    wideSteps.queueExhaustiveProbe(
        waiter.owner.id,
        () -> hasRunningBatch(waiter.owner),
        () -> followEdges(waiter, createExhaustiveProbe(waiter.owner.id)));
  }

  private boolean hasRunningBatch(LockOwner owner) {
    OpenTransaction transaction = term.findTransaction(owner);
    return transaction != null && transaction.running != null;
  }

  private static WideStepLimit.Key createStepKey(TransactionId initiator, OpenTransaction waiter) {
    return new WideStepLimit.Key(
        initiator, waiter.owner.id, requireNonNull(waiter.running).getAwaitedLock());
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

  /** An overflow would end all transactions of the connection, and waiters repeat their probes. */
  private void sendToRouter(OpenTransaction transaction, DeadlockProbe probe) {
    if (transaction.connection.isWritable()) {
      NodeLink.writeFrame(transaction.connection, NodeLink.ONE_WAY, context.clock(), probe);
    }
  }
}
