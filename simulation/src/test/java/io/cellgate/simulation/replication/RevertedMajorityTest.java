package io.cellgate.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
import io.cellgate.simulation.replication.ChecksumStateMachine.State;
import io.cellgate.simulation.replication.SimulatedReplica.MachineSnapshot;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replicas 2, 3 and 4 are reverted together. An intact replica keeps the write that they lost. */
final class RevertedMajorityTest {
  private final SimulatedShard shard = SimulatedShard.create();
  private final SimulatedReplica intact = shard.getReplica(0);
  private final List<SimulatedReplica> reverted = shard.getReplicas(2, 3, 4);

  private List<MachineSnapshot> createSnapshots() {
    List<MachineSnapshot> snapshots =
        reverted.stream().map(SimulatedReplica::createMachineSnapshot).toList();
    shard.runFor(600);
    return snapshots;
  }

  /** Returns once a later entry has followed the commit to the disks. */
  private EntryId commitEntry() {
    EntryId entry = shard.write(shard.getReplica(shard.getPrimaryIndex()), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    shard.runFor(1000);
    return entry;
  }

  private void revertMajority(List<MachineSnapshot> snapshots) {
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    shard.invariants.expireHistory();
    for (int index = 0; index < reverted.size(); index++) {
      reverted.get(index).revertTo(snapshots.get(index));
      reverted.get(index).start();
    }
    shard.waitUntilHealthy();
  }

  private void writeEntries(int entryCount, int payloadBytes) {
    for (int count = 0; count < entryCount; count++) {
      shard.write(shard.getReplica(shard.getPrimaryIndex()), payloadBytes);
      shard.runFor(10);
    }
    shard.runFor(1000);
  }

  private void assertIntactReplicaStops() {
    shard.conflictExpected = true;
    intact.start();
    EntryId last = intact.log.getLastAppended();
    shard.waitUntil("a conflict or a catch-up", () -> !intact.isAlive() || hasNewerLog(last));
    assertThat(intact.conflict).isNotNull().matches(conflict -> !conflict.isLossAccepted());
    assertThat(intact.log.getLastAppended()).isEqualTo(last);
  }

  private boolean hasNewerLog(EntryId last) {
    return EntryId.LOG_ORDER.compare(intact.log.getLastAppended(), last) > 0;
  }

  @Test
  void replicaThatRestartsBeforeItsEngineHasFlushedKeepsItsLog() {
    State flushed = intact.storedState;
    List<MachineSnapshot> snapshots = createSnapshots();
    commitEntry();
    revertMajority(snapshots);
    intact.storedState = flushed;
    assertIntactReplicaStops();
  }

  @Test
  void replicaAcceptsNoSnapshotThatLacksItsCommit() {
    List<MachineSnapshot> snapshots = createSnapshots();
    commitEntry();
    revertMajority(snapshots);
    writeEntries(300, 500);
    assertIntactReplicaStops();
  }

  @Test
  void replicaAcceptsNoSnapshotFromAPrimaryThatGotOneItself() {
    List<MachineSnapshot> snapshots = createSnapshots();
    commitEntry();
    revertMajority(snapshots);
    writeEntries(300, 500);
    SimulatedReplica rebuilt = shard.getReplica(1);
    rebuilt.wipe();
    rebuilt.start();
    shard.waitUntil("the rebuilt replica is primary", () -> shard.getPrimaryIndex() == 1);
    assertThat(rebuilt.getCounter("replication_snapshots_installed_total")).isPositive();
    writeEntries(300, 500);
    rebuilt.restart();
    shard.waitUntil("its failback", () -> shard.getPrimaryIndex() == 1);
    assertIntactReplicaStops();
  }

  @Test
  void replicaAcceptsNoSnapshotThatLacksItsCommitAfterManyElections() {
    List<MachineSnapshot> snapshots = createSnapshots();
    commitEntry();
    revertMajority(snapshots);
    for (int count = 0; count < 40; count++) {
      int successor = shard.getPrimaryIndex() == 2 ? 3 : 2;
      shard.getReplica(shard.getPrimaryIndex()).log.transferPrimary(successor);
      shard.waitUntil("the transfer", () -> shard.getPrimaryIndex() == successor);
      shard.waitUntilHealthy();
    }
    writeEntries(300, 500);
    assertIntactReplicaStops();
  }

  /** Returns once two elections of one term have each committed entries at the same indexes. */
  private void reuseTerm() {
    List<MachineSnapshot> snapshots = createSnapshots();
    shard.getReplica(0).log.transferPrimary(1);
    shard.waitUntil("the transfer", () -> shard.getPrimaryIndex() == 1);
    EntryId entry = commitEntry();
    revertMajority(snapshots);
    assertThat(shard.getReplica(shard.getPrimaryIndex()).log.getTerm()).isEqualTo(entry.term());
  }

  @Test
  void replicaTellsTwoElectionsOfOneTermApart() {
    reuseTerm();
    writeEntries(10, 1);
    assertIntactReplicaStops();
  }

  @Test
  void replicaAcceptsNoSnapshotFromASecondElectionOfItsTerm() {
    reuseTerm();
    writeEntries(300, 500);
    assertIntactReplicaStops();
  }

  /** Replica 1 misses the write, so it has no conflict, and follows the reverted primary. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recoveryReturnsToTheStoppedReplicaOnlyIfAllOthersAreEmptied(boolean emptiesFollower) {
    SimulatedReplica follower = shard.getReplica(1);
    follower.kill();
    shard.runFor(1000);
    List<MachineSnapshot> snapshots = createSnapshots();
    EntryId entry = commitEntry();
    revertMajority(snapshots);
    follower.start();
    shard.waitUntilHealthy();
    assertIntactReplicaStops();

    shard.replicas.forEach(SimulatedReplica::powerOff);
    reverted.forEach(SimulatedReplica::wipe);
    if (emptiesFollower) {
      follower.wipe();
    }
    shard.invariants.expireHistory();
    shard.corruptionExpected = true;
    shard.replicas.forEach(SimulatedReplica::start);
    shard.runFor(3000);
    shard.acceptDataLoss();
    shard.waitUntilHealthy();
    assertThat(intact.rebuildCount).isEqualTo(emptiesFollower ? 0 : 1);
    if (emptiesFollower) {
      assertThat(intact.log.getCommitted().index()).isGreaterThan(entry.index());
    }
  }

  /**
   * The primary is among the reverted replicas, and continues its term. The fork shows in the
   * positions if their clocks catch up, and otherwise in an entry that the holder has not purged.
   */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void replicaAcceptsNoSnapshotFromAnotherBranchOfItsTerm(
      boolean advancesClocks, boolean changesPrimary) {
    assertThat(keepsOtherBranch(advancesClocks, /* entryCount= */ 600, changesPrimary)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "K4: a branch that ends before the next sample shows no fork",
      withExceptions = OverwrittenBranchException.class)
  void replicaWithAShortBranchAcceptsNoSnapshotFromAnotherBranchOfItsTerm() {
    if (!keepsOtherBranch(
        /* advancesClocks= */ false, /* entryCount= */ 1, /* changesPrimary= */ false)) {
      throw new OverwrittenBranchException();
    }
  }

  private static final class OverwrittenBranchException extends RuntimeException {}

  private boolean keepsOtherBranch(boolean advancesClocks, int entryCount, boolean changesPrimary) {
    List<SimulatedReplica> majority = shard.getReplicas(0, 1, 2);
    SimulatedReplica holder = shard.getReplica(3);
    List<Runnable> reverts = majority.stream().map(SimulatedReplica::createMemorySnapshot).toList();
    long term = holder.log.getTerm();
    holder.flushEnabled = advancesClocks;
    writeEntries(entryCount, 500);
    long routerPosition = holder.clock.getPosition();
    shard.getReplicas(3, 4).forEach(SimulatedReplica::kill);
    shard.invariants.expireHistory();
    shard.invariants.expireSnapshots();
    shard.network.resetConnections((_, _) -> true);
    reverts.forEach(Runnable::run);
    if (advancesClocks) {
      majority.forEach(replica -> replica.clock.observe(routerPosition));
      shard.runFor(500);
    }
    writeEntries(1200, 500);
    if (shard.getReplica(0).log.getTerm() != term) {
      throw new IllegalStateException("the reverted primary has left term " + term);
    }
    if (changesPrimary) {
      shard.getReplica(0).restart();
      shard.waitUntilHealthy();
    }

    shard.conflictExpected = true;
    holder.start();
    // A holder that sees no fork applies its own commits, which the invariants no longer know.
    holder.stateMachine.setApplySuspended(entryCount == 1);
    EntryId last = holder.log.getLastAppended();
    shard.runFor(70_000);

    return holder.log.getLastAppended().equals(last);
  }
}
