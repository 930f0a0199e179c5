package io.cellgate.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.DataLoss;
import io.cellgate.cli.harness.StalledCommand;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.admin.ResizeLock;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.TopologyFile;
import io.cellgate.transport.netty.ClusterGeneration;
import io.cellgate.transport.netty.GenerationState;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A change of the cluster generation splits no cluster, and stops no other shard. */
class GenerationChangeIT {
  private static final ClusterGeneration INTERRUPTED = new ClusterGeneration(1_000_000, 1);

  @Test
  void exactlyOneOfConcurrentChangesSucceeds() {
    try (TestCluster cluster = TestCluster.start(1)) {
      for (int round = 0; round < 5; round++) {
        List<GenerationChange> changes =
            Stream.generate(() -> planChange(cluster)).limit(3).toList();
        List<Future<ClusterGeneration>> results;
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
          results =
              changes.stream()
                  .map(change -> executor.submit(() -> change.startGeneration(0)))
                  .toList();
        }
        assertThat(results)
            .filteredOn(result -> result.state() == Future.State.SUCCESS)
            .singleElement()
            .satisfies(result -> assertGeneration(cluster, result.resultNow()));
      }
      cluster.waitUntilServing();
    }
  }

  @Test
  void stalledChangeActivatesNothingOnceAnotherHasTheLock() {
    try (TestCluster cluster = TestCluster.start(1);
        ResizeLock lock = new ResizeLock(cluster.getAdmin())) {
      GenerationChange change = planChange(cluster);

      Future<ClusterGeneration> stalled =
          StalledCommand.run(
              cluster,
              () -> change.startGeneration(0),
              () -> {
                lock.lockProcesses(cluster.getConfig().getProcessIds());
                // The other command's first step has reached one node so far.
                cluster
                    .getAdmin()
                    .sendRequest(
                        List.of("node-a-0"),
                        new AdminRequest.PrepareGeneration(
                            ClusterGeneration.INITIAL, INTERRUPTED, lock.getOwnerId()));
              });

      assertThat(stalled.exceptionNow()).hasMessageContaining("no recovery was started");
      assertThat(cluster.getStatus().collectProcessStatuses().values())
          .extracting(process -> process.generation().active())
          .containsOnly(ClusterGeneration.INITIAL);
    }
  }

  @Test
  void nodeThatAloneActivatedAnInterruptedChangeJoinsTheNext() {
    try (TestCluster cluster = TestCluster.start(1)) {
      ClusterAdmin admin = cluster.getAdmin();
      ClusterConfig config = cluster.getConfig();
      ClusterConfig newerConfig =
          config.withSettings(config.getSettings().withGeneration(INTERRUPTED));
      assertThatThrownBy(
              () -> GenerationChange.requireOneGeneration(newerConfig, cluster.getStatus()))
          .isInstanceOf(CommandException.class)
          .hasMessageContaining("missed an earlier forced recovery");

      assertThat(
              admin.sendRequest(
                  config.getProcessIds(),
                  new AdminRequest.PrepareGeneration(ClusterGeneration.INITIAL, INTERRUPTED, null)))
          .isEmpty();
      assertThat(
              admin.sendRequest(
                  List.of("node-a-0"), new AdminRequest.ActivateGeneration(INTERRUPTED, null)))
          .isEmpty();
      GenerationChange.requireOneGeneration(newerConfig, cluster.getStatus());
      cluster.waitUntilServing();
      cluster.kill("node-a-0");

      ClusterGeneration generation = planChange(cluster).startGeneration(0);
      cluster.startStopped();
      cluster.waitUntilServing();
      cluster.runCommand("cluster", "add-node", "--site", "a").requireSuccess();

      assertGeneration(cluster, generation);
    }
  }

  @Test
  void pausedNodeOfAnotherShardsQuorumIsNotFenced() {
    try (TestCluster cluster = TestCluster.start(2)) {
      // Shard 1 keeps node-b-1, node-c-0 and node-c-1, and shard 0 only the first two.
      cluster.killSite("a");
      cluster.kill("node-b-0");
      cluster.wipe("node-a-1");
      cluster.pause("node-c-1");
      cluster.getLauncher().startProcesses(List.of("node-a-1"));
      DataLoss.waitUntilNoPrimary(cluster, 0);

      assertThat(recoverFirstShard(cluster).requireFailure())
          .contains("nothing was changed, because the shards [1] need nodes that did not answer");

      cluster.resume("node-c-1");
      recoverFirstShard(cluster).requireSuccess();
      cluster.waitUntilServing();
    }
  }

  private static CommandResult recoverFirstShard(TestCluster cluster) {
    return cluster.runCommand("cluster", "force-recovery", "--shard", "0", "--accept-data-loss");
  }

  private static GenerationChange planChange(TestCluster cluster) {
    return new GenerationChange(cluster.getAdmin(), cluster.getStatus());
  }

  private static void assertGeneration(TestCluster cluster, ClusterGeneration expected) {
    assertThat(cluster.getStatus().collectProcessStatuses().values())
        .hasSameSizeAs(cluster.getConfig().getProcessIds())
        .extracting(ProcessStatus::generation)
        .containsOnly(GenerationState.createActive(expected));
    assertThat(TopologyFile.read(cluster.getConfig().getFile()).getSettings().generation())
        .isEqualTo(expected);
  }
}
