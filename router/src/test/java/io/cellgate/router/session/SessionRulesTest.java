package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a session's token, access mode and rights permit its next statement. */
class SessionRulesTest extends SessionFixture {
  private static final String TOKEN_WITH_ROW =
      "SELECT quantity, @@position_token FROM stock WHERE id = 1";

  @Test
  void tokenBesideRowsNeedsChosenCut() throws SQLException {
    assertFails(connection, TOKEN_WITH_ROW, 1568);
    execute(connection, "START TRANSACTION READ ONLY");
    assertFails(connection, TOKEN_WITH_ROW, 1568);
    execute(connection, TOTAL);
    assertThat(queryRow(connection, TOKEN_WITH_ROW))
        .isEqualTo("10|" + queryRow(connection, "SELECT @@position_token"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT AND CHAIN", "ROLLBACK AND CHAIN"})
  void chainAfterLongSnapshotKeepsAccessMode(String chain) throws SQLException {
    execute(connection, "START TRANSACTION READ ONLY, WITH CONSISTENT SNAPSHOT", chain);
    assertFails(connection, INCREMENT, 1792);
    execute(connection, "COMMIT", "START TRANSACTION WITH CONSISTENT SNAPSHOT", chain, INCREMENT);
  }

  @Test
  void refusedShowCutKeepsWrites() throws SQLException {
    execute(connection, "BEGIN", INCREMENT, TOTAL);
    cluster.historyStartPosition = Long.MAX_VALUE;
    assertFails(connection, "SHOW CUT", 9001);
    execute(connection, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET read_mode = 'primary'", "BEGIN"})
  void demotedAccountReadsNoPrimary(String statement) throws SQLException {
    execute(
        connection,
        "CREATE USER ann IDENTIFIED BY 'secret'",
        "GRANT SELECT, INSERT, UPDATE, DELETE ON *.* TO ann");
    Connection demoted = server.connectAs("ann", "secret");
    execute(demoted, "SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE", statement, TOTAL);
    execute(connection, "REVOKE INSERT, UPDATE, DELETE ON *.* FROM ann");

    assertFails(demoted, TOTAL, 1142);
    execute(demoted, "ROLLBACK", "SET read_mode = 'replica'");
    assertThat(queryRows(demoted, TOTAL)).containsExactly("60");
  }

  @Test
  void useTellsAccountWithoutRightsNothing() throws SQLException {
    execute(connection, "CREATE USER ann IDENTIFIED BY 'secret'");
    Connection guest = server.connectAs("ann", "secret");
    execute(guest, "USE app", "USE missing");
    assertFails(guest, "SHOW TABLES", 1142);
  }
}
