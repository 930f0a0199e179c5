package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.DataLoss;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.ProcessConfig;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Moves, repairs, forced recoveries and restarts in a random order. {@code -Dseed=S} sets it. */
class RandomOperationsIT {
  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private TestCluster cluster;

  @Test
  void clusterServesAfterTheSequence() throws SQLException {
    try (TestCluster started = TestCluster.start(2)) {
      cluster = started;
      Notes.createTable(() -> cluster.connect("a"));
      DataLoss.waitUntilReplicated(cluster);
      List<Runnable> operations =
          new ArrayList<>(
              List.of(
                  this::startMoves,
                  this::repairNode,
                  this::forceRecovery,
                  this::forceRecovery,
                  this::restartProcesses));
      Collections.shuffle(operations, random);

      operations.forEach(Runnable::run);

      waitUntilSettled();
      Notes.assertServing(() -> cluster.connect("c"));
      assertThat(cluster.getStatus().replicas())
          .hasSize(10)
          .allMatch(replica -> replica.state().replication().verified());
    }
  }

  private void runCommand(String... arguments) {
    cluster.runCommand(arguments).requireSuccess();
  }

  /** A removal can have ended since the last status, and its node then refuses to start. */
  private void startStopped() {
    cluster.reloadPlacement();
    cluster.startStopped();
  }

  private void waitUntilSettled() {
    runCommand("cluster", "moves");
    cluster.waitUntilServing();
  }

  private List<ReplicaSpec> drawVoters() {
    cluster.getStatus();
    List<ReplicaSpec> voters = new ArrayList<>(cluster.getConfig().getShard(0).voters());
    Collections.shuffle(voters, random);
    return voters;
  }

  /** The next operation begins while the replicas move. */
  private void startMoves() {
    ReplicaSpec outgoing = drawVoters().getFirst();
    runCommand("cluster", "add-node", "--site", outgoing.site(), "--no-wait");
    runCommand("cluster", "remove-node", "--id", outgoing.nodeId(), "--no-wait");
  }

  private void repairNode() {
    waitUntilSettled();
    ReplicaSpec failed = drawVoters().getFirst();
    cluster.kill(failed.nodeId());
    runCommand("cluster", "add-node", "--site", failed.site(), "--no-wait");
    runCommand("cluster", "repair");
    startStopped();
  }

  private void forceRecovery() {
    Waiting.waitUntil(
        "every voter is verified",
        () -> {
          ClusterStatus status = cluster.getStatus();
          return status.replicas().stream()
              .filter(replica -> replica.role() != ClusterStatus.Role.LEARNER)
              .allMatch(
                  replica -> replica.state() != null && replica.state().replication().verified());
        });
    String[] lostIds =
        drawVoters().stream().limit(3).map(ReplicaSpec::nodeId).toArray(String[]::new);
    cluster.kill(lostIds);
    List.of(lostIds).forEach(cluster::wipe);
    startStopped();
    // It refuses until a shard's primary has stepped down, and if a move has kept a quorum.
    Waiting.waitUntil(
        "every shard has a primary",
        () -> {
          cluster.runCommand("cluster", "force-recovery", "--all-shards", "--accept-data-loss");
          return cluster.getStatus().countServingShards() == 2;
        });
  }

  private void restartProcesses() {
    cluster.kill(
        cluster.getConfig().getProcesses().stream().map(ProcessConfig::id).toArray(String[]::new));
    startStopped();
    cluster.waitUntilServing();
  }
}
