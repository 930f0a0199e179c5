package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** The expected results are MySQL 8.4's. */
class SavepointNameTest extends SessionFixture {
  @Test
  void namesIgnoreAccentsButNotTrailingSpaces() throws SQLException {
    execute(connection, "BEGIN", "SAVEPOINT e", INCREMENT, "SAVEPOINT É", INCREMENT);
    assertFails(connection, "ROLLBACK TO `e `", 1305);
    execute(connection, "ROLLBACK TO e", "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }
}
