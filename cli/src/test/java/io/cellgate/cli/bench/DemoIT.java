package io.cellgate.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.TopologyFile;
import java.io.BufferedReader;
import java.nio.file.Path;
import java.util.Collection;
import org.junit.jupiter.api.Test;

class DemoIT {
  @Test
  void showsACheckedRunThroughACutOffAndCleansUp() {
    String output = CommandResult.runCellgate("demo").requireSuccess();

    assertThat(output)
        .contains(
            "refuses to read stale data: error 9001", "reconciles exactly", "Wrong answers: 0");
    assertThat(
            parseDirectory(output.lines().filter(DemoIT::namesDirectory).findFirst().orElseThrow()))
        .doesNotExist();
  }

  @Test
  void cleansUpWhenItIsTerminated() throws Exception {
    Process demo =
        new ProcessBuilder("bash", System.getProperty("cellgate.home") + "/bin/cellgate", "demo")
            .redirectErrorStream(true)
            .start();
    try (BufferedReader output = demo.inputReader()) {
      Path directory =
          parseDirectory(output.lines().filter(DemoIT::namesDirectory).findFirst().orElseThrow());
      assertThat(output.lines().anyMatch(line -> line.startsWith("Running"))).isTrue();
      ClusterConfig config = TopologyFile.read(directory.resolve(ClusterConfig.LOCAL_FILE_NAME));
      Collection<Long> pids = new ProcessLauncher(config).findPids(config.getProcessIds()).values();

      // SIGTERM runs the same shutdown hooks as Ctrl-C.
      demo.toHandle().destroy();

      assertThat(output.lines().toList()).contains("Stopped the cluster and deleted its data.");
      assertThat(demo.waitFor()).isNotZero();
      assertThat(directory).doesNotExist();
      assertThat(pids).isNotEmpty();
      Waiting.waitUntil(
          "the processes are gone",
          () -> pids.stream().allMatch(pid -> ProcessHandle.of(pid).isEmpty()));
    } finally {
      demo.destroy();
    }
  }

  private static boolean namesDirectory(String line) {
    return line.contains("cellgate-demo-");
  }

  private static Path parseDirectory(String line) {
    return Path.of(line.substring(line.indexOf(" apart, in ") + " apart, in ".length()));
  }
}
