package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.ClusterError;
import io.cellgate.sql.catalog.TableLock;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The LOCK TABLES of a dump file, as seen from another router. */
class TableLockTest extends SessionFixture {
  static final String DUMP_HEADER =
      "SET @OLD_UNIQUE_CHECKS = 1, @OLD_FOREIGN_KEY_CHECKS = 1, unique_checks = 0, foreign_key_checks = 0";

  private Connection other;

  @BeforeEach
  void startLoad() throws SQLException {
    other = server.connect(server.startRouter(SessionLimits.DEFAULT, null));
    execute(other, "CREATE TABLE notes (id INT PRIMARY KEY)", TOTAL);
    execute(connection, DUMP_HEADER, "LOCK TABLES stock WRITE", "ALTER TABLE stock DISABLE KEYS");
    execute(connection, "INSERT INTO stock VALUES (4, 40)");
  }

  @Test
  void secondDumpOfTheTableWaitsForTheFirst() throws Exception {
    execute(other, DUMP_HEADER);
    FutureTask<Boolean> secondDump =
        new FutureTask<>(() -> {
          execute(
              other,
              "LOCK TABLES stock WRITE",
              "INSERT INTO stock VALUES (9, 90)",
              "UNLOCK TABLES");
          return true;
        });
    Thread.startVirtualThread(secondDump);
    assertThatThrownBy(() -> secondDump.get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    execute(connection, "INSERT INTO stock VALUES (5, 50)", "UNLOCK TABLES");

    assertThat(secondDump.get(1, TimeUnit.MINUTES)).isTrue();
    assertThat(queryRow(other, TOTAL)).isEqualTo("240");
  }

  @Test
  void otherConnectionsCannotUseAPartlyLoadedTable() throws SQLException {
    assertFails(other, TOTAL, 1027);
    assertFails(other, INCREMENT, 1027);
    assertFails(other, "INSERT INTO stock VALUES (9, 90)", 1027);
    execute(other, DUMP_HEADER, "INSERT INTO notes VALUES (1)");
    execute(other, "SET lock_wait_timeout = 1");
    assertFails(other, "LOCK TABLES stock WRITE", 1205);

    execute(connection, "INSERT INTO stock VALUES (5, 50)", "UNLOCK TABLES");

    assertThat(queryRow(other, TOTAL)).isEqualTo("150");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE stock",
        "RENAME TABLE stock TO renamed",
        "RENAME TABLE notes TO renamed, stock TO notes",
        "ALTER TABLE stock RENAME TO renamed",
        "ALTER TABLE stock MODIFY quantity INT NOT NULL FIRST",
        "CREATE INDEX by_quantity ON stock (quantity)"
      })
  void otherConnectionsCannotChangeAPartlyLoadedTable(String ddl) throws SQLException {
    assertFails(other, ddl, 1027);

    execute(connection, "INSERT INTO stock VALUES (5, 50)", "ALTER TABLE stock ENABLE KEYS");
    execute(connection, "UNLOCK TABLES");

    assertThat(queryRow(other, TOTAL)).isEqualTo("150");
    execute(other, ddl);
  }

  @Test
  void expiredLockBlocksNoDdl() throws SQLException {
    cluster.advancePosition(TableLock.LEASE.toNanos() + 1000);
    execute(other, "TRUNCATE stock");
    assertThat(queryRow(other, "SELECT COUNT(*) FROM stock")).isEqualTo("0");
  }

  @Test
  void ddlRemovesAnExpiredLockAndItsOwnerFails() throws SQLException {
    cluster.advancePosition(TableLock.LEASE.toNanos() + 1000);
    execute(other, "ALTER TABLE stock MODIFY quantity INT NOT NULL FIRST");

    assertFails(connection, "INSERT INTO stock VALUES (5, 50)", 1100);
    assertThat(queryRow(other, TOTAL)).isEqualTo("100");
  }

  /** The lock of a crashed router must not block the repetition of a restore. */
  @Test
  void lockedTableCanBeDropped() throws SQLException {
    execute(other, "DROP TABLE stock", "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)");
    assertFails(connection, "INSERT INTO stock VALUES (5, 50)", 1100);
  }

  @Test
  void ownerUsesOnlyTheLockedTable() throws SQLException {
    execute(connection, INCREMENT);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("101");
    assertFails(connection, "INSERT INTO notes VALUES (1)", 1100);
  }

  @Test
  void beginReleasesTheLock() throws SQLException {
    execute(connection, "BEGIN");
    assertThat(queryRow(other, TOTAL)).isEqualTo("100");
  }

  @Test
  void disconnectReleasesTheLock() throws SQLException {
    connection.close();
    TestServer.waitUntil(this::isTableReadable);
  }

  @Test
  void expiredLockIsRemovedAndItsOwnerFails() {
    cluster.advancePosition(TableLock.LEASE.toNanos() + 1000);
    TestServer.waitUntil(this::isTableReadable);
    assertFails(connection, "INSERT INTO stock VALUES (5, 50)", 1100);
  }

  @Test
  void dumpCannotContinueWithoutTheLockedTable() throws SQLException {
    Connection dump =
        server.connectWithOptions("mysql", "connectionAttributes=program_name:mysqldump");
    assertFails(dump, TOTAL, 1027);
    assertFails(dump, "SELECT * FROM notes", 9006);
  }

  @Test
  void refusedLockReportsItsImplicitCommit() throws SQLException {
    execute(
        other, DUMP_HEADER, "SET lock_wait_timeout = 1", "BEGIN", "INSERT INTO notes VALUES (1)");
    assertFails(other, "LOCK TABLES stock WRITE", 9007);
    execute(other, "ROLLBACK");
    assertThat(queryRow(other, "SELECT * FROM notes")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UNLOCK TABLES", "BEGIN"})
  void failedReleaseReportsItsImplicitCommit(String release) throws SQLException {
    execute(connection, "SET autocommit = 0", INCREMENT);
    cluster.catalogFailure = ClusterError.NO_PRIMARY;
    assertFails(connection, release, 9007);
  }

  private boolean isTableReadable() {
    try {
      return queryRow(other, TOTAL).equals("100");
    } catch (SQLException e) {
      assertThat(e.getErrorCode()).isEqualTo(1027);
      return false;
    }
  }
}
