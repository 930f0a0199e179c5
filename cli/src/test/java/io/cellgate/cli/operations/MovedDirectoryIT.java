package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.local.PortAllocator;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.ProcessConfig;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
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

  @Test
  void downSkipsProcessOfAnotherClusterWithTheSameFileAndPorts() throws IOException {
    try (TestCluster cluster = TestCluster.start(1)) {
      String id = "router-a-0";
      // The lock files of the other processes would reveal their cluster.
      cluster
          .getLauncher()
          .killProcesses(
              cluster.getConfig().getProcessIds().stream()
                  .filter(other -> !other.equals(id))
                  .toList());
      Path file = cluster.getConfig().getFile();
      String original = Files.readString(file);
      String clusterId = cluster.getConfig().getSettings().formatClusterId();
      try {
        Files.writeString(file, original.replace(clusterId, "1".repeat(clusterId.length())));
        assertThat(runDownWithoutDirectory(cluster, id).requireSuccess())
            .contains("Processes stopped: 0.");
      } finally {
        Files.writeString(file, original);
      }
      assertThat(cluster.getLauncher().findPids(List.of(id))).containsKey(id);
    }
  }

  @Test
  void downReportsProcessWithoutClusterIdAndSendsNoSignal() throws IOException {
    try (TestCluster cluster = TestCluster.start(1)) {
      String id = "router-a-0";
      cluster.kill(id);
      Path file = cluster.getConfig().getFile();
      assertDownReportsProcess(cluster, id, "router", "--config", file.toString(), "--id", id);
      assertDownReportsProcess(
          cluster, id, "router", "--config=" + file.getFileName(), "--id=" + id);
    }
  }

  private static void assertDownReportsProcess(TestCluster cluster, String id, String... arguments)
      throws IOException {
    DataDirectory directory = new DataDirectory(cluster.getConfig(), id);
    ProcessConfig router = cluster.getConfig().getProcess(id);
    // A killed process releases its directory's lock before its sockets.
    waitUntil("the port is free", () -> PortAllocator.isFree(router.port()));
    Process process =
        ProcessLauncher.createCommand(arguments)
            .directory(cluster.getDataDirectory().toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.DISCARD)
            .start();
    try {
      waitUntil("the router listens", directory::isListening);
      assertThat(runDownWithoutDirectory(cluster, id).requireFailure())
          .contains("pid " + process.pid() + " still runs as " + id);
      assertThat(process.isAlive()).isTrue();
    } finally {
      process.destroyForcibly().onExit().join();
    }
  }

  private static CommandResult runDownWithoutDirectory(TestCluster cluster, String id)
      throws IOException {
    Path directory = cluster.getProcessDirectory(id);
    Path movedDirectory = Files.move(directory, directory.resolveSibling("moved"));
    try {
      return cluster.runCommand("cluster", "down", "--id", id);
    } finally {
      Files.move(movedDirectory, directory);
    }
  }
}
