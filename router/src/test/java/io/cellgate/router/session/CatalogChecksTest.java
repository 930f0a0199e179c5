package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements on a router whose cached catalog lacks a change that their token covers. */
class CatalogChecksTest extends SessionFixture {
  private Connection other;

  @BeforeEach
  void connectToOtherRouter() throws SQLException {
    execute(
        connection,
        "CREATE TABLE orders (state ENUM('new', 'paid'), id TINYINT, PRIMARY KEY (state, id), KEY (id))",
        "INSERT INTO orders VALUES ('new', 1)");
    int port = server.startRouter(SessionLimits.DEFAULT, null);
    other =
        server.connect(
            "mysql",
            port,
            "app?useServerPrepStmts=true&emulateUnsupportedPstmts=false",
            "root",
            TestServer.PASSWORD);
    assertThat(queryRow(other, "SELECT COUNT(*) FROM orders")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "SELECT id FROM orders WHERE state = 'void'                      | 2",
        "SELECT id FROM orders WHERE state = 'void' AND id = 2           | 2",
        "SELECT id FROM orders WHERE state = 'void' AND id IN (2, 3)     | 2",
        "SELECT COUNT(*) FROM orders WHERE state = 'void'                | 1",
        "SELECT id FROM orders WHERE state = 'void' FOR UPDATE           | 2"
      })
  void findsRowsWithNewEnumMember(String query, String expectedRow) throws SQLException {
    addVoidOrder();

    assertThat(queryRows(other, query)).containsExactly(expectedRow);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM orders WHERE state = 'void'",
        "DELETE FROM orders WHERE state = 'void' ORDER BY id + 1 LIMIT 1",
        "UPDATE orders SET id = 3 WHERE state = 'void'",
        "INSERT IGNORE INTO orders VALUES ('void', 3)"
      })
  void changesRowsWithNewEnumMember(String write) throws SQLException {
    addVoidOrder();

    assertThat(other.createStatement().executeUpdate(write)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM orders LIMIT 0",
        "SELECT * FROM orders WHERE state = NULL",
        "SELECT * FROM orders WHERE state = 'new' AND id = 1 LIMIT 0",
        "DELETE FROM orders LIMIT 0",
        "EXPLAIN SELECT * FROM orders",
        "DESCRIBE orders"
      })
  void reportsDroppedTable(String statement) throws SQLException {
    changeSchema("DROP TABLE orders");

    assertFails(other, statement, 1146);
  }

  @Test
  void reportsDroppedDatabase() throws SQLException {
    changeSchema("DROP DATABASE app");

    assertFails(other, "USE app", 1049);
  }

  @Test
  void returnsNewColumnWithoutRows() throws SQLException {
    changeSchema("ALTER TABLE orders ADD note INT");

    assertThat(
            other
                .createStatement()
                .executeQuery("SELECT * FROM orders LIMIT 0")
                .getMetaData()
                .getColumnCount())
        .isEqualTo(3);
  }

  @Test
  void preparesWithNewColumn() throws SQLException {
    changeSchema("ALTER TABLE orders ADD note INT DEFAULT 5");

    try (PreparedStatement statement = other.prepareStatement("SELECT * FROM orders")) {
      assertThat(statement.getMetaData().getColumnCount()).isEqualTo(3);
      assertThat(Sql.readRows(statement.executeQuery())).containsExactly("new|1|5");
    }
  }

  @Test
  void retriesPlanningErrorOfOldDefinition() throws SQLException {
    String join = "SELECT id FROM orders JOIN stock ON quantity = 10 WHERE state = 'new'";
    assertFails(other, join, 1052);
    changeSchema(
        "DROP TABLE orders",
        "CREATE TABLE orders (stock_id INT PRIMARY KEY)",
        "INSERT INTO orders VALUES (2)");

    assertThat(queryRows(other, "SELECT id FROM orders JOIN stock ON id = stock_id"))
        .containsExactly("2");
  }

  @Test
  void coversDescribedCatalogByToken() throws SQLException {
    execute(connection, "CREATE TABLE later (id INT PRIMARY KEY)");
    String tokenBefore = queryRow(other, "SELECT @@position_token");

    assertThat(queryRows(other, "SHOW TABLES")).contains("later");
    assertThat(queryRow(other, "SELECT @@position_token")).isNotEqualTo(tokenBefore);
  }

  @Test
  void takesNoSnapshotForStatementThatReadsNoRow() throws SQLException {
    execute(other, "BEGIN", "SELECT * FROM stock LIMIT 0");
    execute(connection, INCREMENT);

    assertThat(queryRow(other, TOTAL)).isEqualTo("61");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE stock",
        "RENAME TABLE stock TO old_stock, orders TO stock",
        "ALTER TABLE stock ADD extra INT"
      })
  void refusesSecondVersionOfTableInOneTransaction(String change) throws SQLException {
    // No shard is asked, so only the router can notice that the versions differ.
    execute(other, "BEGIN", "SELECT * FROM stock LIMIT 0");
    execute(connection, change);

    assertFails(other, "SELECT COUNT(*) FROM stock", 1412);
    execute(other, "ROLLBACK", "SELECT COUNT(*) FROM stock");
  }

  @Test
  void statementThatFailsOnARowHasUsedItsTable() throws SQLException {
    execute(other, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN");
    assertFails(other, "INSERT INTO orders VALUES ('new', 1)", 1062);
    execute(connection, "TRUNCATE orders");

    assertFails(other, "SELECT * FROM orders LIMIT 0", 1412);
  }

  private void addVoidOrder() throws SQLException {
    changeSchema(
        "ALTER TABLE orders MODIFY state ENUM('new', 'paid', 'void')",
        "INSERT INTO orders VALUES ('void', 2)");
  }

  private void changeSchema(String... statements) throws SQLException {
    execute(connection, statements);
    execute(
        other, "SET position_token = '" + queryRow(connection, "SELECT @@position_token") + "'");
  }
}
