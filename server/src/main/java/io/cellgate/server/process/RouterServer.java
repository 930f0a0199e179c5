package io.cellgate.server.process;

import io.cellgate.router.cluster.PrimaryProbe;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.router.routing.RouterStatus;
import io.cellgate.router.session.SqlServer;
import io.cellgate.server.admin.ServerStatus;
import io.cellgate.transport.netty.NettyEventLoop;
import java.util.Map;
import java.util.stream.IntStream;

<<<<<<< HEAD
/** A {@link ClusterMonitor} under admin control. */
record RouterServer(ClusterMonitor monitor, PrimaryProbe probe) implements Server {
||||||| 8202c94b
/** A {@link ClusterMonitor} under admin control. */
record RouterServer(ClusterMonitor monitor) implements Server {
=======
/** A router under admin control. */
record RouterServer(ClusterMonitor monitor, SqlServer sqlServer) implements Server {
>>>>>>> patch
  @Override
  public ServerStatus readStatus(NettyEventLoop loop) {
    RouterStatus status = loop.callAndWait(monitor::getStatus);
    boolean hasCut = status.siteCut() > 0;
    int unavailableCount =
<<<<<<< HEAD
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
||||||| 8202c94b
        (int)
            status.shards().stream()
                .filter(shard -> shard.primaryIndex() < 0 || !isReadable(shard))
                .count();
    // One lost shard must not make every router unready; an isolated router can read none.
    boolean canServe = hasCut && status.shards().stream().anyMatch(RouterServer::isReadable);
=======
        (int) status.shards().stream().filter(shard -> !shard.available()).count();
>>>>>>> patch
    return new ServerStatus(
        sqlServer.getGate().getProblem(),
        Map.of(),
        Map.of(),
        new ServerStatus.Router(
            status.siteCut(),
            hasCut ? Math.max(0, status.siteCutAgeNanos()) : -1,
            unavailableCount,
            status.avoidedReplicaIds(),
            status.shards(),
            status.nodesById(),
            status.staleness(),
            sqlServer.describeLastRefusal()));
  }

  @Override
  public void setLag(long processLagNanos, Map<String, Long> replicaLagNanosById) {
    monitor.setResolveDelay(processLagNanos);
  }

  @Override
<<<<<<< HEAD
  public void setDraining(boolean draining) {}

  private static boolean isAvailable(RouterStatus.Shard shard) {
    return shard.primaryIndex() >= 0 && isReadable(shard);
  }

  private static boolean isReadable(RouterStatus.Shard shard) {
    return shard.closedPositions().stream().anyMatch(position -> position > 0);
||||||| 8202c94b
  public void setDraining(boolean draining) {}

  private static boolean isReadable(RouterStatus.Shard shard) {
    return shard.closedPositions().stream().anyMatch(position -> position > 0);
=======
  public void setDraining(boolean draining) {
    sqlServer.getGate().setDraining(draining);
>>>>>>> patch
  }
}
