package io.cellgate.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.config.NodeLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An export whose cut precedes a forced recovery writes no manifest. */
class ExportRecoveryIT {
  private static final String SELECTION = "--database app --tables t";

  @TempDir Path directory;
  @AutoClose TestCluster cluster;

  @Test
  void resumeFailsIfItReadsAHolderThatWasCutOffFromTheRecovery() throws Exception {
    startCluster(1);
    Path output = createUnfinishedExport("export", "");
    String holder = "shard-0-c-0";
    cluster.getAdmin().partitionSite("c");
    cluster.pause(holder);
    List<String> otherIds = listReplicaIds(0).stream().filter(id -> !id.equals(holder)).toList();
    recoverFromEmptyDisks(0, otherIds);
    cluster.resume(holder);

    cluster.kill(otherIds.toArray(String[]::new));
    assertThat(runExport(output, "--resume --timeout 5s").requireFailure())
        .contains("cannot rule out a forced recovery of shards [0]", "--resume continues");

    cluster.startStopped();
    assertThat(runExport(output, "--resume").requireFailure())
        .contains("shard 0 had a forced recovery", "Start a new export");
    assertThat(output.resolve("manifest.json")).doesNotExist();
  }

  @Test
  void recoveryOfAFinishedShardFailsOnlyTheEarlierExports() throws Exception {
    startCluster(2);
    Path current = createExportWithFinishedShard("current");
    Path earlierVersion1 = convertJobToVersion1(createExportWithFinishedShard("earlier"));
    recoverFromEmptyDisks(1, listReplicaIds(1));
    cluster.waitUntilServing();
    try (Connection connection = cluster.connect("a")) {
      Waiting.waitUntil(
          "the catalog is repaired",
          () -> !Queries.queryRows(connection, "SELECT COUNT(*) FROM t").isEmpty());
    }
    Path laterVersion1 = convertJobToVersion1(createExportWithFinishedShard("later"));

    for (Path output : List.of(current, earlierVersion1)) {
      assertThat(runExport(output, "--resume").requireFailure())
          .contains("shard 1 had a forced recovery");
      assertThat(output.resolve("manifest.json")).doesNotExist();
    }
    for (Path output : List.of(laterVersion1, directory.resolve("new"))) {
      runExport(output, "--resume").requireSuccess();
      assertThat(output.resolve("manifest.json")).exists();
    }
  }

  @Test
  void recoveryOfAFinishedShardFailsExportsOfNamedCuts() throws Exception {
    startCluster(2);
    cluster.runCommand("cuts", "create", "first").requireSuccess();
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(connection, "UPDATE t SET note = REPEAT('y', 200)");
    }
    cluster.runCommand("cuts", "create", "second").requireSuccess();
    Map<String, Path> outputsByOptions = new LinkedHashMap<>();
    for (String options : List.of("--cut second", "--cut second --since first")) {
      Path output =
          createUnfinishedExport(
              "export" + outputsByOptions.size(), " --worker-count 2 " + options);
      runExport(output, "--worker-count 2 --worker-index 1 " + options).requireSuccess();
      outputsByOptions.put(options, output);
    }
    recoverFromEmptyDisks(1, listReplicaIds(1));

    for (Map.Entry<String, Path> export : outputsByOptions.entrySet()) {
      assertThat(runExport(export.getValue(), "--resume " + export.getKey()).requireFailure())
          .contains("shard 1 had a forced recovery");
      assertThat(export.getValue().resolve("manifest.json")).doesNotExist();
    }
  }

  private void startCluster(int shardCount) throws SQLException {
    cluster = TestCluster.start(shardCount, NodeLayout.NODE_PER_REPLICA);
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(
          connection,
          "CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(200))",
          IntStream.range(0, 3000)
              .mapToObj(id -> "(" + id + ", REPEAT('x', 200))")
              .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
    }
  }

  private Path createUnfinishedExport(String name, String options) throws IOException {
    Path output = directory.resolve(name);
    try (ExportProcess export =
        new ExportProcess(cluster, output, SELECTION + " --rate 28kB --file-size 10kB" + options)) {
      export.waitUntilMidway("t");
    }
    return output;
  }

  /** Shard 1 is finished, and shard 0 is not. */
  private Path createExportWithFinishedShard(String name) throws Exception {
    Path output = createUnfinishedExport(name, " --worker-count 2");
    runExport(output, "--worker-count 2 --worker-index 1").requireSuccess();
    return output;
  }

  private static Path convertJobToVersion1(Path output) throws IOException {
    Path file = output.resolve(".work/job.json");
    String job =
        Files.readString(file)
            .replaceFirst("\"version\" : \\d+", "\"version\" : 1")
            .replaceAll(",\\s*\"recovery_epoch\" : \\d+", "");
    assertThat(job).doesNotContain("epoch");
    Files.writeString(file, job);
    return output;
  }

  private List<String> listReplicaIds(int shard) {
    return cluster.getConfig().getReplicas(shard).stream().map(ReplicaSpec::id).toList();
  }

  private void recoverFromEmptyDisks(int shard, List<String> replicaIds) {
    cluster.kill(replicaIds.toArray(String[]::new));
    replicaIds.forEach(cluster::wipe);
    cluster.getLauncher().startProcesses(replicaIds);
    cluster
        .runCommand(
            "cluster", "force-recovery", "--shard", Integer.toString(shard), "--accept-data-loss")
        .requireSuccess();
  }

  private CommandResult runExport(Path output, String options) throws Exception {
    try (ExportProcess export = new ExportProcess(cluster, output, SELECTION + " " + options)) {
      return export.waitForExit();
    }
  }
}
