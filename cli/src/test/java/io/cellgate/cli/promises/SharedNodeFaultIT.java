package io.cellgate.cli.promises;

import static io.cellgate.cli.promises.AbstractFaultIT.FAILOVER_BOUND;
import static io.cellgate.cli.promises.AbstractFaultIT.RECOVERY_TIMEOUT;
import static io.cellgate.cli.promises.AbstractFaultIT.SITES;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.verify.NodeDisks;
import io.cellgate.core.topology.ReplicaSpec;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Fails a node that hosts replicas and primaries of many shards, under load. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SharedNodeFaultIT {
  private static final String NODE_ID = "node-a-0";

  private TestCluster cluster;

  enum Fault {
    KILL,
    PAUSE,
    OLD_DISK,
    EMPTY_DISK
  }

  @BeforeAll
  void startCluster() {
    cluster = TestCluster.start(32);
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void losesNoWriteAndRejoinsEveryQuorum(Fault fault) throws Exception {
    cluster.resume(NODE_ID);
    cluster.startStopped();
    CounterTable table = CounterTable.create(cluster, TestCluster.Driver.MYSQL);
    NodeDisks disks = new NodeDisks(cluster.getConfig());
    try (CounterTraffic traffic = new CounterTraffic(table)) {
      traffic.waitForProgress(SITES, RECOVERY_TIMEOUT);
      if (fault == Fault.OLD_DISK) {
        cluster.kill(NODE_ID);
        disks.createBackup(NODE_ID);
        cluster.startStopped();
        cluster.waitUntilServing();
      }
      movePrimariesToNode();
      traffic.waitForProgress(SITES, RECOVERY_TIMEOUT);

      switch (fault) {
        case KILL -> cluster.kill(NODE_ID);
        case PAUSE -> cluster.pause(NODE_ID);
        case OLD_DISK -> {
          cluster.kill(NODE_ID);
          disks.restoreBackup(NODE_ID);
        }
        case EMPTY_DISK -> cluster.wipe(NODE_ID);
      }
      traffic.waitForProgress(SITES, FAILOVER_BOUND);
      traffic.assertNoWriteLost("a");

      cluster.resume(NODE_ID);
      cluster.startStopped();
      cluster.waitUntilServing();
      // Without site b, most shards have a quorum only with the node's replicas.
      cluster.killSite("b");
      traffic.waitForProgress(List.of("a", "c"), FAILOVER_BOUND);
      traffic.assertNoWriteLost("a");
    }
  }

  /** An earlier fault may have moved them away. */
  private void movePrimariesToNode() {
    List<ReplicaSpec> hosted = cluster.getConfig().getTopology().getHostedReplicas(NODE_ID);
    assertThat(hosted).hasSizeGreaterThan(24);
    hosted.stream()
        .filter(
            replica -> cluster.getConfig().getReplicas(replica.shard()).getFirst().equals(replica))
        .forEach(cluster.getAdmin()::movePrimary);
    assertThat(cluster.getStatus().getNode(NODE_ID).primaryCount()).isGreaterThanOrEqualTo(5);
  }
}
