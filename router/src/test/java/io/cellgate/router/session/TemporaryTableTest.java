package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.sql.ast.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a comparison with MySQL on one connection cannot show: isolation, lifetime and limits. */
class TemporaryTableTest extends SessionFixture {
  @Test
  void isVisibleOnlyToItsConnection() throws SQLException {
    Connection owner = server.connect();
    String update = "UPDATE totals SET amount = amount + 1";
    execute(connection, "CREATE TABLE totals SELECT 1 AS amount", update);
    execute(
        owner,
        "CREATE TEMPORARY TABLE totals SELECT 10 AS amount",
        "CREATE TEMPORARY TABLE hidden (id INT)");

    // The connections share their router's plan cache.
    execute(owner, update);
    execute(connection, update);
    assertThat(queryRow(owner, "SELECT amount FROM totals")).isEqualTo("11");
    assertThat(queryRow(connection, "SELECT amount FROM totals")).isEqualTo("3");
    assertFails(connection, "SELECT * FROM hidden", 1146);
    assertThat(
            queryRows(
                connection, "SELECT 1 FROM information_schema.tables WHERE table_name = 'hidden'"))
        .isEmpty();

    assertFails(owner, "RENAME TABLE totals TO renamed", 1235);
    execute(owner, "DROP TABLE totals");
    assertThat(queryRow(owner, "SELECT amount FROM totals")).isEqualTo("3");
  }

  @Test
  void dropsStoredTablesAfterFailureAndDisconnect() throws SQLException {
    execute(connection, "CREATE TEMPORARY TABLE kept SELECT 1 AS id");
    assertFails(
        connection,
        "CREATE TABLE failed (PRIMARY KEY (id)) SELECT 1 AS id UNION ALL SELECT 1",
        1062);
    try (Connection owner = server.connect()) {
      execute(owner, "BEGIN", "CREATE TEMPORARY TABLE abandoned SELECT 1 AS id");
    }

    TestServer.waitUntil(() -> countStoredTables() == 1);
    assertThat(queryRow(connection, "SELECT id FROM kept")).isEqualTo("1");
  }

  @Test
  void releasesTablesOfEarlierProcessAndOfRestoredCluster() {
    PrivateTables tables = new PrivateTables(1, "router");
    TableName storedName = tables.allocateName("totals");

    assertThat(tables.isReleased(storedName)).isFalse();
    assertThat(new PrivateTables(1, "route").isReleased(storedName)).isFalse();
    assertThat(new PrivateTables(1, "router").isReleased(storedName)).isTrue();
    assertThat(new PrivateTables(2, "other").isReleased(storedName)).isTrue();
  }

  @Test
  void limitsTablesOfOneConnection() throws SQLException {
    for (int index = 0; index < 32; index++) {
      execute(connection, "CREATE TEMPORARY TABLE table" + index + " (id INT)");
    }

    assertFails(connection, "CREATE TEMPORARY TABLE extra (id INT)", 1226);
    execute(connection, "DROP TEMPORARY TABLE table0", "CREATE TEMPORARY TABLE extra (id INT)");
  }

  @Test
  void droppedTablesOfOneTransactionLeaveRoomForOthers() throws SQLException {
    String create = "CREATE TEMPORARY TABLE batch (id INT PRIMARY KEY)";
    execute(connection, "BEGIN", INCREMENT);
    for (int index = 0; index < 260; index++) {
      execute(connection, create, "DROP TEMPORARY TABLE batch");
    }
    execute(server.connect(), create);
    execute(connection, "COMMIT", create);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void droppedTablesInUseCountForTheirConnection() {
    PrivateTables privateTables = new PrivateTables(1, "router");
    TemporaryTables tables = new TemporaryTables(privateTables, () -> 1);
    for (int index = 0; index < 128; index++) {
      tables.dropTable(tables.addTable("batch"));
      tables.releaseDroppedTables(_ -> true);
    }

    assertThatThrownBy(() -> tables.addTable("batch")).hasMessageContaining("128 temporary tables");
    tables.releaseAllTables();
    assertThat(privateTables.permits.getUsedBytes()).isZero();
  }

  @Test
  void oneAccountCannotTakeAllTablesOfARouter() throws SQLException {
    execute(connection, "CREATE USER ann IDENTIFIED BY 'secret'", "GRANT ALL ON app.* TO ann");
    for (int connectionIndex = 0; connectionIndex < 8; connectionIndex++) {
      Connection ann = server.connectAs("ann", "secret");
      for (int index = 0; index < 32; index++) {
        execute(ann, "CREATE TEMPORARY TABLE table" + index + " (id INT)");
      }
    }

    assertFails(server.connectAs("ann", "secret"), "CREATE TEMPORARY TABLE extra (id INT)", 1226);
    execute(connection, "CREATE TEMPORARY TABLE extra (id INT)");
  }

  @Test
  void transactionUsesTemporaryTableAndViewOfItsNamesake() throws SQLException {
    execute(
        connection,
        "CREATE VIEW items AS SELECT * FROM stock",
        "CREATE TEMPORARY TABLE stock (id INT PRIMARY KEY, quantity INT)");

    execute(connection, "BEGIN", "INSERT INTO stock VALUES (1, 5)");

    assertThat(queryRow(connection, "SELECT SUM(quantity) FROM items")).isEqualTo("60");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("5");
    execute(connection, "COMMIT");
  }

  @Test
  void copyFailsIfItsSourceChangesAfterTheColumnsWereChosen() throws SQLException {
    Connection other = server.connect();
    CompletableFuture<Runnable> continuation = new CompletableFuture<>();
    cluster.onCatalogChange = continuation::complete;
    CompletableFuture<Integer> copy =
        startStatement(connection, "CREATE TABLE copied SELECT * FROM stock");
    Runnable continueCopy = continuation.join();

    execute(other, "ALTER TABLE stock MODIFY quantity INT NOT NULL FIRST");
    continueCopy.run();

    assertThat(copy.join()).isEqualTo(1412);
    assertFails(connection, "SELECT * FROM copied", 1146);
  }

  @Test
  void needsWriteRightsButNoAdministrator() throws SQLException {
    execute(
        connection,
        "CREATE TABLE totals SELECT 1 AS amount",
        "CREATE USER reader IDENTIFIED BY 'secret'",
        "CREATE USER writer IDENTIFIED BY 'secret'",
        "GRANT SELECT ON *.* TO reader",
        "GRANT SELECT, INSERT, UPDATE, DELETE ON *.* TO writer");
    Connection writer = server.connectAs("writer", "secret");

    execute(writer, "CREATE TEMPORARY TABLE copied SELECT * FROM totals");
    assertFails(writer, "CREATE TABLE permanent SELECT * FROM totals", 1142);
    assertFails(writer, "DROP TEMPORARY TABLE totals", 1051);
    assertFails(writer, "DROP TABLE copied, totals", 1142);
    assertFails(writer, "TRUNCATE totals", 1142);
    assertFails(writer, "ALTER TABLE copied RENAME TO permanent", 1235);
    execute(writer, "CREATE INDEX i ON copied (amount)", "TRUNCATE copied", "DROP TABLE copied");
    execute(writer, "CREATE TEMPORARY TABLE totals (id INT)", "DROP TABLE totals");
    assertFails(writer, "DROP TABLE totals", 1142);
    assertFails(
        server.connectAs("reader", "secret"), "CREATE TEMPORARY TABLE copied (id INT)", 1142);
  }

  @Test
  void keyOnComputedStringNeedsDeclaredType() throws SQLException {
    assertFails(connection, "CREATE TABLE codes (KEY (code)) SELECT LOWER('A') AS code", 1235);
    execute(connection, "CREATE TABLE codes (code CHAR(1), KEY (code)) SELECT LOWER('A') AS code");

    assertThat(queryRow(connection, "SELECT code FROM codes")).isEqualTo("a");
  }

  private int countStoredTables() {
    return server.getFirstState().catalogs.getCatalog().listPrivateTables().size();
  }
}
