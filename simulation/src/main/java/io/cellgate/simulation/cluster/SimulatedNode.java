package io.cellgate.simulation.cluster;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.Node;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.NodeReplication;
import io.cellgate.replication.disk.Disk;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.SimulatedDisk;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.simulation.workload.CounterProgram;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.transport.Network;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A machine that runs the production node, with one or more replicas, on simulated storage. */
public final class SimulatedNode extends Member {
  private final List<ReplicaSpec> specs;
  private final List<HostedReplica> replicas;
  private final SplittableRandom random;
  private DataDirectory data;
  private SimulatedDisk rollbackRecord = new SimulatedDisk();
  private @Nullable SimulatedProcess startedProcess;
  private boolean firstStart = true;

  SimulatedNode(SimulatedCluster cluster, Machine machine, SplittableRandom random) {
    super(cluster, machine);
    this.specs = cluster.getTopology().getHostedReplicas(machine.getId());
    this.replicas =
        IntStream.range(0, specs.size())
            .mapToObj(index -> new HostedReplica(this, specs.get(index), index))
            .toList();
    this.random = random;
    this.data = DataDirectory.createEmpty(specs.size());
  }

  public List<HostedReplica> getReplicas() {
    return replicas;
  }

  HostedReplica getReplica(ReplicaSpec spec) {
    return replicas.get(specs.indexOf(spec));
  }

  public DataDirectory getData() {
    return data;
  }

  @Override
  public void losePower() {
    super.losePower();
    data.log().losePower(random);
    rollbackRecord = new SimulatedDisk();
  }

  /** Kills the process and swaps its data directory for an old one. */
  public void replaceData(DataDirectory replacement) {
    crash();
    data = replacement;
    replicas.forEach(HostedReplica::recordDataLoss);
  }

  /** Returns an action that reverts the machine to its present disks, tmpfs and clock. */
  public Runnable createMachineSnapshot() {
    DataDirectory oldData = data.createBackup();
    SimulatedDisk oldRollbackRecord = rollbackRecord.createBackup();
    Runnable revertMachine = getMachine().createSnapshot();
    return () -> {
      revertMachine.run();
      replaceData(oldData);
      rollbackRecord = oldRollbackRecord;
    };
  }

  /** Kills the process and empties its data directory. */
  public void wipeData() {
    replaceData(DataDirectory.createEmpty(replicas.size()));
  }

  void wipeEngine(HostedReplica replica) {
    data = data.withEmptyEngine(replicas.indexOf(replica));
  }

  /** Kills the process and inverts one bit of its log directory. */
  public void corruptLog() {
    crash();
    data.log().corruptFile(random);
    replicas.forEach(HostedReplica::recordDataLoss);
  }

  @Override
  void runProgram(SimulatedProcess process, Network network, PositionClock clock) {
    process.setExceptionHandler(exception -> handleException(process, exception));
    Disk logDisk =
        data.log().attach(process, bytes -> cluster.getDurabilityCheck().recordSync(specs, bytes));
    Disk recordDisk = rollbackRecord.attach(process, _ -> {});
    boolean createCluster = firstStart;
    firstStart = false;
    Node node =
        new Node(
            cluster.getTopology(),
            getMachine().getId(),
            process,
            network,
            clock,
            CounterProgram::decodeProgram,
            cluster.getConfig().nodeLimits(),
            cluster.getCounters());
    NodeReplication replication =
        NodeReplication.open(
            new NodeReplication.Environment(
                cluster.getTopology(),
                getMachine().getId(),
                process,
                clock,
                logDisk,
                recordDisk,
                cluster.getCounters()),
            cluster.getConfig().replication(),
            createCluster);
    new NodeProgram(this, process, node, replication).startReplicas();
    startedProcess = process;
  }

  /** Does what the node command does with corrupted data. A torn tail must never look like that. */
  private void handleException(SimulatedProcess process, RuntimeException exception) {
    if ((exception instanceof LogCorruptedException && data.log().isCorrupted())
        || (exception instanceof EngineCorruptedException && replicas.size() == 1)) {
      wipeData();
      start();
    } else if (exception instanceof UncheckedIOException
        && data.log().hasWriteErrors()
        && !process.equals(startedProcess)) {
      // A node cannot create its log on a failing disk. It exits, and is started again later.
      crash();
    } else {
      process.reportException(exception);
    }
  }
}
