package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.node.service.ConcurrencyLimit;
import io.cellgate.node.service.RecentKeySet;
import io.cellgate.node.service.ReplicaScope;
import io.cellgate.replication.consensus.RateLimiter;
import io.cellgate.transport.protocol.TransactionId;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Limits the rate of a node's probe steps that pass from one waiter to many holders. A refused step
 * queues for a permit, which a later probe of its initiator uses. The probe itself does not wait,
 * since its path could end meanwhile, and it would report a cycle that does not exist.
 */
final class WideStepLimit {
  private static final long EDGE_INTERVAL_NANOS = MICROSECONDS.toNanos(20);
  private static final long EXHAUSTIVE_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(200);
  private static final int MAX_QUEUED_STEPS = 8192;

  /** Each primary can queue this many steps, even if the others have filled the node's queue. */
  private static final int RESERVED_STEPS_PER_PRIMARY = 16;

  /** The step of the probes of {@code initiator} through one lock wait. */
  record Key(TransactionId initiator, TransactionId waiter, LockRequest awaitedLock) {}

  private final ReplicaScope loop;
  private final Set<Key> queuedKeys = new HashSet<>();
  private final Set<TransactionId> queuedInitiators = new HashSet<>();
  private final RecentKeySet permittedKeys;

  WideStepLimit(ReplicaScope loop) {
    this.loop = loop;
    this.permittedKeys = loop.getBudgets().permittedProbeSteps();
  }

  boolean isQueued(Key key) {
    return queuedKeys.contains(key);
  }

  /** Returns whether the step may follow its {@code edgeCount} edges now. */
  boolean tryAcquire(Key key, int edgeCount) {
    // A probe needs all steps of its cycle at once, which permits alone would rarely give it.
    RateLimiter edgeRate = loop.getBudgets().wideProbeEdgeRate();
    if (edgeRate.hasCapacity(loop.nanoTime())) {
      edgeRate.consume(edgeCount);
      return true;
    }
    if (!permittedKeys.containsKey(key) && hasQueueCapacity() && queuedKeys.add(key)) {
      loop.acquirePermit(
          loop.getBudgets().wideProbeSteps(),
          permit -> {
            queuedKeys.remove(key);
            permittedKeys.addKey(key);
            loop.schedule(edgeCount * EDGE_INTERVAL_NANOS, permit::cancel);
          });
    }
    return permittedKeys.removeKey(key);
  }

  /**
   * Queues {@code startProbe} behind the node's other exhaustive probes, once per {@code
   * initiator}. It is dropped if {@code isWaiting} has become false.
   */
  void queueExhaustiveProbe(
      TransactionId initiator, BooleanSupplier isWaiting, Runnable startProbe) {
    ConcurrencyLimit limit = loop.getBudgets().exhaustiveProbes();
    if (limit.getWaitingCount() >= MAX_QUEUED_STEPS || !queuedInitiators.add(initiator)) {
      return;
    }
    loop.acquirePermit(
        limit,
        permit -> {
          boolean wasWaiting = isWaiting.getAsBoolean();
          loop.schedule(
              wasWaiting ? EXHAUSTIVE_PROBE_INTERVAL_NANOS : 0,
              () -> {
                queuedInitiators.remove(initiator);
                if (wasWaiting && isWaiting.getAsBoolean()) {
                  startProbe.run();
                }
                permit.cancel();
              });
        });
  }

  private boolean hasQueueCapacity() {
    return queuedKeys.size() < RESERVED_STEPS_PER_PRIMARY
        || loop.getBudgets().wideProbeSteps().getWaitingCount() < MAX_QUEUED_STEPS;
  }
}
