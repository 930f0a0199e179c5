package io.cellgate.simulation.cluster;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.Node;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.NodeReplication;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.replication.disk.Disk;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.SimulatedDisk;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.simulation.workload.CounterProgram;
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

  /** Kills the process and empties its data directory. */
  public void wipeData() {
    replaceData(DataDirectory.createEmpty(replicas.size()));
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
    for (HostedReplica replica : replicas) {
      ReplicaSpec spec = replica.getSpec();
      replica.recordStart(
          process,
          node.startReplica(
              spec,
              replica.getEngineFiles().open(process),
              endpoint -> observeLog(spec, replication.createLogFactory(spec, endpoint))));
    }
    startedProcess = process;
  }

  private ReplicatedLog.Factory observeLog(ReplicaSpec spec, ReplicatedLog.Factory factory) {
    return ObservedLog.wrap(
        factory,
        spec.id(),
        cluster.getPrimaryCheck(spec.shard()),
        (position, command) ->
            cluster.getDurabilityCheck().recordFragmented(spec.shard(), position, command));
  }

  /** Does what the node command does with a corrupted log. A torn tail must never look like one. */
  private void handleException(SimulatedProcess process, RuntimeException exception) {
    if (exception instanceof LogCorruptedException && data.log().isCorrupted()) {
      wipeData();
      start();
    } else if (exception instanceof UncheckedIOException
        && data.log().isFull()
        && !process.equals(startedProcess)) {
      // A node cannot create its log on a full disk. It exits, and is started again later.
      crash();
    } else {
      process.reportException(exception);
    }
  }
}
