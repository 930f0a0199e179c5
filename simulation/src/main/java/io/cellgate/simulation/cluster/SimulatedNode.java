package io.cellgate.simulation.cluster;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.PartitionedLoop;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.Node;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.NodeReplication;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.disk.Disk;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.SimulatedDisk;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.simulation.workload.CounterProgram;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.storage.RowCache;
import io.cellgate.transport.Network;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A machine that runs the production node, with one or more replicas, on simulated storage. */
public final class SimulatedNode extends Member {
  /** Every replica that the node has ever had, in the order of their engines. */
  private final List<HostedReplica> replicas = new ArrayList<>();

  private final SplittableRandom random;
  private DataDirectory data;
  private SimulatedDisk rollbackRecord = new SimulatedDisk();
  private @Nullable NodeProgram program;
  private boolean firstStart = true;

  SimulatedNode(SimulatedCluster cluster, Machine machine, SplittableRandom random) {
    super(cluster, machine);
    this.random = random;
    this.data = DataDirectory.createEmpty(getReplicas().size());
  }

  /** Returns the node's replicas in the newest topology, which its process may not know yet. */
  public List<HostedReplica> getReplicas() {
    return getSpecs().stream().map(this::getReplica).toList();
  }

  private List<ReplicaSpec> getSpecs() {
    return cluster.getTopology().getHostedReplicas(getMachine().getId());
  }

  HostedReplica getReplica(ReplicaSpec spec) {
    for (HostedReplica replica : replicas) {
      if (replica.getSpec().equals(spec)) {
        return replica;
      }
    }
    replicas.add(new HostedReplica(this, spec, replicas.size()));
    return replicas.getLast();
  }

  boolean hasHadAnotherReplicaOfShard(HostedReplica replica) {
    return replicas.stream().filter(other -> other.getShard() == replica.getShard()).count() > 1;
  }

  /**
   * Returns whether corruption ends the process, as on a node that has only ever had one replica.
   */
  boolean isRebuiltAsAWhole() {
    return replicas.size() == 1;
  }

  /** Returns the committed configuration of {@code shard} if its primary runs here; else null. */
  @Nullable ShardConfiguration findCommittedConfiguration(int shard) {
    return program != null && program.process.isRunning()
        ? program.findCommittedConfiguration(shard)
        : null;
  }

  @Override
  void followTopology() {
    if (program != null && program.process.isAlive()) {
      program.followTopology();
    }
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
        data.log()
            .attach(
                process,
                bytes ->
                    cluster
                        .getDurabilityCheck()
                        .recordSync(
                            getMachine().getSite(),
                            replicas.stream().map(HostedReplica::getShard).toList(),
                            bytes));
    Disk recordDisk = rollbackRecord.attach(process, _ -> {});
    boolean createCluster = firstStart;
    firstStart = false;
    PartitionedLoop loop = cluster.getPartitioning().createLoop(process, cluster.getCounters());
    Node node =
        new Node(
            cluster.getTopology(),
            getMachine().getId(),
            loop,
            network,
            clock,
            CounterProgram::decodeProgram,
            cluster.getConfig().nodeLimits(),
            // Room for a few rows, so that others are evicted and read from the disk.
            _ -> new RowCache(1 << 10),
            cluster.getCounters());
    NodeReplication replication =
        NodeReplication.openWithShards(
            new NodeReplication.Environment(
                cluster.getTopology(),
                getMachine().getId(),
                loop,
                clock,
                logDisk,
                recordDisk,
                cluster.getCounters(),
                () -> 0),
            cluster.getConfig().replication(),
            createCluster,
            getSpecs().stream()
                .filter(spec -> !createCluster || spec.getSerialNumber() == 0)
                .map(ReplicaSpec::shard)
                .toList());
    NodeProgram starting = new NodeProgram(this, process, node, replication);
    starting.followTopology();
    program = starting;
  }

  /** Does what the node command does with corrupted data. A torn tail must never look like that. */
  private void handleException(SimulatedProcess process, RuntimeException exception) {
    if ((exception instanceof LogCorruptedException && data.log().isCorrupted())
        || (exception instanceof EngineCorruptedException && isRebuiltAsAWhole())) {
      wipeData();
      start();
    } else if (exception instanceof UncheckedIOException
        && data.log().hasWriteErrors()
        && (program == null || !process.equals(program.process))) {
      // A node cannot create its log on a failing disk. It exits, and is started again later.
      crash();
    } else {
      process.reportException(exception);
    }
  }
}
