package io.cellgate.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.topology.RouterSpec;
import io.cellgate.router.cache.ResultStore;
import io.cellgate.router.client.RoutedCluster;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.transport.Network;
import io.cellgate.transport.multiplex.Multiplexer;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cluster layer of a router, without its SQL layer. */
public final class SimulatedRouter extends Member {
  private record Program(
      Gateway gateway, ClusterMonitor monitor, Network network, PositionClock clock) {}

  private final RouterSpec spec;
  private @Nullable Program program;

  SimulatedRouter(SimulatedCluster cluster, Machine machine, RouterSpec spec) {
    super(cluster, machine);
    this.spec = spec;
  }

  /** Returns the running or paused router, or null if it is down. */
  public @Nullable Gateway findGateway() {
    return program != null && program.gateway().process().isAlive() ? program.gateway() : null;
  }

  public boolean isCutOff() {
    return program != null && program.monitor().isCutOff();
  }

  public void setResolveDelay(long delayNanos) {
    if (program != null) {
      program.monitor().setResolveDelay(delayNanos);
    }
  }

  /**
   * Sends {@code requests} on one new link to {@code replica}, past all of the router's own
   * choices.
   */
  public void call(HostedReplica replica, List<Request> requests, Consumer<Reply> callback) {
    Program current = requireNonNull(program);
    SimulatedProcess process = current.gateway().process();
    NodeLink link =
        new NodeLink(replica.getSpec().id(), process, current.network(), current.clock(), _ -> {});
    Consumer<Reply> onReply =
        reply -> {
          if (link.getPendingCount() == 0) {
            link.close();
          }
          callback.accept(reply);
        };
    process.execute(() -> requests.forEach(request -> link.call(request, onReply)));
  }

  @Override
  void followTopology() {
    if (program != null && program.gateway().process().isAlive()) {
      program.monitor().setTopology(cluster.getTopology());
    }
  }

  @Override
  void runProgram(SimulatedProcess process, Network processNetwork, PositionClock clock) {
    Network network =
        new Multiplexer(process, processNetwork, cluster.getTopology()::getProcessId)
            .openEndpoint(spec.id());
    ClusterMonitor monitor =
        new ClusterMonitor(
            cluster.getTopology(),
            spec,
            cluster::getHost,
            process,
            network,
            clock,
            cluster.getCounters());
    program =
        new Program(
            new Gateway(
                process,
                new RoutedCluster(
                    monitor,
                    process,
                    network,
                    new ResultStore(
                        cluster.getTopology().getShardCount(),
                        cluster.getConfig().readCache().capacityBytes(),
                        cluster.getConfig().readCache().readsPerRefresh())),
                this::getUndetectableNanos),
            monitor,
            network,
            clock);
  }

  private long getUndetectableNanos() {
    long maxNanos = 0;
    for (Member member : cluster.getMembers()) {
      maxNanos = Math.max(maxNanos, member.getMachine().getUndetectableNanos());
    }
    return Math.min(
        Math.min(maxNanos, getMachine().getPositionLagNanos()), cluster.getSharedSuspensionNanos());
  }
}
