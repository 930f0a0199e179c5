package io.cellgate.cli.export;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Continues an export and three index builds that were running when a cluster of an earlier release
 * was killed. In each table, {@code amount} is {@code id * 37 % ROW_COUNT}.
 */
@ParameterizedClass
@ValueSource(strings = {"b02c3719-killed", "7db1afcd-killed", "1750bcff-killed"})
class UnfinishedWorkIT {
  private static final int ROW_COUNT = 240;

  @Parameter String fixture;
  @TempDir static Path temporaryDirectory;
  private static Path directory;

  private static TestCluster cluster;

  @BeforeParameterizedClassInvocation
  static void startCluster(String fixture) throws IOException {
    directory = Files.createDirectory(temporaryDirectory.resolve(fixture));
    cluster = CompatibilityFixtures.startCluster(fixture, directory);
  }

  @AfterParameterizedClassInvocation
  static void stopCluster() {
    cluster.close();
  }

  /** Its progress is a primary key, although a new export would scan the index on amount. */
  @Test
  void resumedExportHasEachMatchingRowOnce() throws Exception {
    Path output = directory.resolve("partial-export");
    assertThat(output.resolve("exported/shard-0001-00000.csv")).isNotEmptyFile();
    assertThat(output.resolve("manifest.json")).doesNotExist();

    cluster
        .runCommand(
            "export",
            "--database=app",
            "--tables=exported",
            "--where=amount < 60",
            "--format=csv",
            "--resume",
            "--output=" + output)
        .requireSuccess();

    try (ExportFiles files = new ExportFiles(output)) {
      assertThat(files.queryRows("SELECT id FROM exported"))
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, ROW_COUNT)
                  .filter(id -> id * 37 % ROW_COUNT < 60)
                  .mapToObj(Integer::toString)
                  .toList());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          plain_build  | 3 | CREATE INDEX by_amount ON %s (amount)
          unique_build | 3 | CREATE UNIQUE INDEX by_amount ON %s (amount, id)
          staged_build | 4 | ALTER TABLE %s ADD fee INT NOT NULL DEFAULT 5, ADD INDEX by_amount (amount, fee)
          """)
  void unfinishedBuildHasNoEffectUntilItsStatementIsRepeated(
      String table, int finalColumnCount, String statement) throws SQLException {
    String query = "SELECT id, amount FROM " + table + " WHERE amount BETWEEN 0 AND 300";
    try (Connection connection = cluster.connect("a")) {
      assertThat(queryRows(connection, "SHOW COLUMNS FROM " + table)).hasSize(3);
      assertThat(queryRows(connection, "SHOW INDEX FROM " + table, "Key_name", "Visible"))
          .doesNotContain("by_amount YES");
      execute(connection, "UPDATE " + table + " SET amount = amount + 1 WHERE id % 7 = 0");
      assertThat(queryRows(connection, query)).hasSize(ROW_COUNT);

      execute(connection, statement.formatted(table));

      assertThat(queryRows(connection, "SHOW COLUMNS FROM " + table)).hasSize(finalColumnCount);
      assertThat(queryRows(connection, "EXPLAIN " + query))
          .anyMatch(row -> row.contains("by_amount"));
      assertThat(queryRows(connection, query))
          .hasSize(ROW_COUNT)
          .containsExactlyInAnyOrderElementsOf(
              queryRows(connection, "SELECT id, amount FROM " + table + " WHERE padding <> ''"));
    }
  }
}
