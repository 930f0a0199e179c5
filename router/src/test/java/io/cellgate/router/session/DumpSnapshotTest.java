package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dump reads one cut, or else its statements fail. */
class DumpSnapshotTest extends SessionFixture {
  private static final String DUMP_OPTIONS = "?connectionAttributes=program_name:mysqldump";

  @ParameterizedTest
  @EnumSource(names = {"NOT_FRESH", "OVERLOADED", "SNAPSHOT_UNAVAILABLE"})
  void dumpCannotContinueAfterRefusal(ClusterError refusal) throws SQLException {
    Connection dump = connectDump("app", "root", TestServer.PASSWORD);
    cluster.failures.add(refusal);
    assertFails(dump, TOTAL, refusal.getCode());
    assertFails(dump, TOTAL, 9006);
    assertFails(dump, "USE app", 9006);
  }

  /** The first form is that of mysqldump, and the second that of mariadb-dump. */
  @ParameterizedTest
  @ValueSource(strings = {"show tables", "SHOW TABLES LIKE '%'"})
  void failedShowTablesListsTableWhoseStatementsFail(String statement) throws SQLException {
    execute(connection, "CREATE USER ann IDENTIFIED BY 'secret'", "GRANT SELECT ON *.* TO ann");
    Connection dump = connectDump("app", "ann", "secret");
    execute(connection, "REVOKE ALL ON *.* FROM ann");
    assertThat(queryRows(dump, statement)).containsExactly("SHOW TABLES failed");
    execute(connection, "GRANT SELECT ON *.* TO ann");
    assertFails(dump, "SHOW TABLE STATUS", 9006);
  }

  @Test
  void showTablesThatExceedsOutputBudgetEndsWithThatTable() throws SQLException {
    for (int index = 0; index < 900; index++) {
      execute(connection, "CREATE TABLE customer_t_%05d (id INT PRIMARY KEY)".formatted(index));
    }
    Duration timeout = Duration.ofMinutes(1);
    int port =
        server.startRouter(new SessionLimits(192, 1 << 20, 9, 9, 1, timeout, timeout, 4000), null);
    Connection dump =
        server.connect("mysql", port, "app" + DUMP_OPTIONS, "root", TestServer.PASSWORD);

    assertThat(queryRows(dump, "show tables")).endsWith("SHOW TABLES failed");
  }

  @Test
  void dumpContinuesAfterProbeForMissingFeature() throws SQLException {
    Connection dump = connectDump("app", "root", TestServer.PASSWORD);
    assertFails(dump, "SELECT * FROM missing", 1146);
    assertThat(queryRow(dump, TOTAL)).isEqualTo("60");
  }

  @Test
  void listOfDatabasesBelongsToSnapshot() throws SQLException {
    Connection dump = connectDump("", "root", TestServer.PASSWORD);
    assertThat(queryRows(dump, "SHOW DATABASES")).contains("app").doesNotContain("archive");
    execute(connection, "CREATE DATABASE archive", "RENAME TABLE stock TO archive.stock");
    execute(dump, "USE app");
    assertThat(queryRows(dump, "SHOW TABLES")).containsExactly("stock");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"TRUNCATE orders", "DROP TABLE orders", "ALTER TABLE orders AUTO_INCREMENT = 1"})
  void snapshotKeepsNextIdAfterLaterDdl(String ddl) throws SQLException {
    beginSnapshotOfOrders();
    execute(server.connect(), ddl);
    assertThat(getNextId()).isGreaterThanOrEqualTo(4);
  }

  @Test
  void snapshotReadsNextIdWithoutFreshReplica() throws SQLException {
    beginSnapshotOfOrders();
    cluster.catalogFailure = ClusterError.NOT_FRESH;
    assertThat(getNextId()).isEqualTo(4);
    assertThat(queryRow(connection, "SELECT id FROM orders")).isEqualTo("1");
  }

  @Test
  void accountWithoutRightsGetsNoSnapshot() throws SQLException {
    execute(connection, "CREATE USER ann IDENTIFIED BY 'secret'");
    assertFails(() -> connectDump("app", "ann", "secret"), 1142);
    assertFails(connectDump("", "ann", "secret"), "USE app", 1142);
    assertThat(cluster.takeOpenedKinds()).doesNotContain(ObservedCluster.Kind.LONG_SNAPSHOT);
  }

  private long getNextId() throws SQLException {
    return Long.parseLong(
        queryRow(
            connection,
            "SELECT auto_increment FROM information_schema.tables WHERE table_name = 'orders'"));
  }

  private void beginSnapshotOfOrders() throws SQLException {
    execute(
        connection,
        "CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY)",
        "INSERT INTO orders VALUES (NULL), (NULL), (NULL)",
        "DELETE FROM orders WHERE id > 1",
        "START TRANSACTION WITH CONSISTENT SNAPSHOT");
  }

  private Connection connectDump(String database, String user, String password)
      throws SQLException {
    return server.connect("mysql", server.getFirstPort(), database + DUMP_OPTIONS, user, password);
  }
}
