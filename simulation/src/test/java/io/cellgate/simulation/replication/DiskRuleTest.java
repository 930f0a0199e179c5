package io.cellgate.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.simulation.replication.SimulatedReplica.Backup;
import org.junit.jupiter.api.Test;

/** Old, empty, corrupted and full disks. */
final class DiskRuleTest {
  private final SimulatedShard shard = SimulatedShard.create();

  /** Commits an entry that only the replicas 0, 1 and 2 hold, then stops 0 and 1. */
  private EntryId commitOnThreeReplicasAndLoseTwo() {
    shard.getReplicas(3, 4).forEach(SimulatedReplica::kill);
    EntryId entry = shard.write(shard.getReplica(0), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    shard.getReplicas(3, 4).forEach(SimulatedReplica::start);
    return entry;
  }

  @Test
  void replicaOnAnOldDiskDoesNotVote() {
    SimulatedReplica restored = shard.getReplica(2);
    Backup backup = restored.createBackup();
    commitOnThreeReplicasAndLoseTwo();
    restored.restore(backup);
    restored.start();
    shard.assertNoProgress();
    assertThat(shard.getReplica(3).log.getStatus().problem())
        .isEqualTo(
            "no primary: a quorum is 3 verified replicas, or all 5 with at most 2 empty disks; a-0 is"
                + " unreachable, a-1 is unreachable, b-0 has restarted and is unverified, b-1 is"
                + " verified, c-0 is verified; this log has the commits of b-0, c-0");
    shard.getReplica(1).start();
    shard.waitUntilHealthy();
  }

  @Test
  void replicaOnAnEmptyDiskDoesNotVoteEvenAfterAnotherRestart() {
    commitOnThreeReplicasAndLoseTwo();
    shard.getReplica(2).wipe();
    shard.getReplica(2).start();
    shard.runFor(1000);
    shard.getReplica(2).restart();
    shard.assertNoProgress();
    assertThat(shard.getReplica(4).log.getStatus().problem()).contains("b-0 has an empty disk");
  }

  @Test
  void acknowledgementsOfAnUnverifiedReplicaDoNotCommit() {
    shard.getReplicas(2, 3, 4).forEach(SimulatedReplica::powerOff);
    shard.getReplica(2).start();
    shard.runFor(100);
    EntryId entry = shard.write(shard.getReplica(0), 100);
    shard.assertNoProgress();
    assertThat(shard.invariants.isCommitted(entry)).isFalse();
    assertThat(shard.getReplica(2).isVerified()).isFalse();
  }

  @Test
  void processCrashDuringASiteOutageHealsThroughTheRollbackRecord() {
    commitOnThreeReplicasAndLoseTwo();
    shard.getReplica(2).restart();
    assertThat(shard.getReplica(2).isVerified()).isTrue();
    shard.waitUntilHealthy();
  }

  @Test
  void oldRollbackRecordVerifiesNothing() {
    shard.getReplica(4).kill();
    shard.runFor(620_000);
    shard.getReplica(4).start();
    assertThat(shard.getReplica(4).isVerified()).isFalse();
    shard.waitUntilHealthy();
  }

  @Test
  void unverifiedStartDeletesTheRollbackRecord() {
    SimulatedReplica replica = shard.getReplica(4);
    replica.kill();
    Backup current = replica.createBackup();
    replica.wipe();
    replica.start();
    replica.restore(current);
    replica.start();
    assertThat(replica.isVerified()).isFalse();
  }

  @Test
  void longerLogOfAnAbandonedHistoryIsNotVerified() {
    SimulatedReplica replica = shard.getReplica(4);
    Backup older = replica.createBackup();
    shard.runFor(5000);
    replica.kill();
    Backup abandoned = replica.createBackup();
    replica.restore(older);
    replica.start();
    shard.waitUntilHealthy();
    replica.restore(abandoned);
    replica.start();
    assertThat(replica.isVerified()).isFalse();
  }

  @Test
  void powerLossEverywhereNeedsAllFiveAndSurvivesTwoEmptyDisks() {
    commitOnThreeReplicasAndLoseTwo();
    shard.replicas.forEach(SimulatedReplica::powerOff);
    shard.getReplicas(0, 1).forEach(SimulatedReplica::wipe);
    shard.getReplicas(0, 1, 3, 4).forEach(SimulatedReplica::start);
    shard.assertNoProgress();
    shard.getReplica(2).start();
    shard.waitUntilHealthy();
    assertThat(shard.getPrimaryIndex()).isEqualTo(2);
  }

  @Test
  void threeEmptyDisksWaitForTheOperatorAndThenKeepTheLongestLog() {
    shard.getReplicas(0, 1, 2).forEach(SimulatedReplica::wipe);
    shard.getReplicas(0, 1, 2).forEach(SimulatedReplica::start);
    shard.assertNoProgress();
    shard.acceptDataLoss();
    shard.waitUntilHealthy();
    assertThat(shard.getPrimaryIndex()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void eachForcedRecoveryRaisesTheRecoveryEpochEvenFromEmptyDisks() {
    long previousEpoch = getRecoveryEpoch();
    for (int recovery = 0; recovery < 3; recovery++) {
      shard.replicas.forEach(SimulatedReplica::powerOff);
      shard.replicas.forEach(SimulatedReplica::start);
      shard.waitUntilHealthy();
      assertThat(getRecoveryEpoch()).as("after a power loss").isEqualTo(previousEpoch);

      long routerPosition = shard.getReplica(0).clock.getPosition();
      shard.replicas.forEach(SimulatedReplica::wipe);
      shard.invariants.expireCommits();
      for (SimulatedReplica replica : shard.replicas) {
        replica.start();
        replica.clock.observe(routerPosition);
      }
      shard.acceptDataLoss();
      shard.waitUntilHealthy();
      assertThat(getRecoveryEpoch()).isGreaterThan(previousEpoch);
      previousEpoch = getRecoveryEpoch();
    }
  }

  private long getRecoveryEpoch() {
    return RecoveryEpoch.fromTerm(shard.getReplica(0).log.getCommitted().term());
  }

  @Test
  void replicaThatReturnsWithAbandonedEntriesRebuilds() {
    EntryId lost = commitOnThreeReplicasAndLoseTwo();
    shard.getReplica(0).storedState = shard.getReplica(2).stateMachine.getState();
    shard.getReplica(2).wipe();
    shard.getReplica(2).start();
    shard.invariants.expireCommits();
    shard.acceptDataLoss();
    shard.waitUntilHealthy();
    shard.corruptionExpected = true;
    shard.getReplica(0).start();
    shard.waitUntilHealthy();
    assertThat(shard.getReplica(0).rebuildCount).isOne();
    assertThat(shard.invariants.isCommitted(lost)).isFalse();
  }

  @Test
  void entryWhoseSyncFailedBeforeARestartSurvivesAPowerLoss() {
    SimulatedReplica replica = shard.getReplica(2);
    shard.getReplicas(3, 4).forEach(SimulatedReplica::kill);
    shard.runFor(100);
    replica.disk.failSyncs(1);
    EntryId entry = shard.write(shard.getReplica(0), 100);
    shard.waitUntil(
        "the failure", () -> replica.getCounter("replication_log_write_failures_total") == 1);
    replica.restart();
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));

    replica.powerOff();
    replica.start();
    assertThat(replica.log.getStatus().lastIndex()).isGreaterThanOrEqualTo(entry.index());
  }

  @Test
  void replicaWhoseSyncsKeepFailingRebuilds() {
    SimulatedReplica primary = shard.getReplica(0);
    shard.corruptionExpected = true;
    primary.disk.failSyncs(Integer.MAX_VALUE);
    shard.waitUntil("another primary", () -> shard.getPrimaryIndex() > 0);
    shard.waitUntil("the rebuild", () -> primary.rebuildCount == 1);
    shard.waitUntilHealthy();
  }

  @Test
  void fullDiskStopsAcknowledgingUntilSpaceReturns() {
    SimulatedReplica full = shard.getReplica(2);
    shard.getReplicas(3, 4).forEach(SimulatedReplica::kill);
    full.disk.setFull(true);
    EntryId entry = shard.write(shard.getReplica(0), 5000);
    shard.assertNoProgress();
    assertThat(full.log.getStatus().problem()).contains("No space left on device");
    assertThat(shard.getReplica(0).log.getStatus().problem()).startsWith("cannot commit");
    full.disk.setFull(false);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    full.restart();
    assertThat(full.isVerified()).isTrue();
  }
}
