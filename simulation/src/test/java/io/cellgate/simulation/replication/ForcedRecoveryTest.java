package io.cellgate.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.EntryId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A forced recovery elects no log that is older than the newest one that the operator saw. */
final class ForcedRecoveryTest {
  private final SimulatedShard shard = SimulatedShard.create();

  private enum Interruption {
    CRASH,
    PAUSE,
    PARTITION
  }

  private EntryId commitEntry() {
    EntryId entry = shard.write(shard.getReplica(0), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    shard.runFor(200);
    return entry;
  }

  private void wipeReplicas(int... indexes) {
    shard.getReplicas(indexes).forEach(SimulatedReplica::wipe);
    shard.getReplicas(indexes).forEach(SimulatedReplica::start);
    shard.runFor(3000);
  }

  private void assertRecoveryKeeps(EntryId entry) {
    shard.waitUntilHealthy();
    assertThat(shard.invariants.isCommitted(entry)).isTrue();
    assertThat(shard.getReplica(0).log.getCommitted().index()).isGreaterThan(entry.index());
  }

  @Test
  void emptyReplicasWaitForListedLogsThatTheyCannotReach() {
    EntryId entry = commitEntry();
    Cancellable partition = shard.isolate(shard.getReplicas(3, 4));
    wipeReplicas(0, 1, 2);
    shard.acceptDataLoss();
    assertThat(shard.getReplica(0).log.getStatus().problem())
        .contains("the forced recovery needs a log that reaches index");
    assertNoElection();

    partition.cancel();
    assertRecoveryKeeps(entry);
  }

  @ParameterizedTest
  @EnumSource
  void emptyReplicasWaitForTheIntactOneThatFailsDuringTheCopy(Interruption interruption) {
    EntryId entry = commitEntry();
    SimulatedReplica intact = shard.getReplica(4);
    wipeReplicas(0, 1, 2, 3);
    shard.acceptDataLoss();
    shard.waitUntil("the election", intact.stateMachine::isPrimary);
    Cancellable fault =
        switch (interruption) {
          case CRASH -> {
            intact.kill();
            yield intact::start;
          }
          case PAUSE -> pauseProcess(intact);
          case PARTITION -> shard.isolate(List.of(intact));
        };
    assertNoElection();

    fault.cancel();
    assertRecoveryKeeps(entry);
  }

  private static Cancellable pauseProcess(SimulatedReplica replica) {
    replica.machine.getProcess().pause();
    return replica.machine.getProcess()::resume;
  }

  /** The accepting candidate's own vote would complete the quorum. */
  @Test
  void candidateWithAnOlderLogDoesNotCountItself() {
    shard.getReplicas(3, 4).forEach(SimulatedReplica::kill);
    SimulatedReplica.Backup backup = shard.getReplica(1).createBackup();
    shard.runFor(100);
    EntryId entry = commitEntry();
    Cancellable partition = shard.isolate(shard.getReplicas(0, 2));
    shard.getReplica(1).restore(backup);
    shard.getReplicas(1, 3, 4).forEach(SimulatedReplica::start);
    shard.runFor(3000);
    shard.acceptDataLoss();
    assertNoElection();

    partition.cancel();
    assertRecoveryKeeps(entry);
  }

  @Test
  void repeatedCommandAcceptsTheLossOfALogThatIsGone() {
    commitEntry();
    wipeReplicas(0, 1, 2, 3);
    shard.acceptDataLoss();
    shard.getReplica(4).wipe();
    assertNoElection();

    shard.invariants.expireCommits();
    shard.acceptDataLoss();
    shard.waitUntilHealthy();
  }

  @Test
  void acceptanceThatStartsNoRecoveryWithinTheCommandsTimeoutEnds() {
    commitEntry();
    Cancellable partition = shard.isolate(shard.getReplicas(3, 4));
    wipeReplicas(0, 1, 2);
    shard.acceptDataLoss();
    shard.runFor(60_000);
    partition.cancel();
    assertNoElection();

    shard.acceptDataLoss();
    shard.waitUntilHealthy();
  }

  @Test
  void acceptanceOutlastsTheCommandsTimeoutOnceTheRecoveryHasStarted() {
    EntryId entry = commitEntry();
    wipeReplicas(0, 1, 2, 3);
    shard.acceptDataLoss();
    shard.waitUntil("the election", shard.getReplica(4).stateMachine::isPrimary);
    Cancellable partition = shard.isolate(shard.getReplicas(4));
    shard.runFor(70_000);
    partition.cancel();
    assertRecoveryKeeps(entry);
  }

  @Test
  void firstMessageWithTheClustersPositionEndsNoAcceptance() {
    shard.runFor(5000);
    long position = shard.getReplica(0).clock.getPosition();
    shard.replicas.forEach(SimulatedReplica::wipe);
    shard.invariants.expireCommits();
    for (SimulatedReplica replica : shard.getReplicas(0, 1, 2)) {
      replica.start();
      replica.log.acceptDataLoss(new EntryId(0, 0, position), 1);
      replica.clock.observe(position);
    }
    shard.waitUntilHealthy();
  }

  @Test
  void suspectedRevertEndsTheAcceptance() {
    wipeReplicas(0, 1, 2, 3, 4);
    Cancellable partition = shard.isolate(shard.getReplicas(0));
    shard.getReplica(0).log.acceptDataLoss(EntryId.NONE, 1);
    assertThat(shard.getReplica(0).log.getStatus().problem()).contains("a-0 accepts data loss");
    Cancellable suspension = shard.getReplica(0).machine.suspend(/* keepsWallClock= */ true);
    shard.runFor(5000);
    suspension.cancel();
    shard.runFor(2000);
    partition.cancel();
    assertThat(shard.getReplica(0).log.getStatus().problem()).contains("a-0 has an empty disk");
  }

  private void assertNoElection() {
    int electionCount = shard.invariants.getElectionCount();
    shard.runFor(15_000);
    assertThat(shard.invariants.getElectionCount()).isEqualTo(electionCount);
  }
}
