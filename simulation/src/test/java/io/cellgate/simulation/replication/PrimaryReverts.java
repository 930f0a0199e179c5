package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.simulation.runtime.SimulatedProcess;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/**
 * Reverts a primary with its memory, one at a time, unless it would forget an entry that it shares
 * with only one or two others, or a snapshot that it has served. That is the open bug L1.
 */
record PrimaryReverts(SimulatedShard shard, RandomGenerator random, LongAdder revertCount) {
  private static boolean mayHaveUnreadAppends(SimulatedReplica replica) {
    return replica.hasProcess() && !replica.machine.getProcess().isBetweenEvents();
  }

  void tryRevertPrimary() {
    if (shard.getPrimaryIndex() < 0
        || shard.replicas.stream().anyMatch(SimulatedReplica::isBehindItsRevert)) {
      return;
    }
    SimulatedReplica primary = shard.getReplica(shard.getPrimaryIndex());
    SimulatedProcess process = primary.machine.getProcess();
    if (!process.isBetweenEvents()) {
      return;
    }
    List<SimulatedReplica> others =
        shard.replicas.stream().filter(replica -> !replica.equals(primary)).toList();
    long term = primary.log.getTerm();
    long servedPosition = shard.invariants.getHighestSnapshot(term);
    long lastPosition = primary.log.getLastAppended().position();
    long keptPosition =
        primary.syncedPositions.contains(lastPosition)
            ? lastPosition
            : primary.log.getCommitted().position();
    Runnable revert = primary.createMemorySnapshot();

    // A follower that misses the first branch can accept the second.
    SimulatedReplica lagging = others.get(random.nextInt(others.size()));
    Cancellable lag = random.nextBoolean() ? shard.isolate(List.of(lagging)) : Cancellable.NONE;
    shard.runFor(random.nextInt(20 << random.nextInt(7)));
    Cancellable partition = shard.isolate(List.of(primary));
    shard.runFor(random.nextInt(20));
    long receivedPosition =
        others.stream()
            .mapToLong(replica -> replica.log.getLastAppended().position())
            .max()
            .orElseThrow();
    if (process.isBetweenEvents()
        && primary.log.getTerm() == term
        && shard.invariants.getHighestSnapshot(term) == servedPosition
        && others.stream().noneMatch(PrimaryReverts::mayHaveUnreadAppends)
        && (receivedPosition <= keptPosition
            || others.stream()
                    .filter(replica -> replica.syncedPositions.contains(receivedPosition))
                    .count()
                >= 3)) {
      shard.network.resetConnections((_, remote) -> remote.equals(primary.machine));
      revert.run();
      primary.disk.setFull(false);
      revertCount.increment();
      Cancellable split = shard.isolate(List.of(primary, lagging));
      shard.scheduler.schedule(
          MILLISECONDS.toNanos(random.nextInt(1 << random.nextInt(12))), split::cancel);
    }
    lag.cancel();
    partition.cancel();
  }
}
