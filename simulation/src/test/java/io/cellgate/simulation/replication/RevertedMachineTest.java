package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.EntryId;
import io.cellgate.simulation.replication.SimulatedReplica.MachineSnapshot;
import io.cellgate.simulation.runtime.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Machines that are reverted with their memory or suspended, and clock steps that resemble that.
 */
final class RevertedMachineTest {
  private final SimulatedShard shard = SimulatedShard.create();

  /** What shows that a machine was reverted. Each test of a revert leaves only one of these. */
  private enum Evidence {
    WALL_CLOCK,
    PEER_CLOCKS,
    PEER_MEMORY
  }

  /** Reverts replica 2 after only it and the lost replicas 0 and 1 have committed an entry. */
  private void assertRevertedReplicaDoesNotVote(Evidence evidence) {
    SimulatedReplica reverted = shard.getReplica(2);
    shard.runFor(3000);
    if (evidence != Evidence.PEER_MEMORY) {
      shard.getReplicas(3, 4).forEach(SimulatedReplica::kill);
    }
    MachineSnapshot snapshot = reverted.createMachineSnapshot();
    shard.runFor(5000);
    Cancellable partition = shard.isolate(shard.getReplicas(3, 4));
    EntryId entry = shard.write(shard.getReplica(0), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);

    long ageNanos = reverted.revertTo(snapshot);
    if (evidence != Evidence.PEER_MEMORY) {
      reverted.machine.rewindClock(ageNanos, evidence == Evidence.WALL_CLOCK);
    }
    reverted.start();
    assertThat(reverted.isVerified()).isEqualTo(evidence != Evidence.WALL_CLOCK);
    shard.runFor(100);
    partition.cancel();
    if (evidence != Evidence.PEER_MEMORY) {
      shard.getReplicas(3, 4).forEach(SimulatedReplica::start);
    }

    shard.assertNoProgress();
    assertThat(reverted.isVerified()).isFalse();
    reverted.restart();
    assertThat(reverted.isVerified()).isFalse();
    shard.getReplica(1).start();
    shard.waitUntilHealthy();
    assertThat(shard.invariants.isCommitted(entry)).isTrue();
  }

  @Test
  void wallClockRevealsARevert() {
    assertRevertedReplicaDoesNotVote(Evidence.WALL_CLOCK);
  }

  @Test
  void clocksOfPeersRevealARevert() {
    assertRevertedReplicaDoesNotVote(Evidence.PEER_CLOCKS);
  }

  @Test
  void peerThatHeardALaterMessageRevealsARevertThatMovedNoClock() {
    assertRevertedReplicaDoesNotVote(Evidence.PEER_MEMORY);
  }

  /** Replicas 3 and 4 have missed the same time as the reverted one, and replica 1 has not. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void suspendedPeersDoNotRefuteAWallClockStepThatAPeerHasConfirmed(boolean isStepBeforeGain) {
    SimulatedReplica reverted = shard.getReplica(2);
    shard.runFor(3000);
    List<Cancellable> suspensions =
        shard.getReplicas(3, 4).stream()
            .map(replica -> replica.machine.suspend(/* keepsWallClock= */ true))
            .toList();
    MachineSnapshot snapshot = reverted.createMachineSnapshot();
    EntryId entry = shard.write(shard.getReplica(0), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    shard.runFor(5000);
    shard.getReplica(0).kill();
    // The new process remembers no message of the reverted machine, which would be a proof too.
    shard.getReplica(1).kill();
    long ageNanos = reverted.revertTo(snapshot);
    reverted.machine.rewindClock(ageNanos, /* keepsWallClock= */ isStepBeforeGain);
    shard.getReplicas(1, 2).forEach(SimulatedReplica::start);
    shard.runFor(300);
    shard.getReplica(1).kill();
    if (!isStepBeforeGain) {
      reverted.machine.stepWallClock(ageNanos);
    }
    suspensions.forEach(Cancellable::cancel);

    shard.assertNoProgress();
    assertThat(reverted.isVerified()).isFalse();
    shard.getReplicas(0, 1).forEach(SimulatedReplica::start);
    shard.waitUntilHealthy();
  }

  /** The reverted machine's last samples of replicas 3 and 4 precede their suspension. */
  @Test
  void peersThatKnowOfTheirEarlierSuspensionRefuteNothing() {
    SimulatedReplica reverted = shard.getReplica(2);
    List<SimulatedReplica> refuters = shard.getReplicas(3, 4);
    shard.runFor(3000);
    List<Machine> refuterMachines = refuters.stream().map(replica -> replica.machine).toList();
    Cancellable linkFailure =
        shard.network.partition((from, to) ->
            List.of(from, to).contains(reverted.machine)
                && (refuterMachines.contains(from) || refuterMachines.contains(to)));
    List<Cancellable> suspensions =
        refuterMachines.stream()
            .map(machine -> machine.suspend(/* keepsWallClock= */ true))
            .toList();
    shard.runFor(5000);
    suspensions.forEach(Cancellable::cancel);
    // A snapshot during the sync of an idle entry would not match its rollback-detection record.
    shard.runFor(3130);
    assertThat(refuters).allMatch(SimulatedReplica::isVerified);
    Cancellable partition = shard.isolate(refuters);
    MachineSnapshot snapshot = reverted.createMachineSnapshot();
    EntryId entry = shard.write(shard.getReplica(0), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    shard.runFor(5000);
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    reverted.machine.rewindClock(reverted.revertTo(snapshot), /* keepsWallClock= */ true);
    List.of(linkFailure, partition).forEach(Cancellable::cancel);
    reverted.start();

    shard.assertNoProgress();
    assertThat(reverted.isVerified()).isFalse();
    shard.getReplicas(0, 1).forEach(SimulatedReplica::start);
    shard.waitUntilHealthy();
  }

  /** Nothing corrects the wall clock of replica 4, and only it reaches replicas 0 and 1. */
  @Test
  void revertedPeersDoNotRefuteASuspensionThatTwoPeersHaveConfirmed() {
    List<SimulatedReplica> reverted = shard.getReplicas(2, 3);
    shard.runFor(3000);
    Cancellable suspension = shard.getReplica(4).machine.suspend(/* keepsWallClock= */ false);
    List<MachineSnapshot> snapshots =
        reverted.stream().map(SimulatedReplica::createMachineSnapshot).toList();
    EntryId entry = shard.write(shard.getReplica(0), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    shard.runFor(5000);
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    for (int index = 0; index < reverted.size(); index++) {
      SimulatedReplica replica = reverted.get(index);
      replica.machine.rewindClock(
          replica.revertTo(snapshots.get(index)), /* keepsWallClock= */ true);
    }
    shard.getReplicas(0, 1).forEach(SimulatedReplica::start);
    suspension.cancel();
    shard.runFor(300);
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    reverted.forEach(SimulatedReplica::start);

    shard.assertNoProgress();
    assertThat(shard.getReplica(4).isVerified()).isFalse();
    shard.getReplicas(0, 1).forEach(SimulatedReplica::start);
    shard.waitUntilHealthy();
  }

  @Test
  void twoReturningPeersDoNotRepeatTheProofOfASuspension() {
    shard.runFor(3000);
    shard.getReplicas(3, 4).forEach(SimulatedReplica::kill);
    List<Cancellable> suspensions =
        shard.getReplicas(0, 1, 2).stream()
            .map(replica -> replica.machine.suspend(/* keepsWallClock= */ true))
            .toList();
    shard.runFor(8000);
    suspensions.forEach(Cancellable::cancel);
    shard.runFor(5000);
    shard.getReplicas(3, 4).forEach(SimulatedReplica::start);

    assertReplicasStayVerified(0, 1, 2);
  }

  @Test
  void jumpOfOnePeersMonotonicClockLeavesTheOthersVerified() {
    shard.runFor(3000);
    shard.getReplica(3).powerOff();
    shard.getReplica(4).machine.rewindClock(-SECONDS.toNanos(5), /* keepsWallClock= */ false);

    assertReplicasStayVerified(0, 1, 2);
  }

  @Test
  void returningPeerDoesNotRepeatTheProofOfASuspension() {
    shard.runFor(3000);
    shard.getReplica(3).kill();
    Cancellable suspension = shard.getReplica(2).machine.suspend(/* keepsWallClock= */ true);
    shard.runFor(5000);
    suspension.cancel();
    shard.runFor(3000);
    shard.getReplica(3).start();

    assertReplicasStayVerified(2);
  }

  @Test
  void returningPeerDoesNotConfirmALateCorrectionAfterACatchUp() {
    shard.runFor(3000);
    shard.getReplica(3).kill();
    Machine machine = shard.getReplica(2).machine;
    Cancellable suspension = machine.suspend(/* keepsWallClock= */ false);
    shard.runFor(5000);
    suspension.cancel();
    shard.runFor(300);
    machine.stepWallClock(SECONDS.toNanos(5));
    shard.runFor(6000);
    shard.getReplica(3).start();

    assertReplicasStayVerified(2);
  }

  /** R219: the returning peer's gain confirms a step whose alarm was refuted long before. */
  @Test
  void returningPeerDoesNotReopenARefutedAlarm() {
    shard.runFor(3000);
    shard.getReplicas(3, 4).forEach(SimulatedReplica::kill);
    List<Cancellable> suspensions =
        shard.getReplicas(0, 1, 2).stream()
            .map(replica -> replica.machine.suspend(/* keepsWallClock= */ true))
            .toList();
    shard.runFor(8000);
    suspensions.forEach(Cancellable::cancel);
    shard.runFor(5000);
    assertThat(shard.getReplicas(0, 1, 2)).allMatch(SimulatedReplica::isVerified);
    shard.getReplica(3).start();

    assertReplicasStayVerified(0, 1, 2);
  }

  private void assertReplicasStayVerified(int... indexes) {
    for (int elapsedMillis = 0; elapsedMillis < 5000; elapsedMillis++) {
      shard.runFor(1);
      assertThat(shard.getReplicas(indexes)).allMatch(SimulatedReplica::isVerified);
    }
  }

  /** A running process cannot tell a revert from a suspension, so it must distrust both. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resumedReplicaDoesNotVote(boolean keepsWallClock) {
    Cancellable suspension = shard.getReplica(2).machine.suspend(keepsWallClock);
    shard.runFor(5000);
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    suspension.cancel();

    shard.assertNoProgress();
    assertThat(shard.getReplica(2).isVerified()).isFalse();
    shard.getReplica(1).start();
    shard.waitUntilHealthy();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resumedPrimaryHasNoLease(boolean keepsWallClock) {
    SimulatedReplica primary = shard.getReplica(0);
    shard.isolate(shard.getReplicas(0));
    Cancellable suspension = primary.machine.suspend(keepsWallClock);
    shard.waitUntil("another primary", () -> shard.getPrimaryIndex() > 0);
    suspension.cancel();
    if (!keepsWallClock) {
      // Every request carries its router's position clock.
      primary.clock.observe(shard.getReplica(1).clock.getPosition());
    }
    assertThat(primary.log.hasLease()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, -1})
  void wallClockStepOnAllMachinesKeepsThePrimaryEvenWhileASiteIsDown(long stepHours) {
    shard.getReplicas(2, 3).forEach(SimulatedReplica::powerOff);
    shard.runFor(3000);
    int electionCount = shard.invariants.getElectionCount();
    shard.replicas.forEach(replica -> replica.machine.stepWallClock(HOURS.toNanos(stepHours)));

    EntryId entry = shard.write(shard.getReplica(0), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    assertThat(shard.invariants.getElectionCount()).isEqualTo(electionCount);
    shard.runFor(1000);
    shard.getReplica(4).restart();
    assertThat(shard.getReplica(4).isVerified()).isTrue();
  }

  @Test
  void falseAlarmDuringAPartitionIsRefutedOnceItHeals() {
    shard.getReplicas(2, 3).forEach(SimulatedReplica::powerOff);
    Cancellable partition = shard.isolate(shard.getReplicas(4));
    shard.replicas.forEach(replica -> replica.machine.stepWallClock(SECONDS.toNanos(30)));
    shard.runFor(3000);
    assertThat(shard.getReplicas(0, 1, 4)).noneMatch(SimulatedReplica::isVerified);
    partition.cancel();
    shard.waitUntilHealthy();
  }

  @Test
  void removedRollbackRecordIsWrittenAgain() {
    SimulatedReplica replica = shard.getReplica(4);
    replica.removeRollbackRecord();
    shard.runFor(1500);
    replica.restart();
    assertThat(replica.isVerified()).isTrue();
  }
}
