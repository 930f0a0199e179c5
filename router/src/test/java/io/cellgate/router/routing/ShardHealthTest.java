package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.router.routing.ShardRoute.Rank;
import io.cellgate.transport.protocol.ReplicaReport;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardHealthTest {
  private static final List<ReplicaSpec> REPLICAS =
      Stream.of("a0", "a1", "b0", "b1", "c0")
          .map(id -> new ReplicaSpec(id, id.substring(0, 1), 0, id))
          .toList();

  @Test
  void laggingOnlyReplicaIsLeftOutAfterAGracePeriod() {
    ShardHealth health = new ShardHealth(new Topology(1, 1, REPLICAS, List.of()), 0, "c", 0);
    recordReport(health, 0, 1000, 1000, 1000, 1000, 1000);
    assertThat(recordReport(health, 100, 3000, 3000, 3000, 3000, 1000).getRank(4, toNanos(3000)))
        .isEqualTo(Rank.LOCAL_REPLICA_AFTER_WAIT);
    assertThat(health.getResolvedPosition()).isEqualTo(toNanos(1000));

    ShardRoute route = recordReport(health, 300, 3200, 3200, 3200, 3200, 1000);
    assertThat(route.getRank(4, toNanos(3200))).isEqualTo(Rank.LAGGING);
    assertThat(route.getRank(2, toNanos(3200))).isEqualTo(Rank.REMOTE_REPLICA);
    assertThat(health.getResolvedPosition()).isEqualTo(toNanos(3200));
  }

  @Test
  void siteCutFollowsTheLocalReplicaNotThePrimary() {
    ShardHealth health = new ShardHealth(new Topology(1, 1, REPLICAS, List.of()), 0, "a", 0);
    ShardRoute route = recordReport(health, 0, 1020, 1000, 1000, 1000, 1000);
    assertThat(route.primaryIndex()).isZero();
    assertThat(route.getRank(0, 1)).isEqualTo(Rank.LOCAL_PRIMARY);
    assertThat(health.getResolvedPosition()).isEqualTo(toNanos(1000));
  }

  @Test
  void unresponsiveReplicasBecomeUnusableAndTheShardKeepsItsPosition() {
    ShardHealth health = new ShardHealth(new Topology(1, 1, REPLICAS, List.of()), 0, "b", 0);
    recordReport(health, 0, 1000, 1000, 1000, 1000, 1000);
    assertThat(health.computeRoute(toNanos(500)).getRank(2, 1)).isEqualTo(Rank.UNRESPONSIVE);
    ShardRoute route = health.computeRoute(toNanos(2500));
    assertThat(route.getRank(2, 1)).isEqualTo(Rank.UNUSABLE);
    assertThat(route.primaryIndex()).isEqualTo(-1);
    assertThat(health.getResolvedPosition()).isEqualTo(toNanos(1000));
  }

  @Test
  void replicasThatMissedAForcedRecoveryAreNotUsed() {
    ShardHealth health = new ShardHealth(new Topology(1, 1, REPLICAS, List.of()), 0, "b", 0);
    health.record(0, new ReplicaReport(true, 1 << 20, 0, 1, 1, 1, 1), true, 0);
    assertThat(health.computeRoute(0).primaryIndex()).isZero();

    for (int index = 2; index < 5; index++) {
      health.record(index, new ReplicaReport(true, 2, 2, 2, 2, 2, 0), true, toNanos(3000));
    }
    ShardRoute route = health.computeRoute(toNanos(3000));
    assertThat(route.primaryIndex()).isEqualTo(-1);
    assertThat(route.replicas()).containsOnly(ShardRoute.Replica.UNUSABLE);
  }

  @Test
  void candidateThatIsCutOffDoesNotHideThePrimary() {
    ShardHealth health = new ShardHealth(new Topology(1, 1, REPLICAS, List.of()), 0, "a", 0);
    recordReport(health, 0, 1000, 1000, 1000, 1000);
    health.record(4, new ReplicaReport(true, 2, -1, 1, 1, 1, 0), true, 0);

    assertThat(health.computeRoute(0).primaryIndex()).isZero();
  }

  private static ShardRoute recordReport(ShardHealth health, long nowMillis, long... closedMillis) {
    for (int index = 0; index < closedMillis.length; index++) {
      long position = toNanos(closedMillis[index]);
      health.record(
          index,
          new ReplicaReport(true, 1, 0, position, position, position, 0),
          true,
          toNanos(nowMillis));
    }
    return health.computeRoute(toNanos(nowMillis));
  }

  private static long toNanos(long millis) {
    return MILLISECONDS.toNanos(millis);
  }
}
