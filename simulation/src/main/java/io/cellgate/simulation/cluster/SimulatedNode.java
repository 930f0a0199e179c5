package io.cellgate.simulation.cluster;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.Node;
import io.cellgate.node.NodeStatus;
import io.cellgate.node.Replica;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.RaftLog;
import io.cellgate.replication.ReplicationEnvironment;
import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.peer.ClosedPositionExchange;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.SimulatedDisk;
import io.cellgate.simulation.runtime.SimulatedEngineFiles;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.simulation.workload.CounterProgram;
import io.cellgate.transport.Network;
import java.io.UncheckedIOException;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replica of a shard: the production node and log, on simulated storage. */
public final class SimulatedNode extends Member {
  /** A node's data directory. */
  public record DataDirectory(SimulatedDisk log, SimulatedEngineFiles engine) {
    public static DataDirectory createEmpty() {
      return new DataDirectory(new SimulatedDisk(), new SimulatedEngineFiles());
    }

    public void setFull(boolean full) {
      log.setFull(full);
      engine.setFull(full);
    }

    public DataDirectory createBackup() {
      return new DataDirectory(log.createBackup(), engine.createBackup());
    }
  }

  private record Program(SimulatedProcess process, Replica node) {}

  private final ReplicaSpec spec;
  private final SplittableRandom random;
  private DataDirectory data = DataDirectory.createEmpty();
  private SimulatedDisk rollbackRecord = new SimulatedDisk();
  private @Nullable Program program;
  private boolean firstStart = true;
  private boolean lostData;

  SimulatedNode(
      SimulatedCluster cluster, Machine machine, ReplicaSpec spec, SplittableRandom random) {
    super(cluster, machine);
    this.spec = spec;
    this.random = random;
  }

  public int getShard() {
    return spec.shard();
  }

  public DataDirectory getData() {
    return data;
  }

  /** Returns the node's status, or null unless its process is running. */
  public @Nullable NodeStatus findStatus() {
    return program != null && program.process().isRunning() ? program.node().getStatus() : null;
  }

  /** Runs {@code action} on the node's event loop, if it is up. */
  public void execute(Consumer<Replica> action) {
    Program current = program;
    if (current != null) {
      current.process().execute(() -> action.accept(current.node()));
    }
  }

  @Override
  public void losePower() {
    super.losePower();
    data.log().losePower(random);
    rollbackRecord = new SimulatedDisk();
  }

  /** Kills the process and swaps its data directory, for an old one or an empty one. */
  public void replaceData(DataDirectory replacement) {
    crash();
    data = replacement;
    lostData = true;
  }

  /** Kills the process and inverts one bit of its log directory. */
  public void corruptLog() {
    crash();
    data.log().corruptFile(random);
    lostData = true;
  }

  /** Returns whether the replica lost data and has not been seen verified since. */
  public boolean isMissingData() {
    NodeStatus status = findStatus();
    lostData &= status == null || status.role() == NodeStatus.Role.RECOVERING;
    return lostData;
  }

  @Override
  void runProgram(SimulatedProcess process, Network network, PositionClock clock) {
    process.setExceptionHandler(exception -> handleException(process, exception));
    Disk logDisk =
        data.log().attach(process, bytes -> cluster.getDurabilityCheck().recordSync(spec, bytes));
    Disk recordDisk = rollbackRecord.attach(process, _ -> {});
    boolean createCluster = firstStart;
    firstStart = false;
    Node host =
        new Node(
            cluster.getTopology(),
            spec.nodeId(),
            process,
            network,
            clock,
            CounterProgram::decodeProgram,
            cluster.getConfig().nodeLimits(),
            cluster.getCounters());
    Replica node =
        host.startReplica(
            spec,
            data.engine().open(process),
            endpoint ->
                ObservedLog.wrap(
                    RaftLog.createFactory(
                        new ReplicationEnvironment(
                            cluster.getTopology(),
                            spec,
                            process,
                            endpoint,
                            clock,
                            logDisk,
                            recordDisk,
                            new ClosedPositionExchange(cluster.getTopology()),
                            cluster.getCounters()),
                        cluster.getConfig().replication(),
                        createCluster),
                    spec.id(),
                    cluster.getPrimaryCheck(spec.shard()),
                    (position, command) ->
                        cluster
                            .getDurabilityCheck()
                            .recordFragmented(spec.shard(), position, command)));
    program = new Program(process, node);
  }

  /** Does what the node command does with a corrupted log. A torn tail must never look like one. */
  private void handleException(SimulatedProcess process, RuntimeException exception) {
    if (exception instanceof LogCorruptedException && data.log().isCorrupted()) {
      replaceData(DataDirectory.createEmpty());
      start();
    } else if (exception instanceof UncheckedIOException
        && data.log().isFull()
        && !isStarted(process)) {
      // A node cannot create its log on a full disk. It exits, and is started again later.
      crash();
    } else {
      process.reportException(exception);
    }
  }

  private boolean isStarted(SimulatedProcess process) {
    return program != null && program.process().equals(process);
  }
}
