package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.LocalCluster;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.TopologyFile;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PrimarySiteIT {
  private static final int SHARD_COUNT = 4;

  @Test
  void primariesFollowThePrimarySiteThroughADrainAndAChange() throws Exception {
    try (TestCluster cluster =
            TestCluster.start(
                LocalCluster.Options.DEFAULT.withShardCount(SHARD_COUNT).withPrimarySite("b"));
        CounterLoad load = new CounterLoad(cluster, "a", "c")) {
      assertThat(listPrimaries(cluster)).map(ClusterStatus.Replica::site).containsOnly("b");
      List<String> initialSites = listSites(cluster);
      assertThat(initialSites).filteredOn("b"::equals).hasSize(2 * SHARD_COUNT);
      assertThat(cluster.runCommand("cluster", "status").requireSuccess())
          .contains("The primary site is b, and has 4 of the primaries.");

      cluster.runCommand("cluster", "drain", "--id", "node-b-0").requireSuccess();
      assertThat(listPrimaries(cluster)).map(ClusterStatus.Replica::node).containsOnly("node-b-1");
      cluster.runCommand("cluster", "undrain", "--id", "node-b-0").requireSuccess();

      assertThat(cluster.runCommand("cluster", "set-primary-site", "--site", "d").requireFailure())
          .contains("site 'd' does not exist");
      assertThat(cluster.runCommand("cluster", "set-primary-site", "--site", "c").requireSuccess())
          .contains("Site c is the primary site, and has every primary.");
      cluster.runCommand("cluster", "moves").requireSuccess();
      assertThat(listSites(cluster)).filteredOn("c"::equals).hasSize(2 * SHARD_COUNT);
      assertThat(listPrimaries(cluster)).map(ClusterStatus.Replica::site).containsOnly("c");
      assertThat(TopologyFile.read(cluster.getConfig().getFile()).getPrimarySite()).isEqualTo("c");

      cluster.runCommand("cluster", "clear-primary-site").requireSuccess();
      cluster.runCommand("cluster", "moves").requireSuccess();
      assertThat(listSites(cluster)).containsExactlyInAnyOrderElementsOf(initialSites);
      Waiting.waitUntil(
          "the primaries spread",
          () -> cluster.getStatus().listShardsLedOutside("c").size() >= SHARD_COUNT / 2);

      assertThat(load.stopClients()).isEqualTo(CounterLoad.readSum(cluster, "b"));
    }
  }

  private static List<String> listSites(TestCluster cluster) {
    cluster.reloadPlacement();
    return cluster.getConfig().getTopology().getReplicas().stream().map(ReplicaSpec::site).toList();
  }

  private static List<ClusterStatus.Replica> listPrimaries(TestCluster cluster) {
    ClusterStatus status = cluster.getStatus();
    return IntStream.range(0, SHARD_COUNT).mapToObj(status::findPrimary).toList();
  }
}
