package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.server.config.Faults;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Which reads that fail with EIO make a node discard its data. */
class MediaErrorIT {
  private static final String ID = "shard-0-c-0";

  @Test
  void errorOfAFileThatHoldsNoDataRebuildsNothing() throws IOException, InterruptedException {
    try (TestCluster cluster = TestCluster.start(1)) {
      cluster.kill(cluster.getConfig().getProcessIds().toArray(String[]::new));
      Path faultsFile = Faults.getFile(cluster.getConfig());
      makeUnreadable(faultsFile);
      startNode(cluster, "en");
      Files.delete(faultsFile);
      assertThat(cluster.getProcessDirectory(ID).resolve("damaged")).doesNotExist();
    }
  }

  @Test
  void errorOfAnEngineIsRecognizedInAnyLanguage() throws IOException, InterruptedException {
    try (TestCluster cluster = TestCluster.start(1)) {
      cluster.kill(ID);
      makeUnreadable(cluster.getEngineDirectory(ID).resolve("ACTIVE"));
      startNode(cluster, "de");
      assertThat(cluster.getProcessDirectory(ID).resolve("damaged")).isDirectory();
    }
  }

  /** Returns once the node listens or has exited. */
  private static void startNode(TestCluster cluster, String language)
      throws IOException, InterruptedException {
    ProcessBuilder command =
        ProcessLauncher.createCommand(
            "cluster",
            "start",
            "--id",
            cluster.getConfig().getTopology().getProcessId(ID),
            "--data-dir",
            cluster.getDataDirectory().toString());
    command.environment().put("LANGUAGE", language);
    command.redirectErrorStream(true).redirectOutput(Redirect.DISCARD).start().waitFor();
  }

  /** Reading the start of this file fails with EIO, because no process maps address 0. */
  private static void makeUnreadable(Path file) throws IOException {
    Files.deleteIfExists(file);
    Files.createSymbolicLink(file, Path.of("/proc/self/mem"));
  }
}
