package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.router.routing.ShardRoute.Rank;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.SimulatedRouter;
import io.cellgate.simulation.workload.Gateway;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A router that reaches the nodes serves without any other router. */
class StoppedTrackerScenarioTest extends Scenario {
  StoppedTrackerScenarioTest() {
    super(createConfigWithRouters(6));
  }

  @Test
  void routersServeWhileAllTrackersAreDown() {
    List<SimulatedRouter> trackers =
        cluster.getRouters().stream()
            .filter(router -> router.getMachine().getId().matches(".*-[01]"))
            .toList();
    trackers.forEach(SimulatedRouter::crash);
    runForMillis(15_000);
    assertRunningRoutersReachEveryReplica();

    trackers.forEach(SimulatedRouter::start);
    runForMillis(3000);
    assertRunningRoutersReachEveryReplica();
  }

  @Test
  void onlyRouterServesAfterARestart() {
    cluster.getRouters().forEach(SimulatedRouter::crash);
    getRouter("a").start();
    runForMillis(3000);
    assertRunningRoutersReachEveryReplica();
    assertThat(run("a", planWrite(X, Y)).getError()).isNull();
  }

  private static ClusterConfig createConfigWithRouters(int routersPerSite) {
    ClusterConfig base = ClusterConfig.createDefault(2);
    return new ClusterConfig(
        base.shardCount(),
        base.nodesPerSite(),
        routersPerSite,
        base.maxClockDrift(),
        base.diskLatencyNanos(),
        base.network(),
        base.replication(),
        base.nodeLimits(),
        base.readCache());
  }

  private void assertRunningRoutersReachEveryReplica() {
    assertThat(cluster.getGateways()).isNotEmpty();
    for (int round = 0; round < 100; round++) {
      runForMillis(10);
      for (Gateway gateway : cluster.getGateways()) {
        ClusterMonitor monitor = gateway.cluster().getClient().getMonitor();
        assertThat(monitor.getAvailabilityProblem()).isEmpty();
        assertThat(monitor.getRoute(0).hasResponsivePrimary()).isTrue();
        assertThat(monitor.getRoute(0).replicas())
            .allMatch(replica -> replica.rankIfReached().isBetterThan(Rank.UNRESPONSIVE));
      }
    }
  }
}
