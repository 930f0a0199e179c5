package io.cellgate.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.CoalescedTimer;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.node.primary.PrimaryQueue;
import io.cellgate.node.read.ReadQueue;
import io.cellgate.node.service.ProgramRunner;
import io.cellgate.node.service.RequestMemory;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.storage.Engine;
import io.cellgate.transport.Network;
import io.cellgate.transport.Service;
import io.cellgate.transport.multiplex.Multiplexer;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/** Hosts replicas of any number of shards on one event loop, with shared queues and connections. */
public final class Node {
  private static final long MIN_MAINTENANCE_INTERVAL_NANOS = MILLISECONDS.toNanos(80);
  private static final long MAX_MAINTENANCE_INTERVAL_NANOS = MILLISECONDS.toNanos(150);

  private final Map<String, Replica> replicasById = new LinkedHashMap<>();
  private final Multiplexer multiplexer;
  private final NodeResources resources;

  public Node(
      Topology topology,
      String id,
      EventLoop loop,
      Network network,
      PositionClock clock,
      ShardProgram.Decoder decoder,
      NodeLimits limits,
      Counters counters) {
    this.multiplexer = new Multiplexer(loop, network, topology::getProcessId);
    this.resources =
        new NodeResources(
            topology,
            loop,
            clock,
            new ProgramRunner(decoder),
            new ReadQueue(loop, id, counters),
            new PrimaryQueue(loop),
            new RequestMemory(limits.historyBytes()),
            new NodeReporter(loop, clock),
            new CoalescedTimer(
                loop,
                MIN_MAINTENANCE_INTERVAL_NANOS,
                MAX_MAINTENANCE_INTERVAL_NANOS,
                this::runMaintenance),
            limits,
            counters);
    network.listen(Service.TRACKING, resources.reporter()::accept);
  }

  /** Starts the replica {@code spec}. {@code createLogFactory} receives its view of the network. */
  public Replica startReplica(
      ReplicaSpec spec, Engine engine, Function<Network, ReplicatedLog.Factory> createLogFactory) {
    Network endpoint = multiplexer.openEndpoint(spec.id());
    Replica replica =
        new Replica(resources, spec, endpoint, engine, createLogFactory.apply(endpoint));
    replicasById.put(spec.id(), replica);
    return replica;
  }

  /** Returns the running replicas by id, in the order in which they started. */
  public Map<String, Replica> getReplicas() {
    return Collections.unmodifiableMap(replicasById);
  }

  private void runMaintenance() {
    replicasById.values().forEach(Replica::runMaintenance);
    resources.reporter().reportIfOverdue();
  }
}
