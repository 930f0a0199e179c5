package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A timeout ends a statement that waits for the catalog or for AUTO_INCREMENT values. */
class CatalogWaitTest extends SessionFixture {
  @ParameterizedTest
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @ValueSource(
      strings = {
        "INSERT INTO orders VALUES (NULL)",
        "INSERT INTO orders VALUES (7)",
        "SELECT missing FROM orders",
        "SELECT * FROM orders LIMIT 0",
        "SHOW TABLES",
        "SHOW CREATE TABLE orders"
      })
  void timeoutEndsWaitAndKeepsTransaction(String statement) throws SQLException {
    execute(connection, "CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY)");
    execute(connection, "BEGIN", INCREMENT, "SET max_statement_time = 0.05");
    cluster.delaysCatalogReads = true;
    assertFails(connection, statement, 3024);

    cluster.delaysCatalogReads = false;
    execute(connection, "SET max_statement_time = 0");
    cluster.delayedCatalogReads.forEach(Runnable::run);
    execute(connection, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
    assertThat(queryRow(connection, "SELECT COUNT(*) FROM orders")).isEqualTo("0");
  }
}
