package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.GapOptions;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.peer.PeerLinks;
import io.cellgate.simulation.fault.GapFaults;
import io.cellgate.simulation.replication.SimulatedReplica.Backup;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.SimulatedDisk;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.transport.Service;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Checks {@link LogInvariants} under random faults, and progress after them. {@code -Dseeds=N} runs
 * more seeds, and {@code -DfirstSeed=S -Dseeds=1 -Dtrace=true} replays one with every message.
 */
final class RandomFaultsTest {
  private static final int FAULT_COUNT = 60;
  private static final int MAX_CORRUPTED_DISKS = 2;

  @Test
  void keepsInvariantsAndRecovers() {
    runSeeds(200, Run::execute);
  }

  @Test
  void keepsInvariantsAndRecoversWhileReplicasMove() {
    runSeeds(60, run -> run.enableMoves().execute());
  }

  @Test
  void keepsInvariantsAndRecoversWhilePrimariesAreReverted() {
    LongAdder revertCount = new LongAdder();
    runSeeds(100, run -> run.enableReverts(revertCount).execute());
    assertThat(revertCount.sum()).isPositive();
  }

  @Test
  void keepsInvariantsAndRecoversWithSurvivorRestarts() {
    runSeeds(40, run -> run.enableSurvivorRestarts().execute());
    runSeeds(20, run -> run.enableSurvivorRestarts().enableMoves().execute());
  }

  @Test
  void keepsInvariantsAndRecoversWhileLogsHaveGaps() {
    runSeeds(100, run -> run.enableLastingGaps().execute());
    runSeeds(30, run -> run.enableLastingGaps().enableMoves().execute());
    runSeeds(20, run -> run.enableLastingGaps().enableSurvivorRestarts().execute());
    runSeeds(20, run -> run.enableLastingGaps().enableReverts(new LongAdder()).execute());
  }

  @Test
  void keepsInvariantsAndRecoversWithSpares() {
    LongAdder faultCount = new LongAdder();
    runSeeds(40, run -> run.enableSpares(faultCount).execute());
    runSeeds(20, run -> run.enableLastingGaps().enableSpares(faultCount).execute());
    assertThat(faultCount.sum()).as("faults while a spare without rows voted").isPositive();
  }

  private static void runSeeds(int defaultSeedCount, Consumer<Run> action) {
    long firstSeed = Long.getLong("firstSeed", 0);
    List<AssertionError> failures =
        LongStream.range(firstSeed, firstSeed + Long.getLong("seeds", defaultSeedCount))
            .parallel()
            .mapToObj(seed -> findFailure(seed, action))
            .flatMap(Optional::stream)
            .toList();
    if (!failures.isEmpty()) {
      throw new AssertionError(
          failures.size() + " seeds failed: " + failures.stream().limit(10).toList(),
          failures.getFirst());
    }
  }

  private static Optional<AssertionError> findFailure(long seed, Consumer<Run> action) {
    try {
      action.accept(new Run(seed));
      return Optional.empty();
    } catch (AssertionError | RuntimeException failure) {
      return Optional.of(new AssertionError("seed " + seed + ": " + failure.getMessage(), failure));
    }
  }

  private static final class Run {
    private final SimulatedShard shard;
    private final SplittableRandom random;
    private final Map<SimulatedReplica, Backup> backups = new HashMap<>();

    /** The replicas whose disks lost data, and that have not been verified since. */
    private final List<SimulatedReplica> corrupted = new ArrayList<>();

    private SimulatedController controller;
    private boolean proposing = true;
    private boolean movesReplicas;
    private boolean isSparePending;
    private boolean restartsSurvivors;
    private PrimaryReverts reverts;
    private LongAdder spareFaultCount;
    private Cancellable slowGaps = Cancellable.NONE;

    Run(long seed) {
      random = new SplittableRandom(~seed);
      shard = new SimulatedShard(seed, random.nextInt(2, 100), SimulatedShard.SMALL_OPTIONS);
    }

    Run enableLastingGaps() {
      shard.options =
          shard.options.withGaps(
              new GapOptions(
                  0,
                  random.nextBoolean() ? 0 : 1 << 30,
                  random.nextInt(4) == 0 ? 64 << 10 : 1 << 30));
      if (random.nextBoolean()) {
        shard.options = shard.options.withRetention(ReplicationOptions.DEFAULT.retention());
      }
      slowGaps = GapFaults.slowFilling(shard.network, shard.scheduler, random);
      return this;
    }

    Run enableMoves() {
      movesReplicas = true;
      return this;
    }

    /** Counts in {@code faultCount} the faults that come while a spare without rows votes. */
    Run enableSpares(LongAdder faultCount) {
      spareFaultCount = faultCount;
      return enableMoves();
    }

    Run enableSurvivorRestarts() {
      restartsSurvivors = true;
      return this;
    }

    Run enableReverts(LongAdder revertCount) {
      reverts = new PrimaryReverts(shard, random, revertCount);
      return this;
    }

    void execute() {
      shard.network.setDuplicationFilter(
          (service, _) -> service == Service.REPLICATION && random.nextInt(100) == 0);
      shard.createCluster().startWrites();
      if (movesReplicas) {
        controller = new SimulatedController(shard.addSpareNodes(), this::drawDuration);
        scheduleProposal();
      }
      // Each run uses a random subset of the faults, so that rare combinations become frequent.
      List<Consumer<SimulatedReplica>> faults = new ArrayList<>(listFaults());
      Collections.shuffle(faults, random);
      int faultKindCount = random.nextInt(2, faults.size() + 1);
      for (int count = 0; count < FAULT_COUNT; count++) {
        corrupted.removeIf(replica -> replica.isVerified() || replica.isEmpty());
        if (reverts != null && corrupted.isEmpty()) {
          reverts.tryRevertPrimary();
        }
        if (restartsSurvivors && random.nextInt(5) == 0) {
          restartSurvivor();
        }
        int primary = shard.getPrimaryIndex();
        int target =
            primary >= 0 && random.nextInt(3) == 0
                ? primary
                : random.nextInt(shard.replicas.size());
        int kind = random.nextInt(faultKindCount);
        shard.scheduler.trace("fault on " + shard.getReplica(target).getId());
        if (spareFaultCount != null
            && shard.replicas.stream()
                .anyMatch(replica -> replica.hasGap() && replica.log.isVotingSpare())) {
          spareFaultCount.increment();
        }
        faults.get(kind).accept(shard.getReplica(target));
        shard.scheduler.runFor(drawDuration() / 2);
      }
      proposing = false;
      slowGaps.cancel();
      shard.runFor(15_000);
      shard.waitUntilHealthy();
      if (movesReplicas) {
        shard.waitUntil("the end of the last move", () -> controller.getCommitted().move() == null);
        shard.waitUntilHealthy();
      }
      assertThat(shard.replicas)
          .filteredOn(shard::isRunningMember)
          .hasSize(5)
          .allMatch(SimulatedReplica::isVerified);
    }

    /** Every replica that considers itself primary gets proposals, safe or not. */
    private void scheduleProposal() {
      shard.scheduler.schedule(
          drawDuration() / 4,
          () -> {
            if (proposing) {
              shard.forEachRunningPrimary(this::proposeChange);
              scheduleProposal();
            }
          });
    }

    private void proposeChange(SimulatedReplica primary) {
      ShardConfiguration current = primary.log.getConfiguration();
      List<ReplicaSpec> voters = new ArrayList<>(current.voters());
      Collections.shuffle(voters, random);
      SimulatedReplica node = shard.getReplica(random.nextInt(shard.replicas.size()));
      if (random.nextInt(20) == 0) {
        primary.log.changeConfiguration(current.withPreference(voters));
      } else if (node.spec == null && spareFaultCount != null) {
        proposeSpare(current, voters.getFirst(), node);
      } else if (node.spec == null) {
        controller.startMove(primary, voters.getFirst(), node);
      }
    }

    /** Cuts off {@code replaced}, often for long enough that its spare votes during faults. */
    private void proposeSpare(
        ShardConfiguration current, ReplicaSpec replaced, SimulatedReplica node) {
      if (current.move() != null || isSparePending) {
        return;
      }
      isSparePending = true;
      Cancellable partition =
          shard.isolate(
              shard.replicas.stream().filter(replica -> replaced.equals(replica.spec)).toList());
      shard.scheduler.schedule(
          MILLISECONDS.toNanos(600),
          () -> {
            isSparePending = false;
            shard.forEachRunningPrimary(primary -> {
              if (node.spec == null) {
                controller.startSpare(primary, replaced, node);
              }
            });
            long durationNanos = node.spec == null ? 0 : random.nextLong(SECONDS.toNanos(14));
            shard.scheduler.schedule(durationNanos, partition::cancel);
          });
    }

    private List<Consumer<SimulatedReplica>> listFaults() {
      return List.of(
          replica -> stopAndRestart(replica, SimulatedReplica::kill),
          replica -> stopAndRestart(replica, SimulatedReplica::powerOff),
          replica -> stopAndRestart(replica, SimulatedReplica::kill, drawSubset()),
          replica -> stopAndRestart(replica, SimulatedReplica::powerOff, shard.replicas),
          replica -> corruptDisk(replica, replica::wipe),
          this::backUpOrRestore,
          this::backUpOrRestore,
          this::corruptFile,
          this::fillDisk,
          this::failSync,
          this::slowDisk,
          this::pause,
          this::stall,
          replica -> undoLater(replica.machine.suspend(/* keepsWallClock= */ true)::cancel),
          _ -> stepWallClocks(),
          this::killAtNextSend,
          replica -> undoLater(shard.isolate(List.of(replica))::cancel),
          _ -> undoLater(shard.isolate(drawSubset())::cancel),
          _ -> undoLater(shard.network.partition(drawLinks())::cancel),
          _ -> undoLater(shard.network.delay(drawLinks(), drawDuration() / 2 + 1)::cancel),
          _ -> shard.network.resetConnections(drawLinks()),
          _ ->
              shard.forEachRunningPrimary(
                  replica -> replica.log.transferPrimary(random.nextInt(5))),
          _ -> shard.forEachRunningPrimary(replica -> replica.stateMachine.serveHighestSnapshot()));
    }

    /** Draws from 1 ms to 8 s, with short durations as likely as long ones. */
    private long drawDuration() {
      return MILLISECONDS.toNanos(1) + random.nextLong(SECONDS.toNanos(8) >> random.nextInt(6));
    }

    private List<SimulatedReplica> drawSubset() {
      return shard.replicas.stream().filter(_ -> random.nextBoolean()).toList();
    }

    private BiPredicate<Machine, Machine> drawLinks() {
      List<Machine> machines = shard.replicas.stream().map(replica -> replica.machine).toList();
      int[] masks = random.ints(machines.size()).toArray();
      return (from, to) -> ((masks[machines.indexOf(from)] >> machines.indexOf(to)) & 1) == 1;
    }

    private void undoLater(Runnable undo) {
      shard.scheduler.schedule(drawDuration(), undo);
    }

    private void stopAndRestart(
        SimulatedReplica replica, Consumer<SimulatedReplica> stop, List<SimulatedReplica> others) {
      stopAndRestart(replica, stop);
      others.forEach(other -> stopAndRestart(other, stop));
    }

    private void stopAndRestart(SimulatedReplica replica, Consumer<SimulatedReplica> stop) {
      shard.forEachRunningPrimary(primary -> primary.stateMachine.serveHighestSnapshot());
      stop.accept(replica);
      undoLater(() -> {
        if (!replica.hasProcess()) {
          replica.disk.setFull(false);
          replica.disk.failSyncs(0);
          replica.start();
        }
      });
    }

    /** Cuts off two replicas, stops a third, and keeps a copy of its disk for later restores. */
    private void restartSurvivor() {
      List<SimulatedReplica> running =
          new ArrayList<>(shard.replicas.stream().filter(SimulatedReplica::isAlive).toList());
      if (running.size() < 3) {
        return;
      }
      Collections.shuffle(running, random);
      Cancellable partition = shard.isolate(running.subList(0, 2));
      SimulatedReplica survivor = running.getLast();
      survivor.restart();
      shard.runFor(random.nextInt(2000, 6000));
      stopAndRestart(
          survivor, random.nextBoolean() ? SimulatedReplica::kill : SimulatedReplica::powerOff);
      backups.put(survivor, survivor.createBackup());
      shard.scheduler.schedule(drawDuration() + drawDuration(), partition::cancel);
    }

    private void corruptDisk(SimulatedReplica replica, Runnable corruption) {
      if (corrupted.size() < MAX_CORRUPTED_DISKS
          && shard.replicas.stream().noneMatch(SimulatedReplica::isBehindItsRevert)) {
        corrupted.add(replica);
        stopAndRestart(
            replica, random.nextBoolean() ? SimulatedReplica::kill : SimulatedReplica::powerOff);
        corruption.run();
      }
    }

    private void backUpOrRestore(SimulatedReplica replica) {
      Backup backup = backups.get(replica);
      if (backup == null || random.nextBoolean()) {
        backups.put(replica, replica.createBackup());
      } else {
        corruptDisk(replica, () -> replica.restore(backup));
      }
    }

    private void corruptFile(SimulatedReplica replica) {
      shard.corruptionExpected = true;
      corruptDisk(replica, () -> replica.disk.corruptFile(random));
    }

    private void fillDisk(SimulatedReplica replica) {
      SimulatedDisk disk = replica.disk;
      disk.setFull(true);
      undoLater(() -> disk.setFull(false));
    }

    private void failSync(SimulatedReplica replica) {
      if (replica.isAlive()) {
        replica.disk.failSyncs(1);
        shard.runFor(random.nextInt(100));
        stopAndRestart(replica, SimulatedReplica::kill);
      }
    }

    private void slowDisk(SimulatedReplica replica) {
      replica.machine.setDiskLatencyNanos(drawDuration() / 4);
      undoLater(() -> replica.machine.setDiskLatencyNanos(MILLISECONDS.toNanos(1)));
    }

    private void pause(SimulatedReplica replica) {
      SimulatedProcess process = replica.machine.getProcess();
      if (process != null) {
        process.pause();
        undoLater(process::resume);
      }
    }

    private void stepWallClocks() {
      long stepNanos = random.nextBoolean() ? drawDuration() : -drawDuration();
      (random.nextBoolean() ? shard.replicas : drawSubset())
          .forEach(replica -> replica.machine.stepWallClock(stepNanos));
    }

    private void stall(SimulatedReplica replica) {
      if (replica.isAlive()) {
        replica.machine.getProcess().stallAtClockRead(random.nextInt(1, 50), drawDuration() / 4);
      }
    }

    /** Cuts the power just after a message has left, which finds promises made before an fsync. */
    private void killAtNextSend(SimulatedReplica replica) {
      Cancellable listener =
          shard.network.addSendListener((sender, _, message) -> {
            if (sender.getMachine().equals(replica.machine)
                && message instanceof PeerLinks.Envelope
                && random.nextInt(10) == 0) {
              stopAndRestart(replica, SimulatedReplica::powerOff);
            }
          });
      undoLater(listener::cancel);
    }
  }
}
