package io.cellgate.simulation.replication;

import io.cellgate.core.file.MemoryFiles;
import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.PartitionedLoop;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.HistoryConflictException;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.NodeReplication;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.replication.RetentionStatus;
import io.cellgate.simulation.replication.ChecksumStateMachine.State;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.MemorySnapshot;
import io.cellgate.simulation.runtime.RaceDetector;
import io.cellgate.simulation.runtime.SimulatedDisk;
import io.cellgate.simulation.runtime.SimulatedPhases;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.transport.PartitionedNetwork;
import io.cellgate.transport.multiplex.Multiplexer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/** One node of a {@link SimulatedShard}: its machine, its disks, its process and its replica. */
final class SimulatedReplica {
  /** Both the log and the state machine's files. */
  record Backup(SimulatedDisk disk, State storedState) {}

  /** The disks and the tmpfs of a machine, at the scheduler's {@code time}. */
  record MachineSnapshot(Backup backup, SimulatedDisk rollbackRecord, long time) {}

  final Machine machine;
  final double clockDrift;
  SimulatedDisk disk = new SimulatedDisk();
  State storedState = State.INITIAL;
  boolean flushEnabled = true;
  MemoryFiles receivedFiles = new ReceivedFiles();
  ReplicatedLog log;
  ChecksumStateMachine stateMachine;
  PositionClock clock;
  Counters counters;
  int rebuildCount;
  HistoryConflictException conflict;

  /** A superset of the positions of all entries that this replica has ever synced. */
  final Set<Long> syncedPositions = new HashSet<>();

  final SimulatedShard shard;

  /** The replica that the placement data gives this node, or null. */
  ReplicaSpec spec;

  private long revertPosition;
  private NodeReplication replication;
  private Multiplexer multiplexer;
  private PartitionedLoop loop;
  private Multiplexer.Endpoint endpoint;

  /** Whether the disk may hold a replica that has been removed. */
  private boolean discardPending;

  private SimulatedDisk rollbackRecord = new SimulatedDisk();

  SimulatedReplica(SimulatedShard shard, String nodeId) {
    this.shard = shard;
    this.spec =
        shard.topology.getReplicas().stream()
            .filter(original -> original.nodeId().equals(nodeId))
            .findAny()
            .orElse(null);
    this.clockDrift = shard.random.nextDouble(-0.02, 0.02);
    this.machine =
        new Machine(
            nodeId, nodeId.substring(0, 1), clockDrift, shard.scheduler, shard.random.split());
    shard.network.addMachine(machine);
  }

  String getId() {
    return machine.getId();
  }

  boolean hasProcess() {
    return machine.getProcess() != null;
  }

  /** Returns whether the node has a process, and that process a replica. */
  boolean isAlive() {
    return hasProcess() && endpoint != null;
  }

  /** Returns whether the node runs with no replica. A later one starts by discarding the disk. */
  boolean isEmpty() {
    return hasProcess() && spec == null && endpoint == null;
  }

  boolean isVerified() {
    return isAlive() && log.canServeReads();
  }

  boolean hasGap() {
    return isAlive() && log.getStatus().gap() != null;
  }

  EntryId getLastBeforeGap() {
    return hasGap() ? log.getStatus().gap().previous() : log.getLastAppended();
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
    loop = createLoop(process);
    NodeReplication.Environment environment =
        new NodeReplication.Environment(
            shard.topology,
            getId(),
            loop,
            clock,
            disk.attach(process, this::recordSyncedPositions),
            rollbackRecord.attach(process, _ -> {}),
            counters,
            () -> 0);
    multiplexer =
        new Multiplexer(process, shard.network.attach(process), shard.topology::getProcessId);
    replication = null;
    endpoint = null;
    try {
      replication =
          NodeReplication.openWithShards(
              environment, shard.options, createCluster, spec == null ? List.of() : List.of(0));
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
      followPlacement();
    } catch (LogCorruptedException exception) {
      handleException(process, exception);
    }
  }

  /** Replaces this node's replica by an empty {@code newSpec}, or by none if that is null. */
  void assign(ReplicaSpec newSpec) {
    spec = newSpec;
    discardPending = true;
    if (hasProcess()) {
      machine.getProcess().execute(this::followPlacement);
    }
  }

  private void followPlacement() {
    if (discardPending) {
      discardPending = false;
      if (endpoint != null) {
        stateMachine.stop();
        endpoint.close();
        endpoint = null;
      }
      storedState = State.INITIAL;
      receivedFiles = new ReceivedFiles();
      replication.discardShard(0);
    }
    if (spec != null && endpoint == null) {
      Multiplexer.Endpoint opened = multiplexer.openEndpoint(spec.id());
      stateMachine = new ChecksumStateMachine(this, machine.getProcess(), clock, shard.invariants);
      log =
          stateMachine.start(
              replication.createLogFactory(
                  spec, shard.drawKnownVoters(), new PartitionedNetwork(loop, opened)));
      endpoint = opened;
    }
  }

  private PartitionedLoop createLoop(SimulatedProcess process) {
    if (!shard.usesParallelPhases) {
      return PartitionedLoop.createUndivided(process);
    }
    RaceDetector detector = new RaceDetector(/* samplingInterval= */ 0, _ -> false);
    return new PartitionedLoop(
        process,
        2,
        new SimulatedPhases(process, /* parallelPercent= */ 100, detector, new LongAdder()));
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
    if (hasProcess()) {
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
    receivedFiles = new ReceivedFiles();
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

  /** Returns an action that reverts the running process, with its memory, disks and clocks. */
  Runnable createMemorySnapshot() {
    State oldState = storedState;
    MemorySnapshot snapshot =
        new MemorySnapshot(
            machine.getProcess(),
            shard.network,
            object -> object instanceof SimulatedReplica || object instanceof LogInvariants);
    return () -> {
      revertPosition = clock.getPosition();
      snapshot.revertMachine();
      storedState = oldState;
    };
  }

  /** Returns whether the process has not been seen verified and caught up since its revert. */
  boolean isBehindItsRevert() {
    if (isVerified()
        && stateMachine.getState().last().position() > revertPosition + ReplicatedLog.LEASE_NANOS) {
      revertPosition = 0;
    }
    return revertPosition > 0;
  }

  void removeRollbackRecord() {
    rollbackRecord.deleteFiles();
  }

  void wipe() {
    restore(new Backup(new SimulatedDisk(), State.INITIAL));
  }

  RetentionStatus getRetentionStatus() {
    return replication.getRetentionStatus();
  }

  private final class ReceivedFiles extends MemoryFiles {
    @Override
    protected long getCapacityBytes() {
      return disk.isFull() ? 0 : Long.MAX_VALUE;
    }
  }

  long getCounter(String name) {
    return counters.getCounter(name).sum();
  }
}
