package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.server.config.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ProcessSignalIT {
  @AutoClose private final TestCluster cluster = TestCluster.start(1);

  /** A process in a container writes a pid that means another process on its host. */
  @Test
  void unrelatedProcessWithThePidOfALockFileGetsNoSignal() throws IOException {
    Path lockFile = cluster.getProcessDirectory("node-a-0").resolve("lock");
    String originalText = Files.readString(lockFile);
    Process unrelatedProcess = new ProcessBuilder("sleep", "600").start();
    try {
      Files.writeString(lockFile, Long.toString(unrelatedProcess.pid()));

      Throwable error = catchThrowable(() -> cluster.kill("node-a-0"));

      assertThat(unrelatedProcess.isAlive()).isTrue();
      assertThat(error).hasMessageContaining("node-a-0: its lock is held from another machine");
    } finally {
      Files.writeString(lockFile, originalText);
      unrelatedProcess.destroyForcibly();
    }
  }

  @Test
  void processOfAnotherClusterWithTheSameIdAndPidGetsNoSignal() throws Exception {
    Path lockFile = cluster.getProcessDirectory("node-c-0").resolve("lock");
    String originalText = Files.readString(lockFile);
    Process otherProcess =
        new ProcessBuilder("bash", "-c", "echo; read", "node", "--id", "node-c-0").start();
    try {
      assertThat(otherProcess.getInputStream().read()).isEqualTo('\n');
      Files.writeString(lockFile, Long.toString(otherProcess.pid()));

      assertThat(cluster.getLauncher().isRunningHere("node-c-0")).isFalse();
    } finally {
      Files.writeString(lockFile, originalText);
      otherProcess.destroyForcibly();
    }
    assertThat(cluster.getLauncher().isRunningHere("node-c-0")).isTrue();
  }

  @Test
  void nodeLogsItsTermination() {
    cluster.getLauncher().stopProcesses(List.of("node-b-0"));

    assertThat(new DataDirectory(cluster.getConfig(), "node-b-0").getLogFile())
        .content()
        .contains("node-b-0 is shutting down");
  }
}
