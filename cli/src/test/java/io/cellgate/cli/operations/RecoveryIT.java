package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The operator's commands for in-doubt transactions and for a shard with no quorum. */
class RecoveryIT {
  @Test
  void listsTransactionWhoseResolveIsDelayed() throws SQLException {
    try (TestCluster cluster = TestCluster.start(2)) {
      Notes.createTable(() -> cluster.connect("a"));
      Waiting.waitUntil(
          "nothing is in doubt",
          () -> cluster.runCommand("cluster", "in-doubt").output().contains("No transaction"));
      cluster.getAdmin().setLag("router-a-0", Duration.ofMinutes(5));
      // The participants resolve each write by themselves, so only a stream of them stays visible.
      AtomicBoolean stopped = new AtomicBoolean();
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                while (!stopped.get()) {
                  Notes.assertServing(() -> cluster.connect("a"));
                }
              },
              Thread::startVirtualThread);
      try {
        Waiting.waitUntil(
            "a transaction is listed",
            () -> cluster.runCommand("cluster", "in-doubt").output().contains("[0, 1]"));
      } finally {
        stopped.set(true);
        writer.join();
      }
    }
  }

  @Test
  void wipedMajorityWaitsUntilOperatorAcceptsLoss() throws SQLException {
    try (TestCluster cluster = TestCluster.start(1)) {
      Notes.createTable(() -> cluster.connect("a"));
      assertThat(
              cluster
                  .runCommand("cluster", "force-recovery", "--shard", "0", "--accept-data-loss")
                  .requireFailure())
          .contains("needs no recovery");
      long committedIndex =
          cluster.getStatus().findPrimary(0).state().replication().committedIndex();
      Waiting.waitUntil(
          "the survivor has every write",
          () ->
              cluster.getStatus().getReplica("shard-0-c-0").state().appliedIndex()
                  >= committedIndex);
      String[] lostIds = {"shard-0-a-0", "shard-0-a-1", "shard-0-b-0", "shard-0-b-1"};
      cluster.kill(lostIds);
      Arrays.stream(lostIds).forEach(cluster::wipe);
      assertThat(cluster.runCommand("cluster", "create").requireFailure())
          .contains("created only once");
      cluster.startStopped();

      String statement =
          cluster.runCommand("cluster", "force-recovery", "--shard", "0").requireFailure();
      assertThat(statement).contains("What may be lost", "nothing was changed");
      assertThat(cluster.getStatus().findPrimary(0)).isNull();

      cluster
          .runCommand("cluster", "force-recovery", "--shard", "0", "--accept-data-loss")
          .requireSuccess();
      cluster.waitUntilServing();
      Notes.assertServing(() -> cluster.connect("b"));
    }
  }
}
