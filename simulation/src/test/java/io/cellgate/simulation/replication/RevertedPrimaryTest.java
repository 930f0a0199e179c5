package io.cellgate.simulation.replication;

import static io.cellgate.core.KnownBugException.runCheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.EntryId;
import io.cellgate.simulation.replication.SimulatedReplica.Backup;
import io.cellgate.simulation.runtime.SimulatedProcess;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The primary is reverted with its memory, too briefly for any clock to show it. */
final class RevertedPrimaryTest {
  private final SimulatedShard shard = SimulatedShard.create();
  private final SimulatedReplica primary = shard.getReplica(0);
  private Cancellable partition;

  private static final class ClosedAboveWriteException extends RuntimeException {}

  /** Returns a write that only {@code holders} have. The reverted primary reaches none of them. */
  private EntryId commitAndRevert(int... holders) {
    Runnable revert = primary.createMemorySnapshot();
    List<SimulatedReplica> holding = shard.getReplicas(holders);
    Cancellable lag = shard.isolate(Stream.concat(Stream.of(primary), holding.stream()).toList());
    EntryId entry = shard.write(primary, 100);
    shard.runFor(80);
    assertThat(primary.log.getCommitted().index()).isGreaterThanOrEqualTo(entry.index());
    shard.network.resetConnections((_, remote) -> remote.equals(primary.machine));
    revert.run();
    lag.cancel();
    partition = shard.isolate(holding);
    return entry;
  }

  /** Appends a branch that is longer than the forgotten one, and returns its last entry. */
  private EntryId writeSecondBranch() {
    return Stream.generate(() -> shard.write(primary, 10)).limit(10).toList().getLast();
  }

  private void waitUntilSynced(int replicaIndex, EntryId entry) {
    shard.waitUntil(
        "the second branch",
        () -> shard.getReplica(replicaIndex).syncedPositions.contains(entry.position()));
  }

  private void assertAllReplicasKeep(EntryId acknowledged, EntryId forked) {
    shard.waitUntilHealthy();
    assertThat(shard.replicas)
        .allMatch(replica -> replica.isVerified() && replica.rebuildCount == 0);
    assertThat(shard.invariants.isCommitted(acknowledged)).isTrue();
    assertThat(shard.invariants.isCommitted(forked)).isFalse();
  }

  @Test
  void primaryIsDeposedAndItsFollowersKeepRunning() {
    long term = primary.log.getTerm();
    EntryId acknowledged = commitAndRevert(1, 2, 3, 4);
    partition.cancel();
    EntryId forked = writeSecondBranch();
    shard.waitUntil("an unverified primary", () -> !primary.isVerified());
    assertThat(primary.log.getTerm()).isEqualTo(term);
    assertAllReplicasKeep(acknowledged, forked);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeOnThreeFollowersOutlastsALongerBranch(boolean losesPower) {
    EntryId acknowledged = commitAndRevert(2, 3, 4);
    EntryId forked = writeSecondBranch();
    waitUntilSynced(1, forked);
    if (losesPower) {
      shard.replicas.forEach(SimulatedReplica::powerOff);
    }
    // The primary thus finds no fork in its own term.
    shard.replicas.forEach(SimulatedReplica::restart);
    partition.cancel();
    assertAllReplicasKeep(acknowledged, forked);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 2000})
  void revertIntoAnEndedTermLosesNoWrite(int delayMillis) {
    Runnable revert = primary.createMemorySnapshot();
    EntryId ownWrite = shard.write(primary, 100);
    primary.log.transferPrimary(2);
    shard.waitUntil("the transfer", () -> shard.getPrimaryIndex() == 2);
    EntryId successorWrite = shard.write(shard.getReplica(2), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(successorWrite));
    shard.runFor(delayMillis);
    shard.network.resetConnections((_, remote) -> remote.equals(primary.machine));
    revert.run();

    assertAllReplicasKeep(successorWrite, writeSecondBranch());
    assertThat(shard.invariants.isCommitted(ownWrite)).isTrue();
  }

  /** The paused follower later reads the appends of both branches. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 500, 3000})
  void followerThatIsPausedDuringARevertJoinsTheCommittedBranch(int pauseMillis) {
    SimulatedProcess paused = shard.getReplica(4).machine.getProcess();
    paused.pause();
    EntryId acknowledged = commitAndRevert(1, 2, 3, 4);
    partition.cancel();
    EntryId forked = writeSecondBranch();
    shard.runFor(pauseMillis);
    paused.resume();

    assertAllReplicasKeep(acknowledged, forked);
  }

  /** Gives replica 4, one of three holders of the returned write, a disk from before that write. */
  private EntryId commitRevertAndRestoreHolder() {
    Backup backup = shard.getReplica(4).createBackup();
    EntryId acknowledged = commitAndRevert(2, 3, 4);
    partition.cancel();
    partition = shard.isolate(shard.getReplicas(2, 3));
    shard.getReplica(4).restore(backup);
    shard.getReplica(4).start();
    return acknowledged;
  }

  @Test
  void restoredFollowerClosesNoPositionAboveAForgottenWrite() {
    EntryId acknowledged = commitRevertAndRestoreHolder();
    SimulatedReplica restored = shard.getReplica(4);
    shard.waitUntil("a known primary", () -> restored.log.getPrimaryIndex() == 0);
    shard.runFor(300);
    assertThat(primary.log.getClosedPosition().position()).isGreaterThan(acknowledged.position());
    assertThat(restored.log.getClosedPosition().position()).isLessThan(acknowledged.position());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoHoldersKeepAWriteAfterTheThirdIsRestored(boolean losesPower) {
    EntryId acknowledged = commitRevertAndRestoreHolder();
    EntryId forked = writeSecondBranch();
    waitUntilSynced(1, forked);
    waitUntilSynced(4, forked);
    // The second branch is on three disks, so it can win an election although it lacks the write.
    shard.invariants.expireCommits();
    if (losesPower) {
      shard.replicas.forEach(SimulatedReplica::powerOff);
    }
    shard.replicas.forEach(SimulatedReplica::restart);
    partition.cancel();
    shard.conflictExpected = true;
    shard.runFor(30_000);
    assertThat(shard.getReplicas(0, 1, 4))
        .allMatch(replica -> replica.log.getCommitted().index() < acknowledged.index());
    assertThat(shard.getReplicas(2, 3))
        .allMatch(replica -> replica.rebuildCount == 0)
        .allMatch(replica -> replica.log.getLastAppended().equals(acknowledged));
  }

  @Test
  @ExpectedToFail(
      value = "K28: the reverted primary's branch could have been committed on the two lost disks",
      withExceptions = KnownBugException.class)
  void shardRestartsAfterARevertAndTheLossOfTwoDisks() {
    EntryId acknowledged = commitAndRevert(1, 2, 3, 4);
    partition.cancel();
    writeSecondBranch();
    shard.waitUntil("an unverified primary", () -> !primary.isVerified());
    shard.getReplicas(3, 4).forEach(SimulatedReplica::wipe);
    shard.getReplicas(3, 4).forEach(SimulatedReplica::start);

    runCheck("expected a primary.*has found a fork of its log", shard::waitUntilHealthy);
    assertThat(shard.invariants.isCommitted(acknowledged)).isTrue();
  }

  /** Returns the last entries of the branches of replicas 1 and 2, and of replicas 0, 3 and 4. */
  private List<EntryId> commitBothBranches() {
    EntryId first = commitAndRevert(1, 2);
    shard.invariants.expireCommits();
    EntryId second = writeSecondBranch();
    shard.waitUntil(
        "the second commit", () -> primary.log.getCommitted().index() >= second.index());
    return List.of(first, second);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shardKeepsTwoCommittedBranchesUntilAnOperatorChoosesOne(boolean keepsFirst) {
    List<EntryId> branches = commitBothBranches();
    partition.cancel();
    shard.assertNoProgress();
    assertThat(shard.replicas).allMatch(SimulatedReplica::isAlive);
    assertThat(shard.getReplica(1).log.getLastAppended()).isEqualTo(branches.getFirst());
    assertThat(shard.getReplica(3).log.getCommittedEntry(branches.getLast().index()).getId())
        .isEqualTo(branches.getLast());
    assertThat(shard.getReplica(3).log.getStatus().problem())
        .contains("a-0 has found a fork of its log", "a-1 has committed another history");

    for (SimulatedReplica replica :
        keepsFirst ? shard.getReplicas(0, 3, 4) : shard.getReplicas(1, 2)) {
      replica.wipe();
      replica.start();
    }
    shard.invariants.expireCommits();
    shard.runFor(3000);
    shard.acceptDataLoss();
    shard.waitUntilHealthy();
    EntryId kept = keepsFirst ? branches.getFirst() : branches.getLast();
    assertThat(shard.replicas)
        .allMatch(replica -> replica.log.getCommittedEntry(kept.index()).getId().equals(kept));
  }

  @Test
  @ExpectedToFail(
      value =
          "L1: a closed position needs no quorum, so it can pass a write that its primary forgot",
      withExceptions = ClosedAboveWriteException.class)
  void laggingFollowerClosesNoPositionAboveAForgottenWrite() {
    EntryId acknowledged = commitAndRevert(2, 3, 4);
    shard.runFor(500);
    if (shard.getReplica(1).log.getClosedPosition().position() >= acknowledged.position()) {
      throw new ClosedAboveWriteException();
    }
  }
}
