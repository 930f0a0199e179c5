package io.cellgate.server.process;

import io.cellgate.router.cluster.PrimaryProbe;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.router.routing.RouterStatus;
import io.cellgate.router.session.SqlServer;
import io.cellgate.server.admin.ServerStatus;
import io.cellgate.transport.netty.NettyEventLoop;
import java.util.Map;
import java.util.stream.IntStream;

/** A router under admin control. */
record RouterServer(ClusterMonitor monitor, PrimaryProbe probe, SqlServer sqlServer)
    implements Server {
  @Override
  public ServerStatus readStatus(NettyEventLoop loop) {
    RouterStatus status = loop.callAndWait(monitor::getStatus);
    boolean hasCut = status.siteCut() > 0;
    int unavailableCount =
        (int)
            IntStream.range(0, status.shards().size())
                .filter(
                    shard -> probe.isUnreachable(shard) || !status.shards().get(shard).available())
                .count();
    return new ServerStatus(
        sqlServer.getGate().getProblem(),
        Map.of(),
        Map.of(),
        null,
        new ServerStatus.Router(
            status.siteCut(),
            hasCut ? Math.max(0, status.siteCutAgeNanos()) : -1,
            unavailableCount,
            status.avoidedReplicaIds(),
            status.shards(),
            status.nodesById(),
            status.staleness(),
            sqlServer.getStatementDurations(),
            sqlServer.describeLastRefusal(),
            sqlServer.listBinlogConsumers()));
  }

  @Override
  public void setLag(long processLagNanos, Map<String, Long> replicaLagNanosById) {
    monitor.setResolveDelay(processLagNanos);
  }

  @Override
  public void setDraining(boolean draining) {
    sqlServer.getGate().setDraining(draining);
  }
}
