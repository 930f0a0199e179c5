package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.NodeLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The operator's commands on nodes with several replicas. */
class SharedNodeCommandsIT extends AbstractCommandsIT {
  @BeforeAll
  void startCluster() throws Exception {
    startCluster(6, NodeLayout.DEFAULT);
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void statusListsNodesAndReplicas() throws Exception {
    Notes.assertServing(() -> cluster.connect("a"));
    cluster.kill("node-c-1");
    JsonNode status = readStatusJson();
    assertThat(status.get("nodes")).hasSize(6).allMatch(node -> node.get("shard").isNull());
    assertThat(status.at("/nodes/0/data_dir").asText()).endsWith("/node-a-0");
    assertThat(status.at("/replicas/0/id").asText()).isEqualTo("shard-0-a-0");
    assertThat(status.at("/replicas/0/node").asText()).isEqualTo("node-a-0");
    assertThat(status.get("replicas"))
        .hasSize(30)
        .anyMatch(replica -> replica.get("reads_served").asLong() > 0)
        .allMatch(replica ->
            replica.get("role").asText().equals("down")
                == replica.get("node").asText().equals("node-c-1"));
    assertThat(cluster.runCommand("cluster", "status").requireSuccess())
        .contains("1 of 6 nodes are down", "shard-5-a-0");
    assertThat(cluster.runCommand("cluster", "start", "--id", "shard-0-a-0").requireFailure())
        .contains("its node is node-a-0");
    cluster.runCommand("cluster", "start", "--id", "node-c-1").requireSuccess();
  }

  @Test
  void lagAffectsOneReplicaOrAllOfANode() {
    String nodeId = cluster.getStatus().getReplica("shard-0-c-0").node();
    cluster.runCommand("fault", "lag", "--id", "shard-0-c-0", "--delay", "20s").requireSuccess();
    Waiting.waitUntil(
        "only that replica lags", () -> findLaggingIds().equals(List.of("shard-0-c-0")));
    cluster.runCommand("fault", "lag", "--id", nodeId, "--delay", "20s").requireSuccess();
    List<String> hostedIds =
        cluster.getConfig().getTopology().getHostedReplicas(nodeId).stream()
            .map(ReplicaSpec::id)
            .toList();
    Waiting.waitUntil("all replicas of the node lag", () -> findLaggingIds().equals(hostedIds));
    cluster.runCommand("fault", "heal").requireSuccess();
    Waiting.waitUntil("no replica lags", () -> findLaggingIds().isEmpty());
  }

  @Test
  void drainAndMovePrimaryWorkPerShard() {
    cluster.runCommand("cluster", "drain", "--site", "a").requireSuccess();
    assertThat(cluster.getStatus().replicas())
        .noneMatch(
            replica -> replica.site().equals("a") && replica.role() == ClusterStatus.Role.PRIMARY);
    assertThat(cluster.runCommand("cluster", "drain", "--id", "node-b-0").requireFailure())
        .contains("with 2 replicas in service");
    cluster.runCommand("cluster", "undrain").requireSuccess();
    assertThat(cluster.runCommand("cluster", "move-primary", "--id", "node-a-1").requireFailure())
        .contains("add --shard");
    cluster
        .runCommand("cluster", "move-primary", "--id", "node-a-1", "--shard", "3")
        .requireSuccess();
    assertThat(cluster.getStatus().findPrimary(3).node()).isEqualTo("node-a-1");
  }

  @Test
  void metricsOfReplicasHaveAShardLabel() throws Exception {
    List<String> lines = fetchPage("node-a-0", "metrics").body().lines().toList();
    List<String> expected = new ArrayList<>(List.of("# TYPE cellgate_node_term"));
    cluster
        .getConfig()
        .getTopology()
        .getHostedReplicas("node-a-0")
        .forEach(replica -> expected.add("cellgate_node_term{shard=\"" + replica.shard() + "\"}"));
    assertThat(lines.stream().map(line -> line.substring(0, line.lastIndexOf(' '))))
        .containsSequence(expected)
        .contains("cellgate_info{id=\"node-a-0\",site=\"a\"}");
  }

  @Test
  void upKeepsTheLayout() {
    assertThat(cluster.runCommand("cluster", "up", "--replicas-per-node", "1").requireFailure())
        .contains("30 replicas on 6 nodes");
    assertThat(cluster.runCommand("cluster", "up", "--nodes-per-site", "1").requireFailure())
        .contains("expected 2 to");
    assertThat(cluster.runCommand("cluster", "up", "--routers-per-site", "2").requireFailure())
        .contains("was created with 3 routers");
    cluster.runCommand("cluster", "up", "--nodes-per-site", "2").requireSuccess();
  }

  @Test
  void forcedRecoveryRestartsAllShardsWithoutAQuorum() {
    assertThat(cluster.runCommand("cluster", "force-recovery", "--all-shards").requireFailure())
        .contains("needs no recovery");
    String[] lostIds = {"node-a-0", "node-a-1", "node-b-0"};
    cluster.kill(lostIds);
    Arrays.stream(lostIds).forEach(cluster::wipe);
    cluster.startStopped();
    // Shards 1 and 4 have one replica in site a, so they keep three disks.
    Waiting.waitUntil(
        "only the shards with three empty disks have no primary",
        () -> {
          ClusterStatus status = cluster.getStatus();
          return IntStream.range(0, 6)
              .allMatch(shard ->
                  (status.findPrimary(shard) == null)
                      == status.getReplicas(shard).stream()
                          .map(ClusterStatus.Replica::node)
                          .toList()
                          .containsAll(List.of(lostIds)));
        });
    assertThat(
            cluster
                .runCommand("cluster", "force-recovery", "--all-shards", "--accept-data-loss")
                .requireSuccess())
        .contains("Shard 0 has a primary again", "Shard 3 has a primary again")
        .doesNotContain("Shard 1 ", "Shard 4 ");
  }

  private List<String> findLaggingIds() {
    return cluster.getStatus().replicas().stream()
        .filter(replica -> replica.lagMillis() > 2000)
        .map(ClusterStatus.Replica::id)
        .toList();
  }
}
