package io.cellgate.cli.binlog;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A MySQL server that replicates from a cluster. */
final class MySqlReplica implements AutoCloseable {
  private static final String PASSWORD = "replica-password";
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(90);

  /** Describe the tables of every stored database, as both servers report them. */
  private static final List<String> SCHEMA_QUERIES =
      List.of(
          "SELECT schema_name, default_collation_name FROM information_schema.schemata WHERE schema_name",
          "SELECT table_schema, table_name, table_type, table_collation FROM information_schema.tables WHERE table_schema",
          """
          SELECT table_schema, table_name, ordinal_position, column_name, column_type, is_nullable, collation_name, column_comment
          FROM information_schema.columns WHERE table_name NOT LIKE 'view%' AND table_schema
          """,
          """
          SELECT table_schema, table_name, index_name, seq_in_index, column_name, sub_part, non_unique
          FROM information_schema.statistics WHERE table_schema
          """,
          """
          SELECT table_schema, table_name, constraint_name, constraint_type
          FROM information_schema.table_constraints WHERE table_schema
          """,
          """
          SELECT table_name, constraint_name, referenced_table_name, delete_rule
          FROM information_schema.referential_constraints WHERE constraint_schema
          """);

  private static final String STORED_DATABASES =
      " NOT IN ('information_schema', 'mysql', 'performance_schema', 'sys')";

  private final TestCluster cluster;
  private final MySqlServer server = new MySqlServer();
  private final Connection connection = server.connect("");

  MySqlReplica(TestCluster cluster) throws IOException, SQLException {
    this.cluster = cluster;
    execute(
        connection,
        "SET GLOBAL enforce_gtid_consistency = ON",
        "SET GLOBAL gtid_mode = OFF_PERMISSIVE",
        "SET GLOBAL gtid_mode = ON_PERMISSIVE",
        "SET GLOBAL gtid_mode = ON");
  }

  static void assumeInstalled() {
    assumeTrue(
        System.getenv("CI") != null || Files.isDirectory(MySqlServer.PROGRAM_DIRECTORY),
        "MySQL 8.4 is not installed; run .ci/install");
  }

  /** Runs the first shell block under a heading of docs/binlog.md. */
  void runManualSection(String heading) throws IOException {
    String commands = Manual.readBlock(heading, "sh");
    String launcher =
        "cellgate() { " + String.join(" ", CommandResult.createCommand()) + " \"$@\"; }\n";
    ProcessBuilder shell =
        new ProcessBuilder("timeout", "90", "bash", "-euo", "pipefail", "-c", launcher + commands);
    String path = MySqlServer.PROGRAM_DIRECTORY + ":" + System.getenv("PATH");
    shell
        .environment()
        .putAll(
            Map.of(
                "PATH",
                path,
                "CLUSTER",
                "--data-dir " + cluster.getDataDirectory(),
                "CELLGATE",
                String.join(" ", getClientOptions("a")),
                "MYSQL",
                "--no-defaults -h127.0.0.1 -uroot -P" + server.getPort(),
                "ROUTER_HOST",
                "127.0.0.1",
                "ROUTER_PORT",
                String.valueOf(cluster.getPort("a")),
                "REPLICA_PASSWORD",
                PASSWORD));
    CommandResult.run(shell).requireSuccess();
  }

  CommandResult runMysqlbinlog(String site, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(MySqlServer.PROGRAM_DIRECTORY.resolve("mysqlbinlog").toString());
    command.addAll(getClientOptions(site));
    command.addAll(List.of("--read-from-remote-server", "--verify-binlog-checksum", "--verbose"));
    command.addAll(List.of(arguments));
    return CommandResult.run(new ProcessBuilder(command));
  }

  private List<String> getClientOptions(String site) {
    return List.of(
        "--no-defaults",
        "-h127.0.0.1",
        "-P" + cluster.getPort(site),
        "-uroot",
        "-p" + cluster.getPassword());
  }

  /** Runs the statements of a resource on {@code source}, and compares after each paragraph. */
  void runScript(Connection source, String name) throws IOException, SQLException {
    try (InputStream script = getClass().getResourceAsStream(name)) {
      for (String paragraph : new String(script.readAllBytes(), UTF_8).split("\n\n", -1)) {
        execute(source, paragraph.strip().split(";(\n|$)"));
        try {
          requireEqualTables(source);
        } catch (AssertionError error) {
          throw new AssertionError("after " + paragraph, error);
        }
      }
    }
  }

  void connectTo(String site) throws SQLException {
    changeSource(site, "SOURCE_AUTO_POSITION = 1");
  }

  /** Continues at the file and offset through which it has applied another router's events. */
  void continueByOffset(String site) throws SQLException {
    execute(connection, "STOP REPLICA");
    changeSource(
        site,
        "SOURCE_AUTO_POSITION = 0, SOURCE_LOG_FILE = '%s', SOURCE_LOG_POS = %s"
            .formatted(getStatus("Relay_Source_Log_File"), getStatus("Exec_Source_Log_Pos")));
  }

  private void changeSource(String site, String start) throws SQLException {
    execute(
        connection,
        "STOP REPLICA",
        """
        CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = %d, SOURCE_USER = 'replica',
          SOURCE_PASSWORD = '%s', SOURCE_CONNECT_RETRY = 1, SOURCE_RETRY_COUNT = 1000, %s
        """
            .formatted(cluster.getPort(site), PASSWORD, start),
        "START REPLICA");
  }

  void skipTo(String gtids) throws SQLException {
    execute(
        connection,
        "STOP REPLICA",
        "SET GLOBAL gtid_purged = CONCAT('+', GTID_SUBTRACT('%s', @@gtid_executed))"
            .formatted(gtids));
  }

  String getStatus(String column) throws SQLException {
    return String.join("", queryRows(connection, "SHOW REPLICA STATUS", column));
  }

  List<String> query(String sql) throws SQLException {
    return queryRows(connection, sql);
  }

  void waitUntilCurrent(Connection source) throws SQLException {
    String gtids = queryRows(source, "SELECT @@gtid_executed").getFirst();
    long deadlineNanoTime = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
    while (query("SELECT WAIT_FOR_EXECUTED_GTID_SET('" + gtids + "', 1)").equals(List.of("1"))) {
      assertThat(
              query(
                  "SELECT last_error_message FROM performance_schema.replication_applier_status_by_worker WHERE last_error_number > 0"))
          .isEmpty();
      assertThat(getStatus("Last_SQL_Error")).isEmpty();
      assertThat(getStatus("Replica_IO_Running")).as(getStatus("Last_IO_Error")).isNotEqualTo("No");
      assertThat(System.nanoTime() - deadlineNanoTime).as(getStatus("Last_IO_Error")).isNegative();
    }
  }

  void requireEqualTables(Connection source) throws SQLException {
    waitUntilCurrent(source);
    List<String> queries = new ArrayList<>();
    SCHEMA_QUERIES.forEach(query -> queries.add(query + STORED_DATABASES));
    queries.addAll(
        queryRows(
            source,
            "SELECT CONCAT('SELECT * FROM `', table_schema, '`.`', REPLACE(table_name, '`', '``'), '`') FROM information_schema.tables WHERE table_schema"
                + STORED_DATABASES));
    for (String query : queries) {
      assertThat(query(query).stream().sorted().toList())
          .as(query)
          .isEqualTo(queryRows(source, query).stream().sorted().toList());
    }
  }

  @Override
  public void close() throws SQLException {
    try (server) {
      connection.close();
    }
  }
}
