package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.DataLoss;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.config.ProcessConfig;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The operator's commands while a site is lost. */
class SiteLossMaintenanceIT {
  @Test
  void commandsLeaveNoShardWithoutItsReplicas() throws SQLException {
    try (TestCluster cluster = TestCluster.start(1)) {
      Notes.createTable(() -> cluster.connect("b"));
      List<ReplicaSpec> replicas = cluster.getConfig().getReplicas(0);
      DataLoss.waitUntilReplicated(cluster);
      cluster.runCommand("cluster", "add-node", "--site", "c", "--id", "spare").requireSuccess();
      List<String> spareIds =
          cluster.getConfig().getNodes().stream()
              .map(ProcessConfig::id)
              .filter(id -> cluster.getConfig().getTopology().getHostedReplicas(id).isEmpty())
              .toList();
      cluster.runCommand("cluster", "drain", "--id", String.join(",", spareIds)).requireSuccess();
      cluster.killSite("a");

      // B2: one of the last three replicas is stopped and started.
      String lastId = replicas.getLast().nodeId();
      cluster.runCommand("cluster", "down", "--id", lastId).requireSuccess();
      cluster.runCommand("cluster", "start", "--id", lastId).requireSuccess();
      Notes.assertServing(() -> cluster.connect("b"));

      assertThat(cluster.runCommand("cluster", "repair").requireFailure())
          .contains("the shards [0]", "spare is drained");
      cluster.runCommand("cluster", "undrain", "--id", "spare").requireSuccess();
      cluster.runCommand("cluster", "repair").requireSuccess();

      assertThat(
              cluster
                  .runCommand("cluster", "remove-node", "--id", "node-a-1", "--no-wait")
                  .requireFailure())
          .contains("a site needs two nodes");
    }
  }
}
