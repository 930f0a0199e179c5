package io.cellgate.cli.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Dumps of a table that exceeds the size limit of a transaction. */
class LargeRestoreIT {
  private static final int ROW_COUNT = 70;

  @AutoClose private final TestCluster cluster = TestCluster.start(1);

  @BeforeEach
  void createTable() throws SQLException {
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(connection, "CREATE TABLE files (id INT PRIMARY KEY, content MEDIUMTEXT)");
      for (int id = 0; id < ROW_COUNT; id++) {
        Queries.execute(
            connection, "INSERT INTO files VALUES (%d, REPEAT('x', 1000000))".formatted(id));
      }
    }
  }

  @Test
  void dumpWithAutocommitRestores() throws Exception {
    dumpAndRestore("--skip-no-autocommit");
  }

  @Test
  void dumpWithoutAutocommitRestores() throws Exception {
    dumpAndRestore("--no-autocommit");
  }

  private void dumpAndRestore(String option) throws Exception {
    byte[] dump = ExternalProgram.MARIADB_DUMP.run(createArguments(option), new byte[0]);
    ExternalProgram.Result result = ExternalProgram.MARIADB.tryRun(createArguments(), dump);
    if (result.errors().contains("ERROR 1197")) {
      throw new TransactionLimitException();
    }
    assertThat(result.exitCode()).as(result.errors()).isZero();
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(connection, "SET read_mode = 'primary'");
      assertThat(Queries.queryRows(connection, "SELECT COUNT(*) FROM files"))
          .containsExactly(Integer.toString(ROW_COUNT));
    }
  }

  private List<String> createArguments(String... options) {
    return Stream.concat(
            Stream.of(
                "--no-defaults",
                "-h127.0.0.1",
                "-P" + cluster.getPort("a"),
                "-uroot",
                "--password=" + cluster.getPassword(),
                "app"),
            Stream.of(options))
        .toList();
  }

  private static final class TransactionLimitException extends Exception {
    private static final long serialVersionUID = 1L;
  }
}
