package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.peer.PeerLinks;
import io.cellgate.simulation.replication.SimulatedCopy.Backup;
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
  private static final int MAX_DAMAGED_DISKS = 2;

  @Test
  void keepsInvariantsAndRecovers() {
    long firstSeed = Long.getLong("firstSeed", 0);
    List<AssertionError> failures =
        LongStream.range(firstSeed, firstSeed + Long.getLong("seeds", 200))
            .parallel()
            .mapToObj(RandomFaultsTest::findFailure)
            .flatMap(Optional::stream)
            .toList();
    if (!failures.isEmpty()) {
      throw new AssertionError(
          failures.size() + " seeds failed: " + failures.stream().limit(10).toList(),
          failures.getFirst());
    }
  }

  private static Optional<AssertionError> findFailure(long seed) {
    try {
      new Run(seed).execute();
      return Optional.empty();
    } catch (AssertionError | RuntimeException failure) {
      return Optional.of(new AssertionError("seed " + seed + ": " + failure.getMessage(), failure));
    }
  }

  private static final class Run {
    private final SimulatedShard shard;
    private final SplittableRandom random;
    private final Map<SimulatedCopy, Backup> backups = new HashMap<>();

    /** The copies whose disks lost data, and that have not been verified since. */
    private final List<SimulatedCopy> damaged = new ArrayList<>();

    Run(long seed) {
      random = new SplittableRandom(~seed);
      shard = new SimulatedShard(seed, random.nextInt(2, 100), SimulatedShard.SMALL_OPTIONS);
    }

    void execute() {
      shard.network.setDuplicationFilter(
          (service, _) -> service == Service.REPLICATION && random.nextInt(100) == 0);
      shard.createCluster().startWrites();
      // Each run uses a random subset of the faults, so that rare combinations become frequent.
      List<Consumer<SimulatedCopy>> faults = new ArrayList<>(listFaults());
      Collections.shuffle(faults, random);
      int faultKindCount = random.nextInt(2, faults.size() + 1);
      for (int count = 0; count < FAULT_COUNT; count++) {
        damaged.removeIf(SimulatedCopy::isVerified);
        int primary = shard.getPrimaryIndex();
        int target = primary >= 0 && random.nextInt(3) == 0 ? primary : random.nextInt(5);
        int kind = random.nextInt(faultKindCount);
        shard.scheduler.trace("fault on " + shard.getCopy(target).getId());
        faults.get(kind).accept(shard.getCopy(target));
        shard.scheduler.runFor(drawDuration() / 2);
      }
      shard.runFor(15_000);
      shard.waitUntilHealthy();
      assertThat(shard.copies).allMatch(SimulatedCopy::isVerified);
    }

    private List<Consumer<SimulatedCopy>> listFaults() {
      return List.of(
          copy -> stopAndRestart(copy, SimulatedCopy::kill),
          copy -> stopAndRestart(copy, SimulatedCopy::powerOff),
          copy -> stopAndRestart(copy, SimulatedCopy::kill, drawSubset()),
          copy -> stopAndRestart(copy, SimulatedCopy::powerOff, shard.copies),
          copy -> damageDisk(copy, copy::wipe),
          this::backUpOrRestore,
          this::backUpOrRestore,
          this::corruptFile,
          this::fillDisk,
          this::slowDisk,
          this::pause,
          this::stall,
          this::killAtNextSend,
          copy -> undoLater(shard.isolate(List.of(copy))::cancel),
          _ -> undoLater(shard.isolate(drawSubset())::cancel),
          _ -> undoLater(shard.network.partition(drawLinks())::cancel),
          _ -> undoLater(shard.network.delay(drawLinks(), drawDuration() / 2 + 1)::cancel),
          _ -> shard.network.resetConnections(drawLinks()),
          _ -> shard.forEachRunningPrimary(copy -> copy.log.transferPrimary(random.nextInt(5))),
          _ -> shard.forEachRunningPrimary(copy -> copy.stateMachine.serveHighestSnapshot()));
    }

    /** Draws from 1 ms to 8 s, with short durations as likely as long ones. */
    private long drawDuration() {
      return MILLISECONDS.toNanos(1) + random.nextLong(SECONDS.toNanos(8) >> random.nextInt(6));
    }

    private List<SimulatedCopy> drawSubset() {
      return shard.copies.stream().filter(_ -> random.nextBoolean()).toList();
    }

    private BiPredicate<Machine, Machine> drawLinks() {
      List<Machine> machines = shard.copies.stream().map(copy -> copy.machine).toList();
      int mask = random.nextInt();
      return (from, to) -> ((mask >> (5 * machines.indexOf(from) + machines.indexOf(to))) & 1) == 1;
    }

    private void undoLater(Runnable undo) {
      shard.scheduler.schedule(drawDuration(), undo);
    }

    private void stopAndRestart(
        SimulatedCopy copy, Consumer<SimulatedCopy> stop, List<SimulatedCopy> others) {
      stopAndRestart(copy, stop);
      others.forEach(other -> stopAndRestart(other, stop));
    }

    private void stopAndRestart(SimulatedCopy copy, Consumer<SimulatedCopy> stop) {
      shard.forEachRunningPrimary(primary -> primary.stateMachine.serveHighestSnapshot());
      stop.accept(copy);
      undoLater(() -> {
        if (!copy.isAlive()) {
          copy.disk.setFull(false);
          copy.start();
        }
      });
    }

    private void damageDisk(SimulatedCopy copy, Runnable damage) {
      if (damaged.size() < MAX_DAMAGED_DISKS) {
        damaged.add(copy);
        stopAndRestart(copy, random.nextBoolean() ? SimulatedCopy::kill : SimulatedCopy::powerOff);
        damage.run();
      }
    }

    private void backUpOrRestore(SimulatedCopy copy) {
      Backup backup = backups.get(copy);
      if (backup == null || random.nextBoolean()) {
        backups.put(copy, copy.createBackup());
      } else {
        damageDisk(copy, () -> copy.restore(backup));
      }
    }

    private void corruptFile(SimulatedCopy copy) {
      shard.corruptionExpected = true;
      damageDisk(copy, () -> copy.disk.corruptFile(random));
    }

    private void fillDisk(SimulatedCopy copy) {
      SimulatedDisk disk = copy.disk;
      disk.setFull(true);
      undoLater(() -> disk.setFull(false));
    }

    private void slowDisk(SimulatedCopy copy) {
      copy.machine.setDiskLatencyNanos(drawDuration() / 4);
      undoLater(() -> copy.machine.setDiskLatencyNanos(MILLISECONDS.toNanos(1)));
    }

    private void pause(SimulatedCopy copy) {
      SimulatedProcess process = copy.machine.getProcess();
      if (process != null) {
        process.pause();
        undoLater(process::resume);
      }
    }

    private void stall(SimulatedCopy copy) {
      if (copy.isAlive()) {
        copy.machine.getProcess().stallAtClockRead(random.nextInt(1, 50), drawDuration() / 4);
      }
    }

    /** Cuts the power just after a message has left, which finds promises made before an fsync. */
    private void killAtNextSend(SimulatedCopy copy) {
      Cancellable listener =
          shard.network.addSendListener((sender, _, message) -> {
            if (sender.getMachine().equals(copy.machine)
                && message instanceof PeerLinks.Envelope
                && random.nextInt(10) == 0) {
              stopAndRestart(copy, SimulatedCopy::powerOff);
            }
          });
      undoLater(listener::cancel);
    }
  }
}
