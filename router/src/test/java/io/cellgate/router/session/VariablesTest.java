package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.mysql.cj.jdbc.JdbcConnection;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class VariablesTest extends SessionFixture {
  @Test
  void literalsCompareByConnectionCollation() throws SQLException {
    String query = "SELECT 'a' = 'A', 'a' = 'a ', CAST(1 AS CHAR) = '1 ', UPPER('a') LIKE 'a'";
    assertThat(queryRow(connection, query)).isEqualTo("1|0|0|1");
    execute(connection, "SET NAMES utf8mb4 COLLATE utf8mb4_bin");
    assertThat(queryRow(connection, query)).isEqualTo("0|1|1|0");
    assertThat(queryRow(server.connect(), query)).isEqualTo("1|0|0|1");
  }

  @Test
  void stalenessAndLockWaitTimeoutReachCluster() throws SQLException {
    execute(connection, TOTAL, "SET max_staleness = '500ms'", TOTAL);
    execute(connection, "SET @@session.max_staleness = ' 1.5 S', innodb_lock_wait_timeout = 2");
    execute(connection, TOTAL, INCREMENT);
    assertThat(cluster.openings.stream().map(opening -> opening.limitNanos() / 1_000_000))
        .containsExactly(5000L, 500L, 1500L, 2000L);
  }

  @Test
  void timeZoneAppliesToParametersAndKeepsIndexesUsable() throws SQLException {
    Connection client = server.connectWithOptions("mysql", "useServerPrepStmts=true");
    execute(
        client,
        "CREATE TABLE visits (id INT PRIMARY KEY, at TIMESTAMP, KEY by_time (at))",
        "CREATE TABLE days (at TIMESTAMP, day DATE AS (DATE(at)))",
        "INSERT INTO visits VALUES (1, '2024-01-01 12:00:00')",
        "SET time_zone = '+01:00'");
    String query = "SELECT CONCAT(at) FROM visits WHERE at = ";
    try (PreparedStatement statement = client.prepareStatement(query + "?")) {
      for (String time : List.of("2024-01-01 13:00:00", "2024-01-01 15:00:00+03:00")) {
        statement.setString(1, time);
        assertThat(Sql.readRows(statement.executeQuery())).containsExactly("2024-01-01 13:00:00");
      }
    }
    query += "'2024-01-01 12:00:00'";
    assertThat(queryRows(client, query)).isEmpty();
    assertThat(queryRows(server.connect(), query)).containsExactly("2024-01-01 12:00:00");
    assertThat(queryRows(client, "EXPLAIN " + query))
        .isEqualTo(queryRows(server.connect(), "EXPLAIN " + query));
    for (String statement :
        List.of(
            "ALTER TABLE visits MODIFY at DATETIME",
            "SELECT day FROM days",
            "ALTER TABLE visits ADD hour INT AS (HOUR(at)) STORED",
            "ALTER TABLE visits ADD CHECK (at > '2024-01-01')",
            "ALTER TABLE days MODIFY at TIMESTAMP(3)",
            "ALTER TABLE visits ADD created DATETIME DEFAULT CURRENT_TIMESTAMP",
            "ALTER TABLE visits ALTER at SET DEFAULT '2024-01-01'",
            "INSERT INTO days (at) VALUES (NOW())",
            "SELECT at FROM visits UNION SELECT NOW()")) {
      assertFails(client, statement, 1235);
    }
  }

  @Test
  void timeZoneAppliesToDefaultsOnlyInShowCreateTable() throws SQLException {
    execute(
        connection,
        "CREATE TABLE visits (at TIMESTAMP DEFAULT '2024-01-01')",
        "SET time_zone = '+03:00'");
    assertThat(queryRows(connection, "SHOW CREATE TABLE visits").getFirst())
        .contains("DEFAULT '2024-01-01 03:00:00'");
    assertThat(queryRows(connection, "SHOW COLUMNS FROM visits").getFirst())
        .contains("2024-01-01 00:00:00");
  }

  @Test
  void fixedCutCannotBeMadeFresher() throws SQLException {
    execute(connection, "START TRANSACTION READ ONLY", "SET max_staleness = '1s'", TOTAL);
    assertFails(connection, "SET max_staleness = '10ms'", 1568);
    assertFails(connection, "SET read_mode = 'primary'", 1568);
  }

  @Test
  void settingsThatWouldChangeMeaningAreRefused() {
    for (String setting :
        List.of(
            "max_staleness = '6s'",
            "max_staleness = 500",
            "max_staleness = '0s'",
            "read_mode = 'nearest'",
            "NAMES gbk",
            "sql_mode = 'STRICT_TRANS_TABLES,ANSI_QUOTES'",
            "sql_mode = 'NO_BACKSLASH_ESCAPES'",
            "sql_auto_is_null = ON",
            "auto_increment_increment = 2",
            "autocommit = 2",
            "transaction_isolation = 'SNAPSHOT'")) {
      assertFails(connection, "SET " + setting, 1231);
    }
    assertFails(connection, "SET NAMES utf8mb4 COLLATE binary", 1253);
    assertFails(connection, "SET GLOBAL wait_timeout = 1", 1235);
    assertFails(connection, "SET version = 'x'", 1238);
    assertFails(connection, "SET missing = 1", 1193);
    assertFails(connection, "SET div_precision_increment = 8", 1235);
    assertFails(connection, "SET lc_time_names = DEFAULT", 1235);
    assertFails(connection, "SELECT @@missing", 1193);
  }

  @Test
  void failedSetChangesNothing() throws SQLException {
    assertFails(connection, "SET @a = 1, read_mode = primary, time_zone = 'CET'", 1235);
    assertThat(queryRow(connection, "SELECT @a, @@read_mode")).isEqualTo("null|replica");
  }

  @Test
  void variablesAreReadAtEachExecution() throws SQLException {
    for (int id = 1; id <= 2; id++) {
      execute(connection, "SET @Id = " + id + " + 1");
      assertThat(queryRow(connection, "SELECT id FROM stock WHERE id = @id"))
          .isEqualTo(Integer.toString(id + 1));
    }
  }

  @Test
  void settingsCanBeSavedAndRestored() throws SQLException {
    String modes = queryRow(connection, "SELECT @@sql_mode");
    execute(connection, "SET @old = @@sql_mode, sql_mode = 'no_auto_value_on_zero'");
    assertThat(queryRow(connection, "SELECT @@sql_mode, @@global.sql_mode"))
        .isEqualTo("NO_AUTO_VALUE_ON_ZERO|" + modes);
    execute(connection, "SET sql_mode = @old");
    assertThat(queryRow(connection, "SELECT @@sql_mode")).isEqualTo(modes);
  }

  @Test
  void userVariablesAreLimited() throws SQLException {
    execute(connection, "SET @a = REPEAT('x', 600000)");
    assertFails(connection, "SET @b = @a", 1226);
  }

  @Test
  void resetRestoresDefaultsAndRollsBack() throws SQLException {
    execute(connection, "SET @a = 1, read_mode = 'primary'", "BEGIN", INCREMENT);
    connection.unwrap(JdbcConnection.class).resetServerState();
    assertThat(queryRow(connection, "SELECT @a, @@read_mode, DATABASE()"))
        .isEqualTo("null|replica|app");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
  }

  @Test
  void showStatementsDescribeSession() throws SQLException {
    assertThat(queryRows(connection, "SHOW VARIABLES LIKE 'auto%mit'"))
        .containsExactly("autocommit|ON");
    assertThat(queryRows(connection, "SHOW VARIABLES WHERE Variable_name IN ('read_mode', 'x')"))
        .containsExactly("read_mode|replica");
    execute(connection, TOTAL, TOTAL);
    assertThat(queryRows(connection, "SHOW STATUS LIKE '%_statements'"))
        .containsExactly("Primary_statements|1", "Replica_statements|2");
    assertThat(queryRows(connection, "SHOW WARNINGS")).isEmpty();
    assertFails(connection, "SELECT * FROM missing", 1146);
    assertThat(queryRow(connection, "SHOW WARNINGS")).startsWith("Error|1146|");
    assertThat(queryRows(connection, "SHOW ERRORS LIMIT 1, 1")).isEmpty();
    assertThat(queryRow(connection, "SHOW COUNT(*) WARNINGS")).isEqualTo("1");
    assertThat(queryRow(connection, "SELECT @@warning_count, ROW_COUNT()")).isEqualTo("1|-1");
    assertThat(queryRow(connection, "SHOW COUNT(*) ERRORS")).isEqualTo("0");
  }

  @Test
  void idleConnectionIsClosedAfterWaitTimeout() throws SQLException {
    execute(connection, "BEGIN", INCREMENT, "SET wait_timeout = 1");
    TestServer.waitUntil(() -> cluster.openSessionCount.get() == 0);
    assertThat(connection.isValid(10)).isFalse();
  }
}
