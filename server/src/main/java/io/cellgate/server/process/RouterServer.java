package io.cellgate.server.process;

import io.cellgate.router.cluster.PrimaryProbe;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.router.routing.RouterStatus;
import io.cellgate.server.admin.ServerStatus;
import io.cellgate.transport.netty.NettyEventLoop;
import java.util.Map;
import java.util.stream.IntStream;

/** A {@link ClusterMonitor} under admin control. */
record RouterServer(ClusterMonitor monitor, PrimaryProbe probe) implements Server {
  @Override
  public ServerStatus readStatus(NettyEventLoop loop) {
    RouterStatus status = loop.callAndWait(monitor::getStatus);
    boolean hasCut = status.siteCut() > 0;
    int unavailableCount =
        (int)
            IntStream.range(0, status.shards().size())
                .filter(
                    shard -> probe.isUnreachable(shard) || !isAvailable(status.shards().get(shard)))
                .count();
    // One lost shard must not make every router unready; an isolated router can read none.
    boolean canServe =
        hasCut
            && !monitor.isCutOff()
            && status.shards().stream().anyMatch(RouterServer::isReadable);
    return new ServerStatus(
        canServe ? "" : "it reaches no readable replica",
        Map.of(),
        Map.of(),
        new ServerStatus.Router(
            status.siteCut(),
            hasCut ? Math.max(0, status.siteCutAgeNanos()) : -1,
            unavailableCount,
            status.avoidedReplicaIds()));
  }

  @Override
  public void setLag(long processLagNanos, Map<String, Long> replicaLagNanosById) {
    monitor.setResolveDelay(processLagNanos);
  }

  /** A drained router only fails its readiness check, so that load balancers move its clients. */
  @Override
  public void setDraining(boolean draining) {}

  private static boolean isAvailable(RouterStatus.Shard shard) {
    return shard.primaryIndex() >= 0 && isReadable(shard);
  }

  private static boolean isReadable(RouterStatus.Shard shard) {
    return shard.closedPositions().stream().anyMatch(position -> position > 0);
  }
}
