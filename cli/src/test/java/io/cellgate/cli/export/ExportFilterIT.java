package io.cellgate.cli.export;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A filter that an index can serve exports the rows that a full scan finds. */
class ExportFilterIT {
  private static final String FILTERS =
      """
      code BETWEEN 1005 AND 1030
      seller = 3
      note = 'N7'
      note = 0
      note LIKE 'n1%'
      id = '7x'
      id IN (1.0, 2.5, '3')
      day < '2024-01-05 12:00:00'
      """;

  @TempDir Path directory;

  @Test
  void rowCountsEqualThoseOfAFullScan() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    String database = cluster.createDatabase();
    try (Connection connection = cluster.connect("a", database)) {
      execute(
          connection,
          """
          CREATE TABLE t (id INT PRIMARY KEY, code INT, seller INT, note VARCHAR(9), day DATE,
            UNIQUE KEY (code), KEY (seller) GLOBAL, KEY (note), KEY (day))
          """,
          IntStream.range(0, 60)
              .mapToObj(id ->
                  "(%d, %d, %d, 'n%1$d', '2024-01-01' + INTERVAL %1$d DAY)"
                      .formatted(id, 1000 + id, id % 5))
              .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
      for (String filter : FILTERS.lines().toList()) {
        Path output = Files.createTempDirectory(directory, "export");
        cluster
            .runCommand(
                "export",
                "--database",
                database,
                "--tables",
                "t",
                "--where",
                "t:" + filter,
                "--output",
                output.toString())
            .requireSuccess();
        try (ExportFiles files = new ExportFiles(output)) {
          assertThat(files.queryNumber("SELECT COUNT(*) FROM t"))
              .as(filter)
              .isPositive()
              .isEqualTo(
                  queryRows(connection, "SELECT id FROM t WHERE IF(" + filter + ", 1, 0) = 1")
                      .size());
        }
      }
    }
  }
}
