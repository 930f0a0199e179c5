package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.server.admin.ClusterStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DrainIT {
  @AutoClose private final TestCluster cluster = TestCluster.start(1);

  @Test
  void replicaThatIsCutOffIsNotInService() {
    cluster.getAdmin().partitionSite("c");
    Waiting.waitUntil(
        "site c has no primary",
        () -> cluster.getStatus().getReplica("shard-0-c-0").problem().contains("no primary"));
    assertThat(drainSite("a").requireFailure()).contains("replicas in service");
    assertThat(cluster.getStatus().replicas()).noneMatch(ClusterStatus.Replica::draining);
  }

  @Test
  void simultaneousDrainsLeaveAQuorum() {
    List<CompletableFuture<CommandResult>> drains =
        Stream.of("a", "b")
            .map(site ->
                CompletableFuture.supplyAsync(() -> drainSite(site), Thread::startVirtualThread))
            .toList();
    int successCount = (int) drains.stream().filter(drain -> drain.join().exitCode() == 0).count();
    assertThat(successCount).isLessThanOrEqualTo(1);
    assertThat(cluster.getStatus().replicas())
        .filteredOn(ClusterStatus.Replica::draining)
        .hasSize(2 * successCount);
  }

  @Test
  void undrainFailsWhileAProcessMayStayDrained() {
    drainSite("c").requireSuccess();
    cluster.kill("shard-0-c-0");
    assertThat(cluster.runCommand("cluster", "undrain").requireFailure()).contains("node-c-0");
  }

  @Test
  void drainFailsWhileAProcessMayStayInService() {
    cluster.kill("shard-0-c-0");
    assertThat(drainSite("c").requireFailure()).contains("stay in service", "node-c-0");
  }

  private CommandResult drainSite(String site) {
    return cluster.runCommand("cluster", "drain", "--site", site);
  }
}
