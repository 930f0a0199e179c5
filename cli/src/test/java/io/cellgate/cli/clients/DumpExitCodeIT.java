package io.cellgate.cli.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A dump that exits with 0 has its tables. */
class DumpExitCodeIT {
  private final TestCluster cluster = TestCluster.getShared();
  private String database;

  @BeforeEach
  void createTable() throws SQLException {
    database = cluster.createDatabase();
    execute("CREATE TABLE orders (id INT PRIMARY KEY)");
  }

  @ParameterizedTest
  @EnumSource(names = {"MARIADB_DUMP", "MYSQL_DUMP", "MYSQL_DUMP_84"})
  void dumpWithoutRightsFails(ExternalProgram program) throws Exception {
    execute("CREATE USER %s IDENTIFIED BY '%s'".formatted(database, cluster.getPassword()));
    ExternalProgram.Result result = runDump(program, database, "--skip-lock-tables");
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errors()).contains("1142");
  }

  private ExternalProgram.Result runDump(ExternalProgram program, String user, String option)
      throws Exception {
    return program.tryRun(
        List.of(
            "--no-defaults",
            "-h127.0.0.1",
            "-P" + cluster.getPort("a"),
            "-u" + user,
            option,
            database),
        new byte[0]);
  }

  private void execute(String statement) throws SQLException {
    try (Connection connection = cluster.connect("a", database)) {
      Queries.execute(connection, statement);
    }
  }
}
