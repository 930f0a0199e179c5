package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.catalog.TableLock;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Foreign keys of other connections do not access the uncommitted parts of a dump's load. */
class TableLoadForeignKeyTest extends SessionFixture {
  private static final String INSERT_ITEM = "INSERT INTO items VALUES (10, 1)";

  /** Its router has cached a catalog that precedes the lock. */
  private Connection other;

  @BeforeEach
  void loadCartsInParts() throws SQLException {
    other = server.connect(server.startRouter(SessionLimits.DEFAULT, null));
    execute(
        other,
        "CREATE TABLE regions (id INT PRIMARY KEY)",
        "CREATE TABLE shops (id INT PRIMARY KEY, region INT,"
            + " FOREIGN KEY (region) REFERENCES regions (id) ON DELETE CASCADE)",
        "CREATE TABLE carts (id INT PRIMARY KEY, shop INT,"
            + " FOREIGN KEY (shop) REFERENCES shops (id) ON DELETE CASCADE ON UPDATE SET NULL)",
        "CREATE TABLE items (id INT PRIMARY KEY, cart INT, FOREIGN KEY (cart) REFERENCES carts (id))",
        "CREATE TABLE coupons (id INT PRIMARY KEY, cart INT)",
        "INSERT INTO regions VALUES (1)",
        "INSERT INTO shops VALUES (1, 1)",
        "INSERT INTO items VALUES (1, NULL)",
        "INSERT INTO coupons VALUES (1, 1)");
    execute(connection, TableLockTest.DUMP_HEADER, "LOCK TABLES carts WRITE", "SET autocommit = 0");
    for (int id = 1; id <= 3; id++) {
      execute(connection, "INSERT INTO carts VALUES (%d, 1)".formatted(id));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        INSERT_ITEM,
        "INSERT IGNORE INTO items VALUES (10, 1)",
        "INSERT INTO items SELECT 10, cart FROM coupons",
        "INSERT INTO items VALUES (1, NULL) ON DUPLICATE KEY UPDATE cart = 1",
        "UPDATE items SET cart = 1",
        "DELETE FROM shops",
        "DELETE FROM regions WHERE id = 1",
        "UPDATE shops SET id = 2",
        "REPLACE INTO shops VALUES (1, NULL)",
        "ALTER TABLE coupons ADD FOREIGN KEY (cart) REFERENCES carts (id)"
      })
  void statementThatReachesTheLoadingTableFailsUntilTheCommit(String sql) throws SQLException {
    assertFails(other, sql, 1027);
    assertFails(other, sql, 1027);
    execute(connection, "UNLOCK TABLES");

    assertThat(queryRow(other, "SELECT COUNT(*) FROM carts WHERE shop = 1")).isEqualTo("3");
    execute(other, sql);
  }

  @Test
  void refusedStatementKeepsItsTransaction() throws SQLException {
    execute(other, "BEGIN", "INSERT INTO shops VALUES (2, 1)");
    assertFails(other, "INSERT INTO items VALUES (9, NULL), (10, 1)", 1027);
    execute(other, "COMMIT");

    assertThat(queryRow(other, "SELECT COUNT(*) FROM shops")).isEqualTo("2");
    assertThat(queryRow(other, "SELECT COUNT(*) FROM items")).isEqualTo("1");
  }

  @Test
  void writesThatDoNotReachTheLoadingTableSucceed() throws SQLException {
    execute(other, "INSERT INTO items VALUES (2, NULL)", "DELETE FROM items WHERE id = 1");
    execute(other, "SET foreign_key_checks = 0", INSERT_ITEM);

    assertThat(queryRow(other, "SELECT SUM(id) FROM items")).isEqualTo("12");
  }

  @Test
  void ownerChecksForeignKeysBetweenItsLockedTables() throws SQLException {
    execute(connection, "LOCK TABLES carts WRITE, items WRITE", "SET foreign_key_checks = 1");
    execute(connection, INSERT_ITEM);

    assertFails(connection, "INSERT INTO items VALUES (11, 4)", 1452);
  }

  @Test
  void parentCheckRemovesAnExpiredLock() {
    cluster.advancePosition(TableLock.LEASE.toNanos() + 1000);

    TestServer.waitUntil(() -> {
      try {
        execute(other, INSERT_ITEM);
        throw new AssertionError("The INSERT has used an uncommitted parent");
      } catch (SQLException e) {
        assertThat(e.getErrorCode()).isIn(1027, 1452);
        return e.getErrorCode() == 1452;
      }
    });
  }
}
