package io.cellgate.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.workload.bench.Benchmark;
import io.cellgate.workload.bench.BenchmarkOptions;
import io.cellgate.workload.bench.Scenario;
import io.cellgate.workload.check.Violation;
import io.cellgate.workload.client.JdbcDriver;
import io.cellgate.workload.client.Retries;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.client.Tasks;
import io.cellgate.workload.marketplace.Dataset;
import io.cellgate.workload.marketplace.Loader;
import io.cellgate.workload.report.BenchmarkResult;
import io.cellgate.workload.report.JsonReport;
import io.cellgate.workload.report.RequestClass;
import io.cellgate.workload.report.Summary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchIT {
  private final TestCluster cluster = TestCluster.getShared();

  @TempDir Path directory;

  @Test
  void mergesTheCheckedRunsOfTwoClientMachines() throws Exception {
    List<Tasks.Task> clients =
        List.of(
            () -> runClient(0, "--driver=mariadb", "--no-admin", "--strong-read-share=0.2"),
            () ->
                runClient(
                    1,
                    "--driver=mysql",
                    "--pool=per-class",
                    "--read-keys=owned",
                    "--router=router-b-0,router-c-0"));
    Tasks.runAll(clients, List.of());
    Path mergedFile = directory.resolve("merged.json");

    String report =
        CommandResult.runCellgate(
                "bench", "merge", getOutputFile(0), getOutputFile(1), "--output=" + mergedFile)
            .requireSuccess();

    assertThat(report).contains("2 of 2 client machines", "per CPU second", "Wrong answers: 0");
    Summary summary = Summary.compute(JsonReport.parse(Files.readString(mergedFile)));
    assertThat(summary.classes().get(RequestClass.READ_TRANSACTION).successCount()).isPositive();
    assertThat(summary.classes().get(RequestClass.TOKEN_READ).successCount()).isPositive();
    assertThat(summary.classes().get(RequestClass.STRONG_READ).successCount()).isPositive();
    assertThat(summary.server().busyCoreCount()).isPositive();
    assertThat(readSummary(0).classes()).containsKey(RequestClass.READ_AFTER_WRITE);
    assertThat(readSummary(1).classes()).doesNotContainKey(RequestClass.READ_AFTER_WRITE);
  }

  @Test
  void detectsCorruptedDataAndExitsWithAFailure() throws Exception {
    Target target = BenchCluster.createTarget(cluster.getConfig(), JdbcDriver.MARIADB, Map.of());
    Dataset dataset = new Dataset(1001, 0, 1);
    new Loader(target, dataset).load();
    Scenario corruptData =
        control -> {
          control.sleepUntilSecond(1);
          try (Connection connection = cluster.connect("a", dataset.getDatabase())) {
            for (String sql :
                List.of(
                    "DELETE FROM seller_credits",
                    "UPDATE listings SET title = 'changed' WHERE listing_id = 1")) {
              Retries.runWithRetries(() -> connection.createStatement().executeUpdate(sql));
            }
          }
        };

    BenchmarkResult result =
        new Benchmark(
                target,
                BenchmarkOptions.createDefault(dataset, 300, Duration.ZERO, Duration.ofSeconds(3)),
                corruptData)
            .run(Map::of);

    assertThat(result.violationCounts())
        .containsKeys(Violation.LOST_WRITE, Violation.WRONG_BALANCE);
    String output =
        cluster
            .runCommand(
                "bench",
                "--buyers=1001",
                "--skip-load",
                "--pool-wait=10s",
                "--read-rate=300",
                "--warmup=0s",
                "--duration=2s")
            .requireFailure();
    assertThat(output)
        .contains("WRONG_CONTENT", "WRONG_BALANCE")
        .containsPattern("[1-9][0-9.]*% on a replica in the caller's site");
  }

  /** Each class has one connection per site, which a write holds for longer than the pool wait. */
  @Test
  void requestThatExceedsThePoolWaitFails() {
    String report =
        cluster
            .runCommand(
                "bench",
                "--buyers=1003",
                "--read-rate=300",
                "--reads-per-write=1",
                "--connection-factor=0.001",
                "--pool=per-class",
                "--pool-wait=1ms",
                "--warmup=0s",
                "--duration=2s")
            .requireSuccess();

    assertThat(report).contains("no pooled connection within 1 ms", "Wrong answers: 0");
  }

  @Test
  void rejectsBadOptionsBeforeLoading() {
    assertThat(cluster.runCommand("bench", "--site=z").requireFailure()).contains("[z]");
    assertThat(cluster.runCommand("bench", "--read-rate=0").requireFailure()).contains("read rate");
    assertThat(cluster.runCommand("bench", "--client-index=1").requireFailure())
        .contains("client index");
  }

  @Test
  void namesTheLimitOnOpenFilesIfItHasTooFewSockets() {
    List<String> command =
        CommandResult.createCommand(
            "bench",
            "--buyers=1002",
            "--read-rate=20000",
            "--data-dir=" + cluster.getDataDirectory());
    command.addAll(0, List.of("bash", "-c", "ulimit -n 300 && exec \"$@\"", "bash"));

    assertThat(CommandResult.run(new ProcessBuilder(command)).requireFailure())
        .contains("Raise the limit on open files");
  }

  private void runClient(int clientIndex, String... options) {
    Stream<String> arguments =
        Stream.of(
            "bench",
            "--buyers=3000",
            "--read-rate=400",
            "--warmup=1s",
            "--duration=4s",
            "--pool-wait=10s",
            "--client-count=2",
            "--client-index=" + clientIndex,
            "--output=" + getOutputFile(clientIndex));
    cluster
        .runCommand(Stream.concat(arguments, Stream.of(options)).toArray(String[]::new))
        .requireSuccess();
  }

  private Summary readSummary(int clientIndex) throws IOException {
    return Summary.compute(JsonReport.parse(Files.readString(Path.of(getOutputFile(clientIndex)))));
  }

  private String getOutputFile(int clientIndex) {
    return directory.resolve("client-" + clientIndex + ".json").toString();
  }
}
