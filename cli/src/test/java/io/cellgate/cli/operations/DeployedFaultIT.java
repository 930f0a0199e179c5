package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.node.NodeStatus;
import io.cellgate.server.config.ClusterConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults from an operator whose directory the processes cannot read, as in a deployment. */
class DeployedFaultIT {
  private static final String REPLICA_ID = "shard-0-c-0";

  @AutoClose private final TestCluster cluster = TestCluster.start(1);
  @TempDir Path directory;

  @Test
  void faultOutlastsARestartUntilTheProcessReceivesTheHeal() throws Exception {
    Notes.createTable(() -> cluster.connect("a"));
    cluster.waitUntilServing();
    ClusterConfig config = cluster.getConfig();
    Files.writeString(
        directory.resolve("topology.json"),
        Files.readString(config.getFile())
            .replace("\"data_dir\": \".\"", "\"data_dir\": \"data\""));
    Files.createSymbolicLink(directory.resolve("secrets"), config.getSecrets().directory());
    runAsOperator("fault", "lag", "--id", REPLICA_ID, "--delay", "5m").requireSuccess();
    cluster.kill(REPLICA_ID);
    cluster.startStopped();
    Waiting.waitUntil(
        "the replica lags",
        () -> {
          Notes.assertServing(() -> cluster.connect("a"));
          NodeStatus state = cluster.getStatus().getReplica(REPLICA_ID).state();
          return state.replication().committedIndex() - state.appliedIndex() > 50;
        });

    cluster.kill(REPLICA_ID);
    assertThat(runAsOperator("fault", "heal").requireFailure()).contains("keep their previous");
    cluster.startStopped();
    runAsOperator("fault", "heal").requireSuccess();
    cluster.kill(REPLICA_ID);
    cluster.startStopped();
    cluster.waitUntilServing();
  }

  private CommandResult runAsOperator(String... arguments) {
    return CommandResult.runCellgate(
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--config", directory.resolve("topology.json").toString()))
            .toArray(String[]::new));
  }
}
