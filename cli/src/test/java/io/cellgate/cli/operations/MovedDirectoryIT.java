package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MovedDirectoryIT {
  @Test
  void downStopsOnlyTheSelectedProcessAfterItsDirectoryHasMoved() throws IOException {
    try (TestCluster cluster = TestCluster.start(1)) {
      String id = cluster.getConfig().getTopology().getProcessId("shard-0-a-0");
      ProcessHandle process =
          ProcessHandle.of(cluster.getLauncher().findPids(List.of(id)).get(id)).orElseThrow();
      try {
        Path directory = cluster.getProcessDirectory(id);
        Files.move(directory, directory.resolveSibling("moved"));

        assertThat(cluster.runCommand("cluster", "down", "--id", "router-a-0").requireSuccess())
            .contains("Processes stopped: 1.");
        assertThat(cluster.runCommand("cluster", "down", "--id", id).requireSuccess())
            .contains("Processes stopped: 1.");
        assertThat(process.onExit()).succeedsWithin(Duration.ofMinutes(1));
      } finally {
        process.destroyForcibly();
      }
    }
  }
}
