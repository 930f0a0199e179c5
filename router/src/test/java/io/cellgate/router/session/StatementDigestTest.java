package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class StatementDigestTest extends SessionFixture {
  @Test
  void digestSumsConnectionsAndErrors() throws SQLException {
    try (Connection other = server.connect()) {
      execute(other, "INSERT INTO stock VALUES (4, 40)");
    }
    assertFails(connection, "INSERT INTO stock VALUES (1, 0), (5, 0)", 1062);
    assertThat(queryRows(connection, "SHOW STATEMENT DIGESTS LIKE 'INSERT%'"))
        .singleElement()
        .asString()
        .startsWith("app|INSERT INTO stock VALUES (...)|3|1|");
  }

  @Test
  void onlyAdministratorsSeeDigestsAndNobodySeesPasswords() throws SQLException {
    execute(connection, "CREATE USER ann IDENTIFIED BY 'secret'", "GRANT SELECT ON *.* TO ann");
    assertFails(server.connectAs("ann", "secret"), "SHOW STATEMENT DIGESTS", 1142);
    assertThat(queryRows(connection, "SHOW STATEMENT DIGESTS WHERE Errors = 0"))
        .anyMatch(row -> row.contains("CREATE USER ann IDENTIFIED BY ?"))
        .noneMatch(row -> row.contains("secret"));
  }
}
