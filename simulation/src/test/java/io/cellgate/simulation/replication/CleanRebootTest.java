package io.cellgate.simulation.replication;

import static io.cellgate.core.KnownBugException.runCheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.EntryId;
import io.cellgate.simulation.replication.SimulatedReplica.Backup;
import io.cellgate.simulation.replication.SimulatedReplica.MachineSnapshot;
import io.cellgate.simulation.runtime.Machine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica is stopped cleanly while two others are cut off. */
final class CleanRebootTest {
  private final SimulatedShard shard = SimulatedShard.create();
  private final SimulatedReplica stopped = shard.getReplica(4);

  private Cancellable isolateReplicas(int... indexes) {
    Cancellable partition = shard.isolate(shard.getReplicas(indexes));
    shard.runFor(35_000);
    return partition;
  }

  private void waitUntilWriteCommits() {
    shard.runFor(5000);
    assertThat(shard.getPrimaryIndex()).as("the primary").isNotNegative();
    EntryId entry = shard.write(shard.getReplica(shard.getPrimaryIndex()), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
  }

  /** Commits a write without the witnesses, loses its holders, and restores the stopped one. */
  private void assertRestoredDiskDoesNotCount(Backup backup, int... witnessIndexes) {
    Cancellable partition = isolateReplicas(witnessIndexes);
    waitUntilWriteCommits();
    shard.replicas.stream()
        .filter(replica -> !shard.getReplicas(witnessIndexes).contains(replica))
        .forEach(SimulatedReplica::powerOff);
    partition.cancel();
    stopped.restore(backup);
    stopped.start();

    shard.assertNoProgress();
    assertThat(stopped.isVerified()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100, 3000, 500_000})
  void eachSurvivorRejoinsAfterRepeatedReboots(int downtimeMillis) {
    isolateReplicas(0, 1);

    for (SimulatedReplica survivor : shard.getReplicas(2, 2, 3, 4, 2)) {
      survivor.shutDown();
      shard.runFor(downtimeMillis);
      survivor.start();
      waitUntilWriteCommits();
    }
  }

  @Test
  void survivorRejoinsAfterARebootThatAdvancesItsPositionClock() {
    isolateReplicas(0, 1);
    stopped.shutDown();
    stopped.machine.stepWallClock(-60_000_000_000L);
    shard.runFor(30_000);

    stopped.start();

    waitUntilWriteCommits();
  }

  @Test
  void currentDiskRejoinsAfterAnOutdatedImageWasRefused() {
    isolateReplicas(0, 1);
    stopped.shutDown();
    Backup outdated = stopped.createBackup();
    stopped.start();
    waitUntilWriteCommits();
    stopped.shutDown();
    Backup current = stopped.createBackup();
    stopped.restore(outdated);
    stopped.start();
    shard.assertNoProgress();
    String problem = stopped.log.getStatus().problem();

    stopped.shutDown();
    stopped.restore(current);
    stopped.start();

    waitUntilWriteCommits();
    assertThat(problem).contains("b-0 does not confirm", "this replica has run since the stop");
  }

  @Test
  void survivorsThatStopTogetherRejoinWithoutAReboot() {
    isolateReplicas(0, 1);
    shard.getReplicas(2, 3, 4).forEach(SimulatedReplica::stopCleanly);
    stopped.start();
    shard.runFor(3000);
    stopped.restart();
    shard.getReplicas(2, 3).forEach(SimulatedReplica::start);

    waitUntilWriteCommits();
  }

  /** The restarted witness confirms no stop record, so only the rollback record can verify. */
  @ParameterizedTest
  @ValueSource(longs = {0, 30_000_000_000L})
  void survivorRejoinsWithoutARebootAfterAWallClockStep(long stepNanos) {
    isolateReplicas(0, 1);
    stopped.stopCleanly();
    shard.getReplica(2).restart();
    stopped.machine.stepWallClock(stepNanos);

    stopped.start();

    waitUntilWriteCommits();
  }

  @Test
  void machineThatIsRevertedToItsCleanStopDoesNotCount() {
    Cancellable partition = isolateReplicas(0, 1);
    stopped.stopCleanly();
    MachineSnapshot snapshot = stopped.createMachineSnapshot();
    stopped.start();
    shard.waitUntil("the verification", stopped::isVerified);
    partition.cancel();
    Cancellable witnessPartition = isolateReplicas(2, 3);
    waitUntilWriteCommits();
    shard.getReplicas(0, 1).forEach(SimulatedReplica::powerOff);
    stopped.machine.rewindClock(stopped.revertTo(snapshot), /* keepsWallClock= */ true);
    witnessPartition.cancel();

    stopped.start();

    shard.assertNoProgress();
    assertThat(stopped.isVerified()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyOfTheStoppedDiskDoesNotCountAfterTheReplicaHasRejoined(boolean reboots) {
    Cancellable partition = isolateReplicas(0, 1);
    stopped.stopCleanly();
    Backup backup = stopped.createBackup();
    if (reboots) {
      stopped.powerOff();
    }
    stopped.start();
    shard.waitUntil("the verification", stopped::isVerified);
    // The witnesses hear nothing from site a, and receive no entry.
    partition.cancel();
    assertRestoredDiskDoesNotCount(backup, 2, 3);
  }

  @Test
  void copyOfTheStoppedDiskDoesNotCountAfterAPrimaryHasVerifiedTheReplica() {
    Cancellable partition = isolateReplicas(0, 1);
    stopped.shutDown();
    Backup backup = stopped.createBackup();
    partition.cancel();
    Cancellable linkFailure =
        shard.network.partition((from, to) ->
            List.of(from, to).contains(stopped.machine)
                && List.of(from.getSite(), to.getSite()).contains("b"));
    shard.waitUntil("the failback", () -> shard.getPrimaryIndex() == 0);
    stopped.start();
    shard.waitUntil("the verification", stopped::isVerified);
    linkFailure.cancel();

    assertRestoredDiskDoesNotCount(backup, 2, 3);
  }

  @Test
  void copyOfTheStoppedDiskDoesNotCountAfterAWitnessHasVerifiedTheReplicaInItsTerm() {
    Cancellable partition = isolateReplicas(2, 3);
    long term = stopped.log.getTerm();
    partition.cancel();
    stopped.shutDown();
    Backup backup = stopped.createBackup();
    // The replica asks neither witness while it reaches only one.
    List<Machine> ends = List.of(stopped.machine, shard.getReplica(1).machine);
    Cancellable linkFailure =
        shard.network.partition((from, to) -> ends.contains(from) && ends.contains(to));
    stopped.start();
    shard.waitUntil("the verification", stopped::isVerified);
    linkFailure.cancel();
    assertThat(stopped.log.getTerm()).isEqualTo(term);

    assertRestoredDiskDoesNotCount(backup, 0, 1);
  }

  @Test
  void rollbackRecordVerifiesNothingBeforeAWitnessHasAnswered() {
    Cancellable partition = isolateReplicas(0, 1);
    stopped.stopCleanly();
    Cancellable witnessPartition = shard.isolate(shard.getReplicas(2, 3));
    partition.cancel();
    stopped.start();
    shard.assertNoProgress();

    witnessPartition.cancel();

    shard.waitUntilHealthy();
  }

  /** Site a stops, then the replica in site c, then site b. Only the sites a and c start again. */
  private void restartWithoutWitnesses(int siteDelayMillis) {
    shard.getReplicas(0, 1).forEach(SimulatedReplica::stopCleanly);
    shard.runFor(siteDelayMillis);
    shard.getReplicas(4, 2, 3).forEach(SimulatedReplica::stopCleanly);
    shard.getReplicas(0, 1, 4).forEach(SimulatedReplica::start);
  }

  @Test
  void sitesThatStopInTurnRestartWithoutTheLastOne() {
    restartWithoutWitnesses(20_000);

    waitUntilWriteCommits();
  }

  @Test
  @ExpectedToFail(
      value = "R173: a replica with a stop record waits for a witness",
      withExceptions = KnownBugException.class)
  void replicaThatStoppedDuringASiteLossRestartsAtOnceWithoutItsWitnesses() {
    restartWithoutWitnesses(60_000);

    runCheck("the primary.* -1 ", this::waitUntilWriteCommits);
  }

  @Test
  void replicaCountsWithoutItsWitnessesOnlyOnceTheyNoLongerConfirmItsRecord() {
    Cancellable partition = isolateReplicas(0, 1);
    stopped.stopCleanly();
    Backup backup = stopped.createBackup();
    Cancellable witnessPartition = shard.isolate(shard.getReplicas(2, 3));
    partition.cancel();
    stopped.start();
    shard.runFor(600_000);
    assertThat(stopped.log.getStatus().problem()).contains("waits for b-0 or b-1");
    shard.runFor(80_000);
    waitUntilWriteCommits();

    shard.getReplicas(0, 1, 4).forEach(SimulatedReplica::powerOff);
    witnessPartition.cancel();
    stopped.restore(backup);
    stopped.start();

    shard.assertNoProgress();
  }

  /** {@code -Dseeds=N} runs more seeds. {@link LogInvariants} fails if a commit is lost. */
  @Test
  void randomStopsAndRestoredCopiesLoseNoCommit() {
    long rejoinCount =
        LongStream.range(0, Long.getLong("seeds", 40))
            .parallel()
            .map(CleanRebootTest::runSeed)
            .sum();

    assertThat(rejoinCount).isPositive();
  }

  /** Returns how often a rebooted replica was verified while two others were cut off. */
  private static long runSeed(long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    SimulatedShard shard =
        new SimulatedShard(seed, random.nextInt(2, 100), SimulatedShard.SMALL_OPTIONS)
            .createCluster();
    SimulatedReplica target = shard.getReplica(random.nextInt(5));
    List<SimulatedReplica> others = new ArrayList<>(shard.replicas);
    others.remove(target);
    List<Backup> backups = new ArrayList<>();
    Cancellable partition = Cancellable.NONE;
    long rejoinCount = 0;
    try {
      for (int step = 0; step < 40; step++) {
        shard.forEachRunningPrimary(primary -> shard.write(primary, 100));
        shard.runFor(random.nextInt(random.nextInt(3) == 0 ? 500 : 8000));
        int action = random.nextInt(8);
        if (action < 3) {
          // The target moves between the two pairs, or they swap a member, or all are connected.
          partition.cancel();
          Collections.rotate(others, random.nextInt(5) == 0 ? 1 : 2);
          partition =
              action == 0 && random.nextBoolean()
                  ? Cancellable.NONE
                  : shard.isolate(others.subList(0, 2));
        } else if (action < 7) {
          if (random.nextBoolean()) {
            // A process that has never heard from two voters need not wait to take them for lost.
            target.restart();
            shard.runFor(4000);
          }
          target.stopCleanly();
          backups.add(target.createBackup());
          boolean reboots = random.nextBoolean();
          if (reboots) {
            target.powerOff();
          }
          if (action == 6) {
            target.restore(backups.get(Math.max(0, backups.size() - 2 - random.nextInt(2))));
          }
          if (random.nextInt(3) == 0) {
            partition.cancel();
            Collections.rotate(others, 2);
            partition = shard.isolate(others.subList(0, 2));
          }
          target.start();
          if (reboots && !partition.equals(Cancellable.NONE)) {
            shard.runFor(random.nextInt(1000));
            rejoinCount += target.isVerified() ? 1 : 0;
          }
        } else {
          SimulatedReplica other = others.get(random.nextInt(4));
          other.stopCleanly();
          if (random.nextInt(3) == 0) {
            other.powerOff();
          }
          other.start();
        }
      }
      partition.cancel();
      shard.waitUntilHealthy();
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
    }
    return rejoinCount;
  }
}
