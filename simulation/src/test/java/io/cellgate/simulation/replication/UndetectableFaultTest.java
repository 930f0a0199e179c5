package io.cellgate.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.EntryId;
import io.cellgate.simulation.replication.SimulatedReplica.Backup;
import io.cellgate.simulation.replication.SimulatedReplica.MachineSnapshot;
import io.cellgate.simulation.runtime.InvariantViolation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Open bugs in which the reachable replicas cannot tell two histories apart. Each journal file
 * gives the argument. Only {@link #requirePromise} fails in the expected way.
 */
final class UndetectableFaultTest {
  private final SimulatedShard shard = SimulatedShard.create();

  private static final class BrokenPromiseException extends RuntimeException {
    BrokenPromiseException(String message) {
      super(message);
    }
  }

  private static void requirePromise(boolean holds, String promise) {
    if (!holds) {
      throw new BrokenPromiseException("expected that " + promise);
    }
  }

  private EntryId commitEntry() {
    EntryId entry = shard.write(shard.getReplica(0), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    return entry;
  }

  private void requireNoPrimaryLacksACommit() {
    try {
      shard.runFor(10_000);
    } catch (InvariantViolation violation) {
      assertThat(violation).hasMessageContaining("PrimaryIsComplete");
      requirePromise(false, "every primary has the acknowledged write");
    }
  }

  /** Restarts {@code replica} from {@code snapshot}, with both clocks set back to match. */
  private static void revertWithClocks(SimulatedReplica replica, MachineSnapshot snapshot) {
    replica.machine.rewindClock(replica.revertTo(snapshot), /* keepsWallClock= */ false);
    replica.start();
  }

  @Test
  @ExpectedToFail(
      value = "L1: a revert of under 1 s leaves the replica verified",
      withExceptions = BrokenPromiseException.class)
  void brieflyRevertedReplicaLosesNoWrite() {
    shard.getReplicas(3, 4).forEach(SimulatedReplica::kill);
    shard.runFor(100);
    MachineSnapshot snapshot = shard.getReplica(2).createMachineSnapshot();
    commitEntry();
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    revertWithClocks(shard.getReplica(2), snapshot);
    shard.getReplicas(3, 4).forEach(SimulatedReplica::start);
    requireNoPrimaryLacksACommit();
  }

  /** All three see what a forward step of every wall clock during a site loss shows. */
  @Test
  @ExpectedToFail(
      value = "R203: two peers that were suspended for as long refute the alarm",
      withExceptions = BrokenPromiseException.class)
  void revertBesideTwoSuspendedPeersLosesNoWrite() {
    SimulatedReplica reverted = shard.getReplica(2);
    shard.runFor(2000);
    List<Cancellable> suspensions =
        shard.getReplicas(3, 4).stream()
            .map(replica -> replica.machine.suspend(/* keepsWallClock= */ true))
            .toList();
    MachineSnapshot snapshot = reverted.createMachineSnapshot();
    commitEntry();
    shard.runFor(5000);
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    reverted.machine.rewindClock(reverted.revertTo(snapshot), /* keepsWallClock= */ true);
    reverted.start();
    suspensions.forEach(Cancellable::cancel);
    requireNoPrimaryLacksACommit();
  }

  @Test
  @ExpectedToFail(
      value = "L2: a write that only three restored replicas held has no copy",
      withExceptions = BrokenPromiseException.class)
  void threeRestoredDisksLoseNoWrite() {
    shard.getReplicas(3, 4).forEach(SimulatedReplica::kill);
    shard.runFor(100);
    List<Backup> backups =
        shard.getReplicas(0, 1, 2).stream().map(SimulatedReplica::createBackup).toList();
    shard.runFor(3000);
    commitEntry();
    for (int index = 0; index < 3; index++) {
      shard.getReplica(index).restore(backups.get(index));
    }
    shard.replicas.forEach(SimulatedReplica::start);
    requireNoPrimaryLacksACommit();
  }

  /** The copy's clocks have kept running, and it has reached no peer of the original. */
  @Test
  @ExpectedToFail(
      value = "X-identity: a copy of a running machine has the original's instance and record",
      withExceptions = BrokenPromiseException.class)
  void cloneOfARunningMachineLosesNoWrite() {
    shard.getReplicas(3, 4).forEach(SimulatedReplica::kill);
    MachineSnapshot clone = shard.getReplica(2).createMachineSnapshot();
    shard.runFor(3000);
    commitEntry();
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    shard.getReplica(2).revertTo(clone);
    shard.getReplicas(2, 3, 4).forEach(SimulatedReplica::start);
    requireNoPrimaryLacksACommit();
  }

  /** The old machine and replicas 3 and 4 get no message from the other three after the rebuild. */
  @Test
  @ExpectedToFail(
      value = "F26: three replicas that miss a forced recovery are still a quorum",
      withExceptions = BrokenPromiseException.class)
  void forcedRecoveryWithARebuiltNodeLeavesNoOldQuorum() {
    SimulatedReplica rebuilt = shard.getReplica(2);
    shard.getReplicas(2, 3, 4).forEach(SimulatedReplica::kill);
    MachineSnapshot oldMachine = rebuilt.createMachineSnapshot();
    rebuilt.wipe();
    rebuilt.start();
    shard.runFor(3000);
    shard.acceptDataLoss();
    shard.waitUntil("the recovery", () -> shard.getPrimaryIndex() == 0);
    shard.runFor(3000);
    commitEntry();
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    rebuilt.revertTo(oldMachine);
    shard.invariants.expireCommits();
    shard.getReplicas(2, 3, 4).forEach(SimulatedReplica::start);
    shard.runFor(10_000);
    requirePromise(shard.getPrimaryIndex() < 0, "replicas without the write elect no primary");
  }

  @Test
  @ExpectedToFail(
      value = "F137: a replica that is stopped during a forced recovery discards its extra writes",
      withExceptions = BrokenPromiseException.class)
  void replicaThatMissedAForcedRecoveryKeepsItsWrite() {
    shard.getReplicas(3, 4).forEach(SimulatedReplica::kill);
    shard.runFor(100);
    EntryId entry = commitEntry();
    shard.runFor(3000);
    SimulatedReplica holder = shard.getReplica(0);
    holder.kill();
    shard.getReplicas(1, 2).forEach(SimulatedReplica::wipe);
    shard.getReplicas(1, 2, 3, 4).forEach(SimulatedReplica::start);
    shard.runFor(3000);
    shard.invariants.expireHistory();
    shard.acceptDataLoss();
    shard.waitUntilHealthy();
    shard.corruptionExpected = true;
    holder.start();
    assertThat(holder.log.getLastAppended().index()).isGreaterThanOrEqualTo(entry.index());
    shard.runFor(10_000);
    requirePromise(holder.rebuildCount == 0, "the only holder of the write keeps its data");
  }

  @Test
  @ExpectedToFail(
      value = "B2: a replica that has lost power may have an old disk, so it does not count",
      withExceptions = BrokenPromiseException.class)
  void shardSurvivesARebootBeforeItsSpareVotes() {
    shard.getReplicas(0, 1, 2).forEach(SimulatedReplica::powerOff);
    shard.getReplica(2).start();
    requirePrimaryWithin30Seconds();
  }

  @Test
  @ExpectedToFail(
      value = "R222: a suspended replica may have been reverted, so it does not count",
      withExceptions = BrokenPromiseException.class)
  void shardSurvivesASuspensionBeforeItsSpareVotes() {
    shard.getReplicas(3, 4).forEach(SimulatedReplica::powerOff);
    shard.runFor(3000);
    assertThat(shard.getPrimaryIndex()).as("the primary before the suspension").isNotNegative();
    Cancellable suspension = shard.getReplica(2).machine.suspend(/* keepsWallClock= */ true);
    shard.runFor(3000);
    suspension.cancel();
    shard.runFor(3000);
    assertThat(shard.getReplicas(0, 1)).allMatch(SimulatedReplica::isVerified);
    requirePrimaryWithin30Seconds();
  }

  @Test
  @ExpectedToFail(
      value = "B3: two of four rebooted replicas may have old disks",
      withExceptions = BrokenPromiseException.class)
  void shardSurvivesAPowerLossAfterWhichOneHostStaysDown() {
    shard.replicas.forEach(SimulatedReplica::powerOff);
    shard.getReplicas(0, 1, 2, 3).forEach(SimulatedReplica::start);
    requirePrimaryWithin30Seconds();
  }

  @Test
  @ExpectedToFail(
      value = "B3: three rebooted replicas may have old disks, so they wait for the lost site",
      withExceptions = BrokenPromiseException.class)
  void shardSurvivesASiteLossDuringTheStartAfterAPowerLoss() {
    shard.replicas.forEach(SimulatedReplica::powerOff);
    shard.runFor(2000);
    shard.getReplicas(0, 1, 2, 3).forEach(SimulatedReplica::start);
    shard.runFor(2000);
    shard.getReplicas(0, 1).forEach(SimulatedReplica::powerOff);
    shard.getReplica(4).start();
    requirePrimaryWithin30Seconds();
  }

  private void requirePrimaryWithin30Seconds() {
    shard.runFor(30_000);
    requirePromise(shard.getPrimaryIndex() >= 0, "the shard has a primary within 30 s");
  }
}
