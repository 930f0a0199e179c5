package io.cellgate.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.EntryId;
import io.cellgate.simulation.replication.SimulatedReplica.Backup;
import io.cellgate.simulation.replication.SimulatedReplica.MachineSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica restarts while two others are cut off, and its shard has no spare. */
final class RestartDuringSiteLossTest {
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

  @Test
  void survivorsThatStopTogetherRejoinWithoutAReboot() {
    isolateReplicas(0, 1);
    shard.getReplicas(2, 3, 4).forEach(SimulatedReplica::kill);
    stopped.start();
    shard.runFor(3000);
    stopped.restart();
    shard.getReplicas(2, 3).forEach(SimulatedReplica::start);

    waitUntilWriteCommits();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 30_000_000_000L})
  void survivorRejoinsWithoutARebootAfterAWallClockStep(long stepNanos) {
    isolateReplicas(0, 1);
    stopped.kill();
    shard.getReplica(2).restart();
    stopped.machine.stepWallClock(stepNanos);

    stopped.start();

    waitUntilWriteCommits();
  }

  @Test
  void machineThatIsRevertedToItsStopDoesNotCount() {
    Cancellable partition = isolateReplicas(0, 1);
    stopped.kill();
    MachineSnapshot snapshot = stopped.createMachineSnapshot();
    stopped.start();
    shard.waitUntil("the verification", stopped::isVerified);
    partition.cancel();
    Cancellable peerPartition = isolateReplicas(2, 3);
    waitUntilWriteCommits();
    shard.getReplicas(0, 1).forEach(SimulatedReplica::powerOff);
    stopped.machine.rewindClock(stopped.revertTo(snapshot), /* keepsWallClock= */ true);
    peerPartition.cancel();

    stopped.start();

    shard.assertNoProgress();
    assertThat(stopped.isVerified()).isFalse();
  }

  /** Site a stops, then the sites c and b. Only the sites a and c start again (R173). */
  @ParameterizedTest
  @ValueSource(ints = {20_000, 60_000})
  void sitesThatStopInTurnRestartWithoutTheLastOne(int siteDelayMillis) {
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    shard.runFor(siteDelayMillis);
    shard.getReplicas(4, 2, 3).forEach(SimulatedReplica::kill);
    shard.getReplicas(0, 1, 4).forEach(SimulatedReplica::start);

    waitUntilWriteCommits();
  }

  /** Peers of release 1750bcff would verify a copy of the disk that has its stop record. */
  @Test
  void stopRecordOfAnEarlierReleaseCausesOneUnverifiedStart() throws IOException {
    Cancellable partition = isolateReplicas(0, 1);
    stopped.disk.attach(stopped.machine.getProcess(), _ -> {}).openFile("stopped").close();

    stopped.restart();
    shard.assertNoProgress();
    partition.cancel();
    shard.waitUntilHealthy();
    isolateReplicas(0, 1);
    stopped.restart();

    waitUntilWriteCommits();
  }

  /** {@code -Dseeds=N} runs more seeds. {@link LogInvariants} fails if a commit is lost. */
  @Test
  void randomStopsAndRestoredCopiesLoseNoCommit() {
    LongStream.range(0, Long.getLong("seeds", 40))
        .parallel()
        .forEach(RestartDuringSiteLossTest::runSeed);
  }

  private static void runSeed(long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    SimulatedShard shard =
        new SimulatedShard(seed, random.nextInt(2, 100), SimulatedShard.SMALL_OPTIONS)
            .createCluster();
    SimulatedReplica target = shard.getReplica(random.nextInt(5));
    List<SimulatedReplica> others = new ArrayList<>(shard.replicas);
    others.remove(target);
    List<Backup> backups = new ArrayList<>();
    Cancellable partition = Cancellable.NONE;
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
            target.restart();
            shard.runFor(4000);
          }
          target.kill();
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
          }
        } else {
          SimulatedReplica other = others.get(random.nextInt(4));
          other.kill();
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
  }
}
