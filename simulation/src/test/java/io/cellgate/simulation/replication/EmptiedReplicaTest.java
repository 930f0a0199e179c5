package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.log.TermStarts;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica has an empty disk while a site is down, so its shard has no primary. */
final class EmptiedReplicaTest {
  private final SimulatedShard shard = SimulatedShard.create();

  /** Commits a write in the sites a and c while b is down, and then empties the replica in c. */
  private EntryId commitEntryAndEmptySiteC(boolean purgesLog) {
    if (purgesLog) {
      shard.startWrites();
      shard.runFor(10_000);
      shard.stopWrites();
    }
    shard.getReplicas(2, 3).forEach(SimulatedReplica::kill);
    shard.runFor(100);
    EntryId entry = shard.write(shard.getReplica(0), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    shard.getReplica(4).wipe();
    shard.runFor(3000);
    shard.getReplica(4).start();
    return entry;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forcedRecoveryAfterTheLossOfSiteAKeepsTheWrite(boolean purgesLog) {
    EntryId entry = commitEntryAndEmptySiteC(purgesLog);
    shard.runFor(20_000);
    assertThat(shard.getReplica(4).getCounter("replication_snapshots_installed_total"))
        .isEqualTo(purgesLog ? 1 : 0);
    shard.getReplicas(0, 1).forEach(SimulatedReplica::wipe);
    shard.getReplica(4).powerOff();
    shard.getReplicas(2, 3, 4).forEach(SimulatedReplica::start);
    shard.assertNoProgress();
    assertThat(shard.getReplica(4).log.getStatus().emptyDisk()).isTrue();

    shard.acceptDataLoss();
    shard.waitUntilHealthy();
    assertThat(shard.invariants.isCommitted(entry)).isTrue();
    assertThat(shard.getReplica(2).log.getCommitted().index()).isGreaterThan(entry.index());
  }

  /** The restart follows the first moment at which {@code force-recovery} can return. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forcedRecoveryOutlastsARestartOnceThreeVotersAreVerified(boolean losesPower) {
    shard.getReplicas(2, 3, 4).forEach(SimulatedReplica::wipe);
    shard.getReplicas(2, 3, 4).forEach(SimulatedReplica::start);
    shard.assertNoProgress();
    shard.acceptDataLoss();
    shard.waitUntil(
        "a primary and three verified voters",
        () ->
            shard.getPrimaryIndex() >= 0
                && shard.replicas.stream().filter(SimulatedReplica::isVerified).count() >= 3);

    shard.replicas.forEach(losesPower ? SimulatedReplica::powerOff : SimulatedReplica::kill);
    shard.replicas.forEach(SimulatedReplica::start);

    shard.waitUntilHealthy();
    EntryId entry = shard.write(shard.getReplica(shard.getPrimaryIndex()), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 3500, 4000, 4500, 20_000})
  void siteThatReturnsDuringOrAfterTheFetchRestartsTheShard(int downtimeMillis) {
    EntryId entry = commitEntryAndEmptySiteC(/* purgesLog= */ true);
    shard.runFor(downtimeMillis);
    shard.getReplicas(2, 3).forEach(SimulatedReplica::start);

    shard.waitUntilHealthy();
    assertThat(shard.invariants.isCommitted(entry)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptiedReplicaFetchesTheWriteFromARebootedSite(boolean purgesLog) {
    EntryId entry = commitEntryAndEmptySiteC(purgesLog);
    shard.getReplicas(0, 1).forEach(SimulatedReplica::powerOff);
    shard.getReplicas(0, 1).forEach(SimulatedReplica::start);
    shard.runFor(20_000);

    assertThat(shard.getReplica(4).log.getLastAppended().index())
        .isGreaterThanOrEqualTo(entry.index());
  }

  @Test
  void siteLossDuringARebuildStopsWritesForAtMost30Seconds() {
    shard.startWrites();
    shard.runFor(10_000);
    SimulatedReplica emptied = shard.getReplica(4);
    emptied.wipe();
    emptied.start();
    emptied.stateMachine.setChunkDelay(MILLISECONDS.toNanos(300));
    shard.waitUntil(
        "the start of the copy",
        () -> emptied.getCounter("replication_snapshot_received_bytes_total") > 0);
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    shard.runFor(30_000);

    assertThat(shard.getPrimaryIndex()).isNotNegative();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logOfReplicasThatMissedAForcedRecoveryDisplacesNoRecoveredWrite(boolean purgesLog) {
    commitEntryAndEmptySiteC(purgesLog);
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    shard.invariants.expireHistory();
    shard.getReplicas(2, 3).forEach(SimulatedReplica::start);
    shard.runFor(3000);
    shard.acceptDataLoss();
    shard.waitUntilHealthy();
    EntryId entry = shard.write(shard.getReplica(shard.getPrimaryIndex()), 100);
    shard.runFor(2000);
    shard.getReplicas(2, 3).forEach(SimulatedReplica::kill);
    shard.getReplica(4).wipe();
    shard.invariants.expireHistory();
    shard.getReplicas(0, 1, 4).forEach(SimulatedReplica::start);
    shard.runFor(20_000);
    assertThat(shard.getReplica(4).log.getLastAppended())
        .isEqualTo(shard.getReplica(0).log.getLastAppended());

    shard.corruptionExpected = true;
    shard.getReplicas(2, 3).forEach(SimulatedReplica::start);
    shard.assertNoProgress();
    // As the runbook says, the command is repeated once the replicas with extra commits are empty.
    shard.acceptDataLoss();
    shard.runFor(60_000);
    shard.acceptDataLoss();
    shard.waitUntilHealthy();

    assertThat(shard.getReplicas(2, 3)).allMatch(replica -> replica.rebuildCount == 0);
    assertThat(shard.replicas)
        .allMatch(replica ->
            !replica.log.getCommittedHistory().termStarts().excludesEntry(entry, TermStarts.NONE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicaWithAnOldDiskFetchesTheWriteAndStaysUnverified(boolean purgesLog) {
    SimulatedReplica restored = shard.getReplica(4);
    SimulatedReplica.Backup backup = restored.createBackup();
    EntryId entry = commitEntryAndEmptySiteC(purgesLog);
    restored.restore(backup);
    restored.start();
    shard.runFor(20_000);

    assertThat(restored.log.getLastAppended().index()).isGreaterThanOrEqualTo(entry.index());
    assertThat(restored.isVerified()).isFalse();
    shard.assertNoProgress();
  }

  /** Isolates the replica in site c as primary, and lets it append {@code entryCount} entries. */
  private Cancellable appendOnlyInSiteC(int entryCount) {
    SimulatedReplica isolated = shard.getReplica(4);
    shard.getReplica(0).log.transferPrimary(4);
    shard.waitUntil("the transfer", () -> shard.getPrimaryIndex() == 4);
    Cancellable partition = shard.isolate(List.of(isolated));
    for (int count = 0; count < entryCount; count++) {
      shard.write(isolated, 1);
    }
    return partition;
  }

  /** With 1,000 replaced entries, the old log is longer than the source's. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void replicaWhoseOldDiskEndsInAReplacedEntryFetchesTheWrite(int replacedCount) {
    SimulatedReplica restored = shard.getReplica(4);
    shard.replicas.forEach(replica -> replica.flushEnabled = false);
    Cancellable partition = appendOnlyInSiteC(replacedCount);
    shard.runFor(3000);
    SimulatedReplica.Backup backup = restored.createBackup();
    partition.cancel();
    shard.waitUntil("the failback", () -> shard.getPrimaryIndex() == 0);
    shard.waitUntilHealthy();
    EntryId entry = commitEntryAndEmptySiteC(/* purgesLog= */ false);
    restored.restore(backup);
    restored.start();
    shard.runFor(20_000);

    assertThat(List.of(entry, restored.log.getLastAppended()))
        .isSortedAccordingTo(EntryId.LOG_ORDER);
    assertThat(restored.isVerified()).isFalse();

    shard.getReplicas(0, 1).forEach(SimulatedReplica::wipe);
    restored.powerOff();
    shard.getReplicas(2, 3, 4).forEach(SimulatedReplica::start);
    shard.assertNoProgress();
    shard.acceptDataLoss();
    shard.waitUntilHealthy();
    assertThat(shard.invariants.isCommitted(entry)).isTrue();
  }

  /** The source's later term has no commit, so a primary could still commit the earlier entry. */
  @Test
  void uncommittedEntryOfALaterTermReplacesNoEntry() {
    SimulatedReplica rebooted = shard.getReplica(4);
    Cancellable partition = appendOnlyInSiteC(1);
    long term = rebooted.log.getTerm();
    shard.waitUntil(
        "an entry of a later term", () -> shard.getReplica(0).log.getLastAppended().term() > term);
    shard.getReplicas(2, 3).forEach(SimulatedReplica::kill);
    shard.runFor(3000);
    EntryId last = rebooted.log.getLastAppended();
    rebooted.powerOff();
    partition.cancel();
    rebooted.start();
    shard.runFor(20_000);

    assertThat(rebooted.log.getLastAppended()).isEqualTo(last);
  }
}
