package io.cellgate.simulation.replication;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.HistoryConflictException;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.NodeReplication;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.simulation.replication.ChecksumStateMachine.State;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.SimulatedDisk;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.transport.Network;
import java.util.HashSet;
import java.util.Set;

/** One replica of a {@link SimulatedShard}: its machine, its disks and its current process. */
final class SimulatedReplica {
  /** Both the log and the state machine's files. */
  record Backup(SimulatedDisk disk, State storedState) {}

  /** The disks and the tmpfs of a machine, at the scheduler's {@code time}. */
  record MachineSnapshot(Backup backup, SimulatedDisk rollbackRecord, long time) {}

  final Machine machine;
  final double clockDrift;
  SimulatedDisk disk = new SimulatedDisk();
  State storedState = State.INITIAL;
  ReplicatedLog log;
  ChecksumStateMachine stateMachine;
  PositionClock clock;
  Counters counters;
  int rebuildCount;
  HistoryConflictException conflict;

  /** A superset of the positions of all entries that this replica has ever synced. */
  final Set<Long> syncedPositions = new HashSet<>();

  private final SimulatedShard shard;
  private final ReplicaSpec spec;
  private SimulatedDisk rollbackRecord = new SimulatedDisk();

  SimulatedReplica(SimulatedShard shard, ReplicaSpec spec) {
    this.shard = shard;
    this.spec = spec;
    this.clockDrift = shard.random.nextDouble(-0.02, 0.02);
    this.machine =
        new Machine(spec.id(), spec.site(), clockDrift, shard.scheduler, shard.random.split());
    shard.network.addMachine(machine);
  }

  String getId() {
    return spec.id();
  }

  boolean isAlive() {
    return machine.getProcess() != null;
  }

  boolean isVerified() {
    return isAlive() && log.isVerified();
  }

  void start() {
    start(/* createCluster= */ false);
  }

  void start(boolean createCluster) {
    SimulatedProcess process = machine.startProcess();
    process.setExceptionHandler(exception -> handleException(process, exception));
    clock =
        new PositionClock(
            process::nanoTime, machine::readWallClock, shard.topology.getInitialPosition());
    counters = new Counters();
    NodeReplication.Environment environment =
        new NodeReplication.Environment(
            shard.topology,
            spec.nodeId(),
            process,
            clock,
            disk.attach(process, this::recordSyncedPositions),
            rollbackRecord.attach(process, _ -> {}),
            counters);
    Network network = shard.network.attach(process);
    stateMachine = new ChecksumStateMachine(this, process, clock, shard.invariants);
    try {
      NodeReplication replication = NodeReplication.open(environment, shard.options, createCluster);
      replication.setConflictHandler((_, found) -> {
        conflict = found;
        if (found.isLossAccepted()) {
          handleException(process, found);
        } else {
          if (!shard.conflictExpected) {
            process.reportException(found);
          }
          kill();
        }
      });
      log = stateMachine.start(replication.createLogFactory(spec, network));
    } catch (LogCorruptedException exception) {
      handleException(process, exception);
    }
  }

  private void recordSyncedPositions(byte[] bytes) {
    long initialPosition = shard.topology.getInitialPosition();
    long window = 0;
    for (byte next : bytes) {
      window = (window << Byte.SIZE) | (next & 0xFF);
      long position = window >= shard.positionJumpNanos ? window - shard.positionJumpNanos : window;
      if (position >= initialPosition && position < 10 * initialPosition) {
        syncedPositions.add(window);
      }
    }
  }

  /** Rebuilds a corrupted replica from its peers, as the node's process does. */
  private void handleException(SimulatedProcess process, RuntimeException exception) {
    if (!(exception instanceof LogCorruptedException || exception.equals(conflict))
        || !shard.corruptionExpected) {
      process.reportException(exception);
    }
    rebuildCount++;
    wipe();
    start();
  }

  void kill() {
    if (isAlive()) {
      machine.getProcess().kill();
    }
  }

  void restart() {
    kill();
    start();
  }

  void powerOff() {
    machine.powerOff();
    disk.losePower(shard.random);
    rollbackRecord = new SimulatedDisk();
  }

  Backup createBackup() {
    return new Backup(disk.createBackup(), storedState);
  }

  /** Kills the process and replaces its disk. The rollback-detection record stays. */
  void restore(Backup backup) {
    kill();
    disk = backup.disk().createBackup();
    storedState = backup.storedState();
  }

  MachineSnapshot createMachineSnapshot() {
    return new MachineSnapshot(
        createBackup(), rollbackRecord.createBackup(), shard.scheduler.getTime());
  }

  /** Kills the process and restores {@code snapshot}, except its clocks. Returns its age. */
  long revertTo(MachineSnapshot snapshot) {
    restore(snapshot.backup());
    rollbackRecord = snapshot.rollbackRecord().createBackup();
    return shard.scheduler.getTime() - snapshot.time();
  }

  void removeRollbackRecord() {
    rollbackRecord.deleteFiles();
  }

  void wipe() {
    restore(new Backup(new SimulatedDisk(), State.INITIAL));
  }

  long getCounter(String name) {
    return counters.getCounter(name).sum();
  }
}
