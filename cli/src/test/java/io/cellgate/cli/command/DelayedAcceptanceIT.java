package io.cellgate.cli.command;

import static io.cellgate.cli.command.RecoveryPlan.getLog;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.DataLoss;
import io.cellgate.cli.harness.StalledCommand;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.ResizeLock;
import io.cellgate.transport.netty.ClusterGeneration;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** The last request of {@code force-recovery} reaches some or all nodes late. */
class DelayedAcceptanceIT {
  @Test
  void stalledCommandIsRefusedOnceAnotherHasHadTheLock() {
    try (TestCluster cluster = TestCluster.start(1)) {
      wipeAllButFirstReplica(cluster);
      ForceRecoveryCommand command =
          CommandLine.populateCommand(
              new ForceRecoveryCommand(), "--shard=0", "--accept-data-loss");
      StringWriter stallingOutput =
          new StringWriter() {
            @Override
            public void write(String text, int offset, int length) {
              if (text.startsWith(" now has the cluster_generation", offset)) {
                StalledCommand.endLease(cluster);
                try (ResizeLock lock = new ResizeLock(cluster.getAdmin())) {
                  lock.lockProcesses(cluster.getConfig().getProcessIds());
                }
              }
            }
          };

      assertThatThrownBy(
              () -> command.execute(cluster.getConfig(), new PrintWriter(stallingOutput)))
          .hasMessageContaining("another command has taken the lock");
      assertThat(cluster.getStatus().findPrimary(0)).isNull();
    }
  }

  @Test
  void candidateThatHasNotAcceptedStartsTheEpochOfItsGeneration() {
    try (TestCluster cluster = TestCluster.start(1)) {
      List<String> wipedIds = wipeAllButFirstReplica(cluster);
      ClusterStatus status = cluster.getStatus();
      RecoveryPlan plan = RecoveryPlan.fromStatus(cluster.getConfig().getShard(0), status);
      ClusterGeneration generation =
          new GenerationChange(cluster.getAdmin(), status).startGeneration(0);

      AdminRequest request =
          new AdminRequest.AcceptDataLoss(
              Map.of(0, plan.findNewestLast(ForceRecoveryCommand.findHighestClock(status))),
              generation.recoveryEpoch(),
              Map.of(),
              null);
      assertThat(cluster.getAdmin().sendRequest(wipedIds, request)).isEmpty();
      cluster.waitUntilServing();

      assertThat(
              RecoveryEpoch.fromTerm(getLog(cluster.getStatus().getReplicas(0).getFirst()).term()))
          .isGreaterThanOrEqualTo(generation.recoveryEpoch());
    }
  }

  /** Returns the ids of the wiped nodes. */
  private static List<String> wipeAllButFirstReplica(TestCluster cluster) {
    List<String> nodeIds =
        cluster.getConfig().getReplicas(0).stream().skip(1).map(ReplicaSpec::nodeId).toList();
    DataLoss.waitUntilReplicated(cluster);
    cluster.kill(nodeIds.toArray(String[]::new));
    nodeIds.forEach(cluster::wipe);
    cluster.startStopped();
    DataLoss.waitUntilNoPrimary(cluster, 0);
    Waiting.waitUntil(
        "every replica has started",
        () ->
            cluster.getStatus().getReplicas(0).stream()
                .allMatch(replica -> replica.state() != null));
    return nodeIds;
  }
}
