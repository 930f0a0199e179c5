package io.cellgate.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
import io.cellgate.simulation.replication.SimulatedCopy.Backup;
import org.junit.jupiter.api.Test;

/** Old, empty, damaged and full disks. */
final class DiskRuleTest {
  private final SimulatedShard shard = SimulatedShard.create();

  /** Commits an entry that only the copies 0, 1 and 2 hold, then stops 0 and 1. */
  private EntryId commitOnThreeCopiesAndLoseTwo() {
    shard.getCopies(3, 4).forEach(SimulatedCopy::kill);
    EntryId entry = shard.write(shard.getCopy(0), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    shard.getCopies(0, 1).forEach(SimulatedCopy::kill);
    shard.getCopies(3, 4).forEach(SimulatedCopy::start);
    return entry;
  }

  @Test
  void copyOnAnOldDiskDoesNotVote() {
    SimulatedCopy restored = shard.getCopy(2);
    Backup backup = restored.createBackup();
    commitOnThreeCopiesAndLoseTwo();
    restored.restore(backup);
    restored.start();
    shard.assertNoProgress();
    assertThat(shard.getCopy(3).log.getStatus().problem())
        .isEqualTo(
            "no primary: a quorum is 3 verified copies, or all 5 with at most 2 empty disks; a-0 is"
                + " unreachable, a-1 is unreachable, b-0 has restarted and is unverified, b-1 is"
                + " verified, c-0 is verified");
    shard.getCopy(1).start();
    shard.waitUntilHealthy();
  }

  @Test
  void copyOnAnEmptyDiskDoesNotVoteEvenAfterAnotherRestart() {
    commitOnThreeCopiesAndLoseTwo();
    shard.getCopy(2).wipe();
    shard.getCopy(2).start();
    shard.runFor(1000);
    shard.getCopy(2).restart();
    shard.assertNoProgress();
    assertThat(shard.getCopy(4).log.getStatus().problem()).contains("b-0 has an empty disk");
  }

  @Test
  void acknowledgementsOfAnUnverifiedCopyDoNotCommit() {
    shard.getCopies(2, 3, 4).forEach(SimulatedCopy::powerOff);
    shard.getCopy(2).start();
    shard.runFor(100);
    EntryId entry = shard.write(shard.getCopy(0), 100);
    shard.assertNoProgress();
    assertThat(shard.invariants.isCommitted(entry)).isFalse();
    assertThat(shard.getCopy(2).isVerified()).isFalse();
  }

  @Test
  void processCrashDuringASiteOutageHealsThroughTheMirror() {
    commitOnThreeCopiesAndLoseTwo();
    shard.getCopy(2).restart();
    assertThat(shard.getCopy(2).isVerified()).isTrue();
    shard.waitUntilHealthy();
  }

  @Test
  void oldMirrorVerifiesNothing() {
    shard.getCopy(4).kill();
    shard.runFor(620_000);
    shard.getCopy(4).start();
    assertThat(shard.getCopy(4).isVerified()).isFalse();
    shard.waitUntilHealthy();
  }

  @Test
  void unverifiedStartDeletesTheMirror() {
    SimulatedCopy copy = shard.getCopy(4);
    copy.kill();
    Backup current = copy.createBackup();
    copy.wipe();
    copy.start();
    copy.restore(current);
    copy.start();
    assertThat(copy.isVerified()).isFalse();
  }

  @Test
  void powerLossEverywhereNeedsAllFiveAndSurvivesTwoEmptyDisks() {
    commitOnThreeCopiesAndLoseTwo();
    shard.copies.forEach(SimulatedCopy::powerOff);
    shard.getCopies(0, 1).forEach(SimulatedCopy::wipe);
    shard.getCopies(0, 1, 3, 4).forEach(SimulatedCopy::start);
    shard.assertNoProgress();
    shard.getCopy(2).start();
    shard.waitUntilHealthy();
    assertThat(shard.getPrimaryIndex()).isEqualTo(2);
  }

  @Test
  void threeEmptyDisksWaitForTheOperatorAndThenKeepTheLongestLog() {
    shard.getCopies(0, 1, 2).forEach(SimulatedCopy::wipe);
    shard.getCopies(0, 1, 2).forEach(SimulatedCopy::start);
    shard.assertNoProgress();
    shard.copies.forEach(copy -> copy.log.acceptDataLoss());
    shard.waitUntilHealthy();
    assertThat(shard.getPrimaryIndex()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void copyThatReturnsWithAbandonedEntriesRebuilds() {
    EntryId lost = commitOnThreeCopiesAndLoseTwo();
    shard.getCopy(0).storedState = shard.getCopy(2).stateMachine.getState();
    shard.getCopy(2).wipe();
    shard.getCopy(2).start();
    shard.invariants.forgetCommits();
    shard.getCopy(2).log.acceptDataLoss();
    shard.waitUntilHealthy();
    shard.corruptionExpected = true;
    shard.getCopy(0).start();
    shard.waitUntilHealthy();
    assertThat(shard.getCopy(0).rebuildCount).isOne();
    assertThat(shard.invariants.isCommitted(lost)).isFalse();
  }

  @Test
  void fullDiskStopsAcknowledgingUntilSpaceReturns() {
    SimulatedCopy full = shard.getCopy(2);
    shard.getCopies(3, 4).forEach(SimulatedCopy::kill);
    full.disk.setFull(true);
    EntryId entry = shard.write(shard.getCopy(0), 5000);
    shard.assertNoProgress();
    assertThat(full.log.getStatus().problem()).contains("No space left on device");
    assertThat(shard.getCopy(0).log.getStatus().problem()).startsWith("cannot commit");
    full.disk.setFull(false);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    full.restart();
    assertThat(full.isVerified()).isTrue();
  }
}
