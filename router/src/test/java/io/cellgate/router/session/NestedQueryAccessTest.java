package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table or a lock needs its rights at any depth of a statement. */
class NestedQueryAccessTest extends SessionFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT MAX(id) FROM stock)",
        "SELECT 3 WHERE EXISTS (SELECT 1 FROM stock)",
        "WITH s AS (SELECT id FROM stock) SELECT (SELECT MAX(id) FROM s)",
        "(SELECT 3 INTERSECT SELECT id FROM stock)"
      })
  void nestedTableNeedsReadRights(String query) throws SQLException {
    execute(connection, "CREATE USER guest IDENTIFIED BY 'p'");
    Connection guest = server.connectAs("guest", "p");
    assertFails(guest, query, 1142);
    assertFails(guest, "EXPLAIN ANALYZE " + query, 1142);

    execute(connection, "GRANT SELECT ON *.* TO guest");

    assertThat(queryRow(guest, query)).isEqualTo("3");
  }

  @Test
  void nestedLockNeedsWriteRights() throws SQLException {
    execute(connection, "CREATE USER guest IDENTIFIED BY 'p'", "GRANT SELECT ON *.* TO guest");
    Connection guest = server.connectAs("guest", "p");
    String query = "SELECT (SELECT MAX(id) FROM stock FOR UPDATE)";
    assertFails(guest, query, 1142);
    assertFails(guest, "EXPLAIN ANALYZE " + query, 1142);
    assertFails(guest, "SHOW VARIABLES WHERE (SELECT 1 FROM stock LIMIT 1)", 1235);
    execute(connection, "START TRANSACTION READ ONLY");
    assertFails(connection, query, 1792);
  }

  @Test
  void rowsBeforeTheFirstScanAreSentOnce() throws SQLException {
    assertThat(Sql.queryRows(connection, "SELECT 0 UNION ALL SELECT id FROM stock WHERE id = 1"))
        .containsExactly("0", "1");
    assertThat(Sql.queryRows(connection, "SELECT 0 UNION ALL SELECT id FROM stock WHERE id = 1.5"))
        .containsExactly("0");
  }
}
