package io.cellgate.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The path of a running export comes to name the directory of another. */
class ExportDirectoryIT {
  private static final String SELECTION = "--database app --tables t --resume";

  @TempDir Path directory;
  @AutoClose private final TestCluster cluster = TestCluster.start(1);

  @Test
  void runningExportFailsAndBothResumeAtTheirOwnCuts() throws Exception {
    Path output = directory.resolve("output");
    Path other = directory.resolve("other");
    Path moved = directory.resolve("moved");
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(
          connection,
          "CREATE TABLE t (id INT PRIMARY KEY, version INT, note VARCHAR(200))",
          IntStream.range(0, 2000)
              .mapToObj(id -> "(" + id + ", 1, REPEAT('x', 200))")
              .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
      try (ExportProcess export = startSlowExport(other)) {
        export.waitUntilMidway("t");
      }
      Queries.execute(connection, "UPDATE t SET version = 2");
    }
    String expectedState = Files.readString(other.resolve(".work/shard-0.json"));

    try (ExportProcess export = startSlowExport(output)) {
      export.waitUntilMidway("t");
      Files.move(output, moved);
      Files.move(other, output);
      export.waitForExit().requireFailure();
    }

    assertThat(output.resolve(".work/shard-0.json")).hasContent(expectedState);
    assertResumesWithVersion(output, 1);
    assertResumesWithVersion(moved, 2);
  }

  private ExportProcess startSlowExport(Path output) throws IOException {
    return new ExportProcess(cluster, output, SELECTION + " --rate 28kB --file-size 50kB");
  }

  private void assertResumesWithVersion(Path output, int version) throws Exception {
    try (ExportProcess export = new ExportProcess(cluster, output, SELECTION)) {
      export.waitForExit().requireSuccess();
    }
    try (ExportFiles files = new ExportFiles(output)) {
      assertThat(files.queryRows("SELECT version, COUNT(*) FROM t GROUP BY version"))
          .containsExactly(version + " 2000");
    }
    assertThat(output.resolve(".work")).isDirectoryNotContaining("glob:**/shard-*.tmp");
  }
}
