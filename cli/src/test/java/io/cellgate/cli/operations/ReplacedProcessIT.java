package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TopologyFile;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReplacedProcessIT {
  /** Reserved for documentation, so no interface has it. Nothing connects to it. */
  private static final String NEW_HOST = "198.51.100.1";

  @AutoClose private final TestCluster cluster = TestCluster.start(1);

  @Test
  void downStopsNodeThatTheFileHasMovedToAnotherHost() throws IOException {
    ClusterConfig config = cluster.getConfig();
    ProcessConfig node = config.getNodes().getFirst();
    String text = Files.readString(config.getFile());
    TopologyFile.write(
        config.withProcesses(
            List.of(node.createReplacement(NEW_HOST, node.port(), node.httpPort()))));

    String output = cluster.runCommand("cluster", "down").requireSuccess();

    Files.writeString(config.getFile(), text);
    assertThat(cluster.getLauncher().findPids(config.getProcessIds())).as(output).isEmpty();
  }
}
