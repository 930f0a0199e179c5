package io.cellgate.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.EntryId;
import io.cellgate.simulation.replication.SimulatedReplica.Backup;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rules whose state belongs to the whole node, while every poll runs in a parallel phase. */
final class ParallelPhaseTest {
  private final SimulatedShard shard =
      new SimulatedShard(1, 40, SimulatedShard.SMALL_OPTIONS.withBusyPollsPerSecond(0));

  @BeforeEach
  void createCluster() {
    shard.usesParallelPhases = true;
    shard.createCluster();
    shard.runFor(3000);
  }

  @Test
  void rollbackRecordPrecedesAnAcknowledgement() {
    SimulatedReplica restored = shard.getReplica(2);
    shard.getReplicas(3, 4).forEach(SimulatedReplica::kill);
    Backup backup = restored.createBackup();
    EntryId entry = shard.write(shard.getReplica(0), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));

    restored.restore(backup);
    restored.start();

    assertThat(restored.isVerified()).isFalse();
  }

  @Test
  void rollbackRecordVerifiesAReplicaAfterACrash() {
    EntryId entry = shard.write(shard.getReplica(0), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    shard.getReplica(2).restart();
    assertThat(shard.getReplica(2).isVerified()).isTrue();
  }

  /** No probe arrives, and a node with one replica has no timer that checks its clocks. */
  @Test
  void pollRaisesTheAlarmOfASuspension() {
    shard.isolate(shard.getReplicas(2));
    shard.runFor(100);
    Cancellable suspension = shard.getReplica(2).machine.suspend(/* keepsWallClock= */ true);
    shard.runFor(5000);
    suspension.cancel();
    shard.runFor(1000);
    assertThat(shard.getReplica(2).isVerified()).isFalse();
  }
}
