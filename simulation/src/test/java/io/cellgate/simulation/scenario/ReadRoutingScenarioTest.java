package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.router.routing.RouterStatus;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads avoid nodes that are slow or out of reach, although their reports may look normal. */
final class ReadRoutingScenarioTest extends Scenario {
  ReadRoutingScenarioTest() {
    super(removeCache(ClusterConfig.createDefault(2)));
  }

  /** Site b has two followers of shard 0, and site c only one. */
  @ParameterizedTest
  @CsvSource({"b, 3, 100, 5", "b, 3, 20, 5", "c, 4, 100, 45", "c, 4, 20, 45"})
  void readsLeaveASlowNodeAndReturn(String site, int replicaIndex, int slowPercent, int maxMillis) {
    SplittableRandom random = new SplittableRandom(1);
    readForMillis(site, 1000);
    Cancellable delay =
        delayRequests(
            site,
            replicaIndex,
            () -> random.nextInt(100) < slowPercent ? MILLISECONDS.toNanos(200) : 0);
    readForMillis(site, 3000);

    assertThat(computeP99Millis(readForMillis(site, 2000))).isLessThanOrEqualTo(maxMillis);
    delay.cancel();
    readForMillis(site, 6000);
    assertGetsAllReads(site, getReplica(0, replicaIndex));
  }

  @Test
  void readsStayOnASlowNodeThatIsFasterThanAnotherSite() {
    delayRequests("c", 4, () -> MILLISECONDS.toNanos(25));
    readForMillis("c", 3000);

    assertThat(computeP99Millis(readForMillis("c", 1000))).isLessThan(30);
  }

  @Test
  void shortPausesOfANodeMoveNoReadToAnotherSite() {
    for (int round = 0; round < 4; round++) {
      readForMillis("c", 1000);
      Cancellable pause = getNode(0, 4).pause();
      readForMillis("c", 60);
      pause.cancel();
    }

    assertThat(cluster.getCounters().getCounter("router_reads_remote_replica_total").sum())
        .isZero();
  }

  @Test
  void restartedNodeGetsItsReadsGradually() {
    HostedReplica replica = getReplica(0, 3);
    readForMillis("b", 500);
    replica.getNode().crash();
    readForMillis("b", 1500);
    replica.getNode().start();
    simulation.waitUntilSolved(() -> {
      readForMillis("b", 50);
      return replica.findStatus() != null && replica.findStatus().readable() ? null : "unreadable";
    });

    assertThat(measureShare("b", replica, 1000)).isBetween(0.01, 0.25);
    readForMillis("b", 4000);
    assertGetsAllReads("b", replica);
  }

  @ParameterizedTest
  @CsvSource({
    "a, b, true, 8000", "a, b, false, 8000", "b, a, false, 8000",
    "a, c, false, 8000", "c, a, false, 8000", "b, c, true, 1500"
  })
  void noReadIsRefusedWhileTwoSitesAreCutFromEachOther(
      String fromSite, String toSite, boolean bothDirections, int downMillis) {
    List<SessionRecord> reads = new ArrayList<>();
    for (int millis = 0; millis < 8000; millis += downMillis + 700) {
      Cancellable partition =
          cluster
              .getNetwork()
              .partition((from, to) ->
                  (from.getSite().equals(fromSite) && to.getSite().equals(toSite))
                      || (bothDirections
                          && from.getSite().equals(toSite)
                          && to.getSite().equals(fromSite)));
      reads.addAll(readAfterWrites(downMillis));
      partition.cancel();
      reads.addAll(readAfterWrites(700));
    }
    simulation.waitForSessions();

    assertThat(reads).allMatch(SessionRecord::isSuccessful);
  }

  private List<SessionRecord> readAfterWrites(int millis) {
    List<SessionRecord> reads = new ArrayList<>();
    for (int round = 0; round < millis / 100; round++) {
      for (String site : SimulatedCluster.SITES) {
        start(site, planWrite(round % 2 == 0 ? X : Y));
        reads.add(start(site, planRead(Mode.CUT, X, Y)));
      }
      runForMillis(100);
    }
    return reads;
  }

  private Cancellable delayRequests(String site, int replicaIndex, LongSupplier nanos) {
    Machine router = getRouter(site).getMachine();
    Machine node = getReplica(0, replicaIndex).getMachine();
    Cancellable delay =
        cluster
            .getNetwork()
            .addLatency((from, to) -> from.equals(router) && to.equals(node), nanos);
    addFault(delay);
    return delay;
  }

  /** A neighbor still ranks first whenever its report alone has reached the site cut. */
  private void assertGetsAllReads(String site, HostedReplica replica) {
    RouterStatus status =
        getRouter(site).findGateway().cluster().getClient().getMonitor().getStatus();
    assertThat(status.nodesById().get(replica.getMachine().getId()).readShare()).isEqualTo(1);
    assertThat(measureShare(site, replica, 5000)).isGreaterThan(0.9);
  }

  private double measureShare(String site, HostedReplica replica, int millis) {
    long servedCount = replica.findStatus().readsServed();
    int readCount = readForMillis(site, millis).size();
    return (double) (replica.findStatus().readsServed() - servedCount) / readCount;
  }

  private List<SessionRecord> readForMillis(String site, int millis) {
    List<SessionRecord> reads = new ArrayList<>();
    for (int round = 0; round < millis / 2; round++) {
      reads.add(start(site, planRead(Mode.CUT, X)));
      runForMillis(2);
    }
    return reads;
  }

  private long computeP99Millis(List<SessionRecord> reads) {
    simulation.waitForSessions();
    assertThat(reads).allMatch(SessionRecord::isSuccessful);
    return reads.stream()
        .mapToLong(Scenario::getDurationMillis)
        .sorted()
        .toArray()[reads.size() * 99 / 100];
  }

  private static ClusterConfig removeCache(ClusterConfig config) {
    return new ClusterConfig(
        config.shardCount(),
        config.nodesPerSite(),
        config.routersPerSite(),
        config.maxClockDrift(),
        config.diskLatencyNanos(),
        config.network(),
        config.replication(),
        config.nodeLimits(),
        new ClusterConfig.ReadCacheOptions(0, config.readCache().readsPerRefresh()));
  }
}
