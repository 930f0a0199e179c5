package io.cellgate.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.simulation.replication.SimulatedReplica.Backup;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** After a whole shard was restored, a minority is restored from a later backup. */
final class AbandonedHistoryTest {
  private final SimulatedShard shard = SimulatedShard.create();

  /** What raised the term between the two backups. */
  private enum TermChange {
    FORCED_RECOVERY,
    FEW_ELECTIONS,
    /** More than a log's list of terms holds. */
    MANY_ELECTIONS
  }

  @ParameterizedTest
  @CsvSource({
    "FORCED_RECOVERY, 1",
    "FORCED_RECOVERY, 2",
    "FEW_ELECTIONS, 1",
    "FEW_ELECTIONS, 2",
    "MANY_ELECTIONS, 1",
    "MANY_ELECTIONS, 2"
  })
  void verifiedReplicasKeepTheirHistory(TermChange change, int restoredCount) {
    List<Backup> abandoned = abandonHistory(change);
    EntryId entry = commitEntry();
    for (int index = 0; index < restoredCount; index++) {
      restoreReplica(index, abandoned);
    }
    shard.replicas.subList(0, restoredCount).forEach(SimulatedReplica::start);
    shard.runFor(10_000);

    assertThat(shard.replicas.subList(restoredCount, 5))
        .allMatch(replica -> replica.conflict == null && replica.isVerified());
    assertThat(shard.replicas.subList(0, restoredCount))
        .allMatch(replica -> replica.conflict != null && replica.rebuildCount == 0);
    assertThat(commitEntry().index()).isGreaterThan(entry.index());
  }

  @ParameterizedTest
  @EnumSource(names = {"FORCED_RECOVERY", "FEW_ELECTIONS"})
  void unverifiedReplicasWaitUntilTheRestoredOneIsEmptied(TermChange change) {
    List<Backup> abandoned = abandonHistory(change);
    EntryId entry = commitEntry();
    shard.replicas.forEach(SimulatedReplica::powerOff);
    restoreReplica(0, abandoned);
    shard.replicas.forEach(SimulatedReplica::start);
    shard.assertNoProgress();
    assertThat(shard.replicas).allMatch(replica -> replica.conflict == null);
    assertThat(shard.getReplica(0).log.getStatus().problem())
        .contains("a-1 has committed another history");

    shard.getReplica(0).wipe();
    shard.getReplica(0).start();
    assertThat(commitEntry().index()).isGreaterThan(entry.index());
  }

  @Test
  void replicasThatMissedAForcedRecoveryCompleteAQuorumOfAllFive() {
    List<Backup> backups = createBackups();
    commitEntry();
    shard.replicas.forEach(SimulatedReplica::powerOff);
    for (int index = 0; index < 3; index++) {
      restoreReplica(index, backups);
    }
    shard.invariants.expireCommits();
    forceRecovery();
    shard.replicas.forEach(SimulatedReplica::powerOff);
    shard.corruptionExpected = true;
    shard.replicas.forEach(SimulatedReplica::start);

    shard.waitUntilHealthy();
    assertThat(shard.replicas).allMatch(SimulatedReplica::isVerified);
  }

  @Test
  void forcedRecoveryCountsVerifiedReplicasThatMissedThePreviousOne() {
    shard.getReplicas(2, 3).forEach(SimulatedReplica::kill);
    commitEntry();
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    shard.getReplica(4).wipe();
    shard.invariants.expireCommits();
    shard.getReplicas(2, 3, 4).forEach(SimulatedReplica::start);
    shard.runFor(3000);
    shard.acceptDataLoss();
    EntryId entry = commitEntry();
    shard.getReplica(4).kill();
    shard.runFor(3000);
    shard.corruptionExpected = true;
    shard.getReplicas(0, 1).forEach(SimulatedReplica::start);
    shard.assertNoProgress();
    assertThat(shard.getReplicas(0, 1, 2, 3)).allMatch(SimulatedReplica::isVerified);
    String problem = shard.getReplica(0).log.getStatus().problem();

    shard.acceptDataLoss();
    // Their state machines hold the discarded entry, so the runbook has the command repeated.
    shard.waitUntil(
        "the rebuilds",
        () -> shard.getReplicas(0, 1).stream().allMatch(replica -> replica.rebuildCount == 1));
    shard.runFor(60_000);
    shard.acceptDataLoss();
    assertThat(commitEntry().index()).isGreaterThan(entry.index());
    assertThat(shard.invariants.isCommitted(entry)).isTrue();
    assertThat(problem).contains("counts as an empty disk");
  }

  @Test
  void recoveredReplicasKeepTheirCommitsAgainstAHigherEpochOfAnEarlierRecovery() {
    shard.getReplicas(2, 3).forEach(SimulatedReplica::powerOff);
    shard.runFor(10_000);
    shard.getReplica(4).powerOff();
    forceRecoveryAfterStart(shard.getReplicas(4));
    EntryId abandoned = commitEntry();
    shard.replicas.forEach(SimulatedReplica::powerOff);
    shard.getReplica(4).wipe();
    shard.invariants.expireHistory();
    shard.invariants.expireSnapshots();
    forceRecoveryAfterStart(shard.getReplicas(2, 3, 4));
    // Within the acceptance timeout, but late enough that the abandoned log raises no clock alarm.
    shard.runFor(30_000);
    EntryId entry = commitEntry();
    assertThat(RecoveryEpoch.fromTerm(entry.term()))
        .isLessThan(RecoveryEpoch.fromTerm(abandoned.term()));

    shard.conflictExpected = true;
    shard.corruptionExpected = true;
    shard.getReplicas(0, 1).forEach(SimulatedReplica::start);
    shard.runFor(10_000);

    assertThat(shard.getReplicas(2, 3, 4))
        .allMatch(replica -> replica.conflict == null && replica.rebuildCount == 0);
    assertThat(commitEntry().index()).isGreaterThan(entry.index());
    assertThat(shard.invariants.isCommitted(entry)).isTrue();
  }

  /** Returns backups of a history that the shard has left by a restore of all replicas. */
  private List<Backup> abandonHistory(TermChange change) {
    List<Backup> earlier = createBackups();
    switch (change) {
      case FORCED_RECOVERY -> forceRecovery();
      case FEW_ELECTIONS -> runElections(5);
      case MANY_ELECTIONS -> runElections(80);
    }
    commitEntry();
    List<Backup> later = createBackups();
    for (int index = 0; index < 5; index++) {
      restoreReplica(index, earlier);
    }
    shard.invariants.expireHistory();
    shard.invariants.expireSnapshots();
    shard.conflictExpected = true;
    shard.replicas.forEach(SimulatedReplica::start);
    return later;
  }

  private void forceRecovery() {
    shard.replicas.forEach(SimulatedReplica::powerOff);
    forceRecoveryAfterStart(shard.getReplicas(0, 1, 2));
  }

  private void forceRecoveryAfterStart(List<SimulatedReplica> stoppedReplicas) {
    stoppedReplicas.forEach(SimulatedReplica::start);
    shard.runFor(3000);
    shard.acceptDataLoss();
    shard.waitUntilHealthy();
  }

  private void runElections(int electionCount) {
    for (int election = 0; election < electionCount; election++) {
      shard.getReplica(shard.getPrimaryIndex()).restart();
      shard.waitUntilHealthy();
    }
  }

  /** Returns once the running replicas have stored the commit index too. */
  private EntryId commitEntry() {
    shard.waitUntilHealthy();
    EntryId entry = shard.write(shard.getReplica(shard.getPrimaryIndex()), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    shard.runFor(1000);
    return entry;
  }

  private List<Backup> createBackups() {
    return shard.replicas.stream().map(SimulatedReplica::createBackup).toList();
  }

  private void restoreReplica(int index, List<Backup> backups) {
    shard.getReplica(index).powerOff();
    shard.getReplica(index).restore(backups.get(index));
  }
}
