package io.cellgate.cli.operations;

import static java.util.Objects.requireNonNull;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.admin.ClusterStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * The only test on real processes with the default margin of a slow host; cli/pom.xml raises it.
 */
class SlowHostIT {
  @Test
  void nodeWithASlowDiskHandsOverItsPrimary() {
    try (TestCluster cluster = TestCluster.start(1)) {
      ReplicaSpec replica = cluster.getConfig().getTopology().getReplicas(0).getFirst();
      restartWithDefaultMargin(cluster, replica.nodeId());
      Waiting.waitUntil(
          replica.id() + " is the primary again, or already slow on a busy machine",
          () -> {
            ClusterStatus status = cluster.getStatus();
            return isPrimary(status, replica) || isSlowHost(status, replica);
          });

      cluster.getAdmin().setDiskDelay(replica.nodeId(), Duration.ofMillis(400));

      Waiting.waitUntil(
          replica.nodeId() + " is a slow host, and another node has the primary",
          () -> {
            ClusterStatus status = cluster.getStatus();
            return isSlowHost(status, replica) && !isPrimary(status, replica);
          });
    }
  }

  private static void restartWithDefaultMargin(TestCluster cluster, String nodeId) {
    cluster.kill(nodeId);
    ProcessBuilder builder =
        new ProcessBuilder(
            CommandResult.createCommand(
                "cluster", "start", "--id=" + nodeId, "--data-dir=" + cluster.getDataDirectory()));
    builder
        .environment()
        .computeIfPresent(
            "CELLGATE_JAVA_OPTIONS",
            (_, options) -> options.replaceAll("-Dcellgate\\.slowHostMarginMillis=\\d+", ""));
    CommandResult.run(builder).requireSuccess();
  }

  /** Throws while the shard has no primary. */
  private static boolean isPrimary(ClusterStatus status, ReplicaSpec replica) {
    return requireNonNull(status.findPrimary(0)).id().equals(replica.id());
  }

  private static boolean isSlowHost(ClusterStatus status, ReplicaSpec replica) {
    return status.getNode(replica.nodeId()).slowness().contains("slow host");
  }
}
