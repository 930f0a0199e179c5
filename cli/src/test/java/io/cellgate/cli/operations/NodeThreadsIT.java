package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.server.admin.ProcessStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Nodes restart with four partitions, whose every phase runs on several threads. */
final class NodeThreadsIT {
  @Test
  void dataSurvivesAndEveryAnswerIsRight() throws Exception {
    try (TestCluster cluster = TestCluster.start(8)) {
      Notes.createTable(() -> cluster.connect("a"));
      cluster.getLauncher().killProcesses(cluster.getConfig().getProcessIds());
      Path topologyFile = cluster.getConfig().getFile();
      Files.writeString(
          topologyFile,
          Files.readString(topologyFile)
              .replace("\"router_threads\"", "\"node_threads\": 4, \"router_threads\""));
      startWithParallelPhases(cluster);
      Notes.assertServing(() -> cluster.connect("a"));

      String report =
          cluster
              .runCommand(
                  "bench",
                  "--buyers=2000",
                  "--read-rate=800",
                  "--reads-per-write=4",
                  "--warmup=2s",
                  "--duration=8s")
              .requireSuccess();

      assertThat(report).contains("Wrong answers: 0");
      Map<String, ProcessStatus> statuses = cluster.getStatus().collectProcessStatuses();
      assertThat(cluster.getConfig().getNodes())
          .allSatisfy(node ->
              assertThat(statuses.get(node.id()).counters().get("node_helper_partition_runs_total"))
                  .isPositive());
    }
  }

  private static void startWithParallelPhases(TestCluster cluster) {
    ProcessBuilder builder =
        new ProcessBuilder(
            CommandResult.createCommand(
                "cluster", "start", "--data-dir=" + cluster.getDataDirectory()));
    builder
        .environment()
        .merge("CELLGATE_JAVA_OPTIONS", " -Dcellgate.minThreadMicros=0", String::concat);
    CommandResult.run(builder).requireSuccess();
    cluster.waitUntilServing();
  }
}
