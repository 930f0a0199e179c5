package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.GapOptions;
import io.cellgate.replication.LogRetention;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.simulation.fault.GapFaults;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Voters that store new entries after a gap. No gap is filled until {@link #blockedFilling} is
 * cancelled, as if the shard were huge. The replicas 0 and 1 are in site a, 2 and 3 in b, and 4 in
 * c.
 */
final class LogGapTest {
  private static final GapOptions NO_DELAY = new GapOptions(0, Long.MAX_VALUE, Long.MAX_VALUE);
  private static final String INSTALLED_IMAGES = "replication_snapshots_installed_total";

  private SimulatedShard shard;
  private Cancellable blockedFilling;

  /** With {@code archivesLog}, no replica needs a copy after its downtime. */
  private void createShard(boolean archivesLog, GapOptions gaps) {
    ReplicationOptions options = SimulatedShard.SMALL_OPTIONS.withGaps(gaps);
    shard =
        new SimulatedShard(
                1, 40, archivesLog ? options.withRetention(LogRetention.create(25, 5)) : options)
            .createCluster();
    blockedFilling = GapFaults.blockFilling(shard.network);
    shard.startWrites();
    shard.runFor(10_000);
  }

  private void startGaps(Consumer<SimulatedReplica> stop, int... indexes) {
    List<SimulatedReplica> replicas = shard.getReplicas(indexes);
    replicas.forEach(stop);
    shard.runFor(10_000);
    replicas.forEach(SimulatedReplica::start);
    shard.runFor(2000);
    assertThat(replicas).allMatch(SimulatedReplica::hasGap);
  }

  private void killSite(String site) {
    shard.replicas.stream()
        .filter(replica -> replica.machine.getSite().equals(site))
        .forEach(SimulatedReplica::kill);
  }

  private EntryId assertCommitWithin5Seconds() {
    int writeCount = shard.writes.size();
    shard.runFor(5000);
    return shard.writes.stream()
        .skip(writeCount)
        .filter(shard.invariants::isCommitted)
        .findFirst()
        .orElseThrow(() -> new AssertionError("no write was committed"));
  }

  private void assertNoCommit() {
    shard.runFor(1000);
    int writeCount = shard.writes.size();
    shard.runFor(5000);
    assertThat(shard.writes.stream().skip(writeCount)).noneMatch(shard.invariants::isCommitted);
  }

  private void fillGaps() {
    blockedFilling.cancel();
    shard.waitUntilHealthy();
  }

  @ParameterizedTest
  @CsvSource({"4, a", "4, b", "3, a", "3, c", "0, b", "1, c"})
  void writesOutlastASiteLossDuringARebuildACopyOrAReplay(int index, String lostSite) {
    for (int cause = 0; cause < 4; cause++) {
      boolean replays = cause >= 2;
      createShard(replays, NO_DELAY);
      startGaps(
          List.<Consumer<SimulatedReplica>>of(
                  SimulatedReplica::wipe,
                  SimulatedReplica::kill,
                  SimulatedReplica::kill,
                  SimulatedReplica::powerOff)
              .get(cause),
          index);
      killSite(lostSite);
      assertCommitWithin5Seconds();
      fillGaps();
      assertThat(shard.getReplica(index).getCounter(INSTALLED_IMAGES)).isEqualTo(replays ? 0 : 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesOutlastASiteLossWhileAWholeSiteCatchesUp(boolean replays) {
    createShard(replays, NO_DELAY);
    startGaps(SimulatedReplica::powerOff, 2, 3);
    killSite("a");
    assertCommitWithin5Seconds();
    fillGaps();
  }

  @Test
  void replicaWithAGapAndTheLongestLogHandsItsEntriesOver() {
    createShard(/* archivesLog= */ false, NO_DELAY);
    startGaps(SimulatedReplica::wipe, 4);
    Cancellable partition = shard.isolate(shard.getReplicas(2, 3));
    EntryId entry = assertCommitWithin5Seconds();
    killSite("a");
    partition.cancel();

    assertCommitWithin5Seconds();
    assertThat(shard.getReplica(4).getCounter("replication_elections_won_with_gap_total"))
        .isEqualTo(1);
    assertThat(shard.getReplica(2).stateMachine.getState().last().index())
        .isGreaterThan(entry.index());
    fillGaps();
  }

  /** The first commit needs all five, and so a copy that only another primary can offer. */
  @Test
  void primaryWithAGapHandsOverToAnUnverifiedVoter() {
    createShard(/* archivesLog= */ false, NO_DELAY);
    startGaps(SimulatedReplica::wipe, 4);
    shard.getReplicas(2, 3).forEach(SimulatedReplica::powerOff);
    assertCommitWithin5Seconds();
    shard.getReplicas(0, 1).forEach(SimulatedReplica::wipe);
    shard.getReplicas(0, 1, 2, 3).forEach(SimulatedReplica::start);
    shard.waitUntil(
        "the election",
        () -> shard.getReplica(4).getCounter("replication_elections_won_with_gap_total") > 0);

    shard.waitUntil("a primary", () -> shard.getPrimaryIndex() >= 0);
    assertCommitWithin5Seconds();
    fillGaps();
  }

  @Test
  void replicaSkipsNothingThatOnlyTwoOthersStore() {
    createShard(/* archivesLog= */ true, NO_DELAY);
    shard.getReplicas(2, 3).forEach(SimulatedReplica::kill);
    EntryId entry = assertCommitWithin5Seconds();
    shard.runFor(5000);
    shard.getReplica(4).wipe();
    shard.getReplica(4).start();
    shard.getReplica(2).start();

    for (int millis = 0; millis < 10_000; millis += 10) {
      shard.runFor(10);
      assertThat(shard.getReplica(2).hasGap())
          .as("a gap over %s, which only site a has", entry)
          .isFalse();
    }
  }

  @Test
  void writeIsNotCommittedWhileOnlyThePrimarysSiteHasItsHistory() {
    createShard(/* archivesLog= */ false, NO_DELAY);
    shard.getReplica(3).kill();
    startGaps(SimulatedReplica::kill, 2);
    shard.getReplica(4).wipe();
    shard.getReplica(4).start();
    shard.getReplica(4).stateMachine.setChunkDelay(HOURS.toNanos(1));

    assertNoCommit();
    blockedFilling.cancel();
    shard.waitUntil("the copy", () -> !shard.getReplica(2).hasGap());
    assertCommitWithin5Seconds();
  }

  @Test
  void restoredReplicaThatHasFailedDoesNotCountAsAHolderOfTheHistory() {
    createShard(/* archivesLog= */ false, NO_DELAY);
    SimulatedReplica restored = shard.getReplica(4);
    SimulatedReplica.Backup backup = restored.createBackup();
    shard.getReplica(3).kill();
    startGaps(SimulatedReplica::kill, 2);
    restored.restore(backup);
    restored.start();
    restored.stateMachine.setChunkDelay(HOURS.toNanos(1));
    shard.runFor(1000);
    restored.kill();

    assertNoCommit();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150, 200})
  void writesOutlastASiteLossJustAfterAGapWasExtended(int delayMillis) {
    createShard(/* archivesLog= */ false, new GapOptions(0, 0, Long.MAX_VALUE));
    startGaps(SimulatedReplica::wipe, 4);
    shard.runFor(5000);
    shard.network.partition(
        (sender, receiver) -> sender.getSite().equals("a") && receiver.getSite().equals("b"));
    shard.runFor(delayMillis);
    killSite("a");
    assertCommitWithin5Seconds();
  }

  @Test
  void replicaThatNeedsACopyKeepsItsUnflushedCommits() {
    createShard(/* archivesLog= */ false, NO_DELAY);
    SimulatedReplica replica = shard.getReplica(4);
    replica.flushEnabled = false;
    EntryId entry = assertCommitWithin5Seconds();
    startGaps(SimulatedReplica::kill, 4);

    assertThat(replica.getLastBeforeGap().index()).isGreaterThanOrEqualTo(entry.index());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gapOutlastsAPowerLossOfAllNodes(boolean replays) {
    createShard(replays, NO_DELAY);
    startGaps(SimulatedReplica::kill, 2, 3);
    shard.replicas.forEach(SimulatedReplica::powerOff);
    shard.replicas.forEach(SimulatedReplica::start);
    shard.runFor(3000);

    assertCommitWithin5Seconds();
    assertThat(shard.getReplicas(2, 3)).allMatch(SimulatedReplica::hasGap);
    fillGaps();
  }

  @Test
  void survivorsRestartDuringASiteLoss() {
    createShard(/* archivesLog= */ false, NO_DELAY);
    startGaps(SimulatedReplica::wipe, 4);
    killSite("a");
    assertCommitWithin5Seconds();
    for (SimulatedReplica survivor : shard.getReplicas(4, 3, 2)) {
      survivor.restart();
      // The replica with the gap may be primary for a moment.
      shard.runFor(5000);
      assertCommitWithin5Seconds();
    }
    assertThat(shard.getReplica(4).hasGap()).isTrue();
    fillGaps();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gapIsFilledWithoutAPrimary(boolean replays) {
    createShard(replays, NO_DELAY);
    startGaps(SimulatedReplica::kill, 4);
    shard.getReplicas(0, 1, 2).forEach(SimulatedReplica::kill);
    shard.runFor(3000);
    blockedFilling.cancel();

    shard.waitUntil("the end of the gap", () -> !shard.getReplica(4).hasGap());
  }

  @Test
  void replayedEntriesReachTheArchiveOfAStoppedReader() {
    createShard(/* archivesLog= */ true, NO_DELAY);
    SimulatedReplica replica = shard.getReplica(4);
    EntryId read = replica.log.getCommitted();
    replica.log.getTail().retainEntries(1, read.index(), read.position(), HOURS.toNanos(1));
    shard.runFor(10_000);
    startGaps(SimulatedReplica::kill, 4);
    killSite("a");
    assertCommitWithin5Seconds();
    fillGaps();
    shard.runFor(10_000);

    shard.stopWrites();
    assertThat(replica.log.getTail().getRetainedIndex()).isLessThanOrEqualTo(read.index());
    for (long index = read.index(); index < replica.log.getCommitted().index(); shard.runFor(1)) {
      var slice = replica.log.getTail().findEntries(index, replica.log.getCommitted().index());
      index = slice == null ? index : slice.entries().getLast().index();
    }
  }

  @Test
  void logAfterAGapStaysNearItsTarget() {
    createShard(/* archivesLog= */ false, new GapOptions(0, 16 << 10, Long.MAX_VALUE));
    startGaps(SimulatedReplica::wipe, 4);
    shard.runFor(60_000);

    assertThat(shard.getReplica(4).disk.getSizeBytes()).isLessThan(200_000);
    killSite("a");
    assertCommitWithin5Seconds();
    fillGaps();
  }

  private void fillLogAfterGapDuringSiteLoss() {
    createShard(/* archivesLog= */ false, new GapOptions(0, 0, 256 << 10));
    startGaps(SimulatedReplica::wipe, 4);
    killSite("a");
    assertCommitWithin5Seconds();
    shard.runFor(30_000);
  }

  @Test
  void logAfterAGapEndsAtItsLimitWhileASiteIsDown() {
    fillLogAfterGapDuringSiteLoss();
    long sizeBytes = shard.getReplica(4).disk.getSizeBytes();
    shard.runFor(30_000);
    assertThat(shard.getReplica(4).disk.getSizeBytes()).isLessThan(sizeBytes + 4096);
    fillGaps();
  }

  @Test
  @ExpectedToFail(
      value = "N58: commits wait for the copy once the log after a gap is at its limit",
      withExceptions = NoCommitException.class)
  void writesOutlastASiteLossAtTheLimitOfTheLogAfterAGap() {
    fillLogAfterGapDuringSiteLoss();
    requireCommitWithin30Seconds();
  }

  @Test
  @ExpectedToFail(
      value = "N58: an emptied replica is verified only by a commit, which needs it",
      withExceptions = NoCommitException.class)
  void writesOutlastASiteLossJustAfterAnEmptiedReplicaHasStarted() {
    loseSiteAfterStart(SimulatedReplica::wipe, /* delayMillis= */ 0);
    requireCommitWithin30Seconds();
  }

  @Test
  @ExpectedToFail(
      value = "N58: a rebooted replica is verified only by a commit, which needs it",
      withExceptions = NoCommitException.class)
  void writesOutlastASiteLossJustAfterARebootedReplicaHasStarted() {
    loseSiteAfterStart(SimulatedReplica::powerOff, /* delayMillis= */ 0);
    requireCommitWithin30Seconds();
  }

  @Test
  void writesOutlastASiteLossJustAfterAKilledReplicaHasStarted() {
    loseSiteAfterStart(SimulatedReplica::kill, /* delayMillis= */ 0);
    assertCommitWithin5Seconds();
  }

  @Test
  void writesOutlastASiteLoss2SecondsAfterAStart() {
    loseSiteAfterStart(SimulatedReplica::wipe, /* delayMillis= */ 2000);
    assertCommitWithin5Seconds();
    loseSiteAfterStart(SimulatedReplica::powerOff, /* delayMillis= */ 2000);
    assertCommitWithin5Seconds();
  }

  /** Site a fails {@code delayMillis} after the start of a replica whose copy cannot end. */
  private void loseSiteAfterStart(Consumer<SimulatedReplica> stop, int delayMillis) {
    createShard(/* archivesLog= */ false, GapOptions.DEFAULT);
    SimulatedReplica replica = shard.getReplica(4);
    stop.accept(replica);
    shard.runFor(10_000);
    replica.start();
    replica.stateMachine.setChunkDelay(HOURS.toNanos(1));
    shard.runFor(delayMillis);
    killSite("a");
  }

  @Test
  @ExpectedToFail(
      value = "N58: a restarted primary has no report of the only other holder of the history",
      withExceptions = NoCommitException.class)
  void writesOutlastARestartOfThePrimaryBesideTwoGaps() {
    restartPrimaryBesideTwoGaps();
    requireCommitWithin30Seconds();
  }

  @Test
  void restartedPrimaryCommitsOnceTheGapsAreFilled() {
    restartPrimaryBesideTwoGaps();
    fillGaps();
    assertCommitWithin5Seconds();
  }

  private void restartPrimaryBesideTwoGaps() {
    createShard(/* archivesLog= */ false, NO_DELAY);
    startGaps(SimulatedReplica::kill, 2, 3);
    killSite("c");
    assertCommitWithin5Seconds();
    shard.getReplica(shard.getPrimaryIndex()).restart();
  }

  private void requireCommitWithin30Seconds() {
    int writeCount = shard.writes.size();
    shard.runFor(30_000);
    if (shard.writes.stream().skip(writeCount).noneMatch(shard.invariants::isCommitted)) {
      throw new NoCommitException();
    }
  }

  /** The link carries 1.5 times the write rate, and the gap is five times the limit. */
  @Test
  void replayEndsAlthoughTheLogAfterItsGapReachesTheLimit() {
    createShard(/* archivesLog= */ true, new GapOptions(0, Long.MAX_VALUE, 1 << 20));
    blockedFilling.cancel();
    shard.stopWrites();
    SimulatedReplica replica = shard.getReplica(4);
    replica.kill();
    writeLargeEntries(/* seconds= */ 13);
    shard.network.limitInboundRate(replica.machine, 600_000);
    replica.start();
    writeLargeEntries(/* seconds= */ 80);

    assertThat(replica.getCounter("replication_log_skips_total")).isPositive();
    assertThat(replica.hasGap()).isFalse();
    assertThat(replica.log.getCommitted().index())
        .isGreaterThan(shard.writes.getLast().index() - 100);
    assertThat(replica.getCounter(INSTALLED_IMAGES)).isZero();

    // A later replay skips again.
    Cancellable partition = shard.isolate(List.of(replica));
    writeLargeEntries(/* seconds= */ 15);
    partition.cancel();
    writeLargeEntries(/* seconds= */ 12);
    assertThat(replica.hasGap()).isTrue();
  }

  @Test
  void replicaSkipsAgainOnceItsDiskHasSpace() {
    loseSiteAfterLowDiskSpace(List.of(20));
    assertCommitWithin5Seconds();
  }

  @Test
  @ExpectedToFail(
      value = "N58: a replica that has twice run out of space skips nothing until it is current",
      withExceptions = NoCommitException.class)
  void writesOutlastASiteLossAfterFreeSpaceHasRunOutTwice() {
    loseSiteAfterLowDiskSpace(List.of(8, 60));
    requireCommitWithin30Seconds();
  }

  private void loseSiteAfterLowDiskSpace(List<Integer> periodSeconds) {
    createShard(/* archivesLog= */ true, NO_DELAY);
    blockedFilling.cancel();
    shard.stopWrites();
    SimulatedReplica replica = shard.getReplica(4);
    replica.kill();
    writeLargeEntries(/* seconds= */ 40);
    shard.network.limitInboundRate(replica.machine, 600_000);
    replica.start();
    writeLargeEntries(/* seconds= */ 3);
    assertThat(replica.hasGap()).isTrue();
    for (int seconds : periodSeconds) {
      replica.disk.setCapacityBytes(replica.disk.getSizeBytes() / 2);
      writeLargeEntries(seconds);
      replica.disk.setCapacityBytes(1L << 40);
      writeLargeEntries(/* seconds= */ 5);
    }
    killSite("a");
    shard.startWrites();
    shard.runFor(5000);
  }

  @Test
  void replayStopsSkippingOnceFreeSpaceHasRunOutTwice() {
    createShard(/* archivesLog= */ true, NO_DELAY);
    blockedFilling.cancel();
    shard.stopWrites();
    SimulatedReplica replica = shard.getReplica(4);
    replica.kill();
    writeLargeEntries(/* seconds= */ 13);
    shard.network.limitInboundRate(replica.machine, 600_000);
    replica.start();
    List<Long> skipCounts = new ArrayList<>();
    for (int period = 0; period < 4; period++) {
      writeLargeEntries(/* seconds= */ 4);
      skipCounts.add(replica.getCounter("replication_log_skips_total"));
      replica.disk.setCapacityBytes(replica.disk.getSizeBytes() / 2);
      writeLargeEntries(/* seconds= */ 8);
      replica.disk.setCapacityBytes(1L << 40);
    }

    assertThat(skipCounts.get(1)).isGreaterThan(skipCounts.get(0));
    assertThat(skipCounts.subList(2, 4)).containsOnly(skipCounts.get(1));
  }

  /** Writes 400 KB a second. */
  private void writeLargeEntries(int seconds) {
    for (int count = 0; count < 50 * seconds; count++) {
      shard.forEachRunningPrimary(primary -> shard.write(primary, 8000));
      shard.runFor(20);
    }
  }

  @Test
  void logAfterAGapLeavesTheSpaceThatTheCopyNeeds() {
    createShard(/* archivesLog= */ false, NO_DELAY);
    shard.snapshotChunkBytes = 100_000;
    startGaps(SimulatedReplica::wipe, 4);
    SimulatedReplica replica = shard.getReplica(4);
    replica.disk.setCapacityBytes(2_200_000);
    killSite("a");
    blockedFilling.cancel();
    shard.waitUntil(
        "the copy", () -> replica.getCounter("replication_snapshot_received_bytes_total") > 0);
    replica.stateMachine.setChunkDelay(HOURS.toNanos(1));
    shard.runFor(15_000);

    assertThat(replica.hasGap()).isTrue();
    assertThat(replica.disk.getSizeBytes()).isLessThan(200_000);
  }

  @Test
  void replicaWithNoSpareDiskSpaceSkipsNothing() {
    createShard(/* archivesLog= */ true, NO_DELAY);
    SimulatedReplica replica = shard.getReplica(4);
    replica.kill();
    replica.disk.setCapacityBytes(replica.disk.getSizeBytes());
    shard.runFor(10_000);
    replica.start();
    replica.disk.setCapacityBytes(1L << 40);
    shard.runFor(1500);

    assertThat(replica.getCounter("replication_log_skips_total")).isZero();
  }

  private static final class NoCommitException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @Test
  void forcedRecoveryKeepsTheEntriesAfterAGapThatASurvivorCanFill() {
    createShard(/* archivesLog= */ false, NO_DELAY);
    startGaps(SimulatedReplica::wipe, 4);
    shard.getReplicas(2, 3).forEach(SimulatedReplica::powerOff);
    EntryId entry = assertCommitWithin5Seconds();
    shard.getReplicas(0, 1, 3).forEach(SimulatedReplica::wipe);
    shard.getReplicas(0, 1, 2, 3).forEach(SimulatedReplica::start);
    shard.assertNoProgress();

    shard.acceptDataLoss();
    fillGaps();
    assertThat(shard.invariants.isCommitted(entry)).isTrue();
    assertThat(shard.getReplica(0).log.getCommitted().index()).isGreaterThan(entry.index());
  }

  @Test
  void forcedRecoveryContinuesBeforeAGapThatNoSurvivorCanFill() {
    createShard(/* archivesLog= */ true, NO_DELAY);
    startGaps(SimulatedReplica::kill, 4);
    SimulatedReplica survivor = shard.getReplica(4);
    EntryId kept = survivor.getLastBeforeGap();
    shard.getReplicas(0, 1, 2, 3).forEach(SimulatedReplica::wipe);
    shard.getReplicas(0, 1, 2, 3).forEach(SimulatedReplica::start);
    shard.assertNoProgress();

    shard.invariants.expireCommits();
    shard.acceptDataLoss();
    assertThat(survivor.log.getLastAppended()).isEqualTo(kept);
    fillGaps();
    assertThat(survivor.rebuildCount).isZero();
    assertThat(survivor.getCounter(INSTALLED_IMAGES)).isZero();
    assertCommitWithin5Seconds();
  }

  @Test
  void delayedForcedRecoveryDiscardsNoLaterCommit() {
    createShard(/* archivesLog= */ false, NO_DELAY);
    EntryId listedLast = shard.getReplica(0).log.getLastAppended();
    long listedPosition = shard.getReplica(0).clock.getPosition();
    startGaps(SimulatedReplica::kill, 2, 3);
    shard.getReplicas(1, 4).forEach(SimulatedReplica::kill);
    EntryId entry = assertCommitWithin5Seconds();
    shard.getReplica(0).kill();
    shard.runFor(3000);

    for (SimulatedReplica replica : shard.getReplicas(2, 3)) {
      replica.log.abandonGapAbove(listedLast, listedPosition);
      replica.log.acceptDataLoss(listedLast, 1);
    }
    shard.getReplicas(1, 4).forEach(SimulatedReplica::start);
    fillGaps();
    assertThat(shard.invariants.isCommitted(entry)).isTrue();
    assertThat(shard.getReplica(4).log.getCommitted().index()).isGreaterThan(entry.index());
  }

  @Test
  void forcedRecoveryJoinsTwoLogsWithDisjointGaps() {
    createShard(/* archivesLog= */ true, NO_DELAY);
    startGaps(SimulatedReplica::kill, 2);
    startGaps(SimulatedReplica::kill, 3);
    EntryId entry = assertCommitWithin5Seconds();
    shard.stopWrites();
    shard.runFor(1000);
    shard.getReplicas(0, 1, 4).forEach(SimulatedReplica::wipe);
    shard.getReplicas(0, 1, 4).forEach(SimulatedReplica::start);
    shard.assertNoProgress();

    shard.acceptDataLoss();
    fillGaps();
    assertThat(shard.invariants.isCommitted(entry)).isTrue();
    assertThat(shard.getReplica(0).log.getCommitted().index()).isGreaterThan(entry.index());
  }
}
