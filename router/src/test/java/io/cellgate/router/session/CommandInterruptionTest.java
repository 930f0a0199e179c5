package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** KILL QUERY ends a command of several statements, even if the running one succeeds. */
class CommandInterruptionTest extends SessionFixture {
  /** The command kills itself, so the kill arrives during a statement that it cannot stop. */
  @Test
  void killQuerySkipsLaterStatements() throws SQLException {
    Connection client = server.connectWithOptions("mysql", "allowMultiQueries=true");
    assertFails(client, INCREMENT + "; KILL QUERY CONNECTION_ID(); " + INCREMENT, 1317);
    assertThat(queryRow(client, TOTAL)).isEqualTo("61");
    execute(client, INCREMENT + "; " + INCREMENT);
    assertThat(queryRow(client, TOTAL)).isEqualTo("63");
  }

  @Test
  void killQueryOfIdleConnectionSparesItsNextCommand() throws SQLException {
    Connection client = server.connectWithOptions("mysql", "allowMultiQueries=true");
    execute(client, INCREMENT + "; " + INCREMENT);
    execute(connection, "KILL QUERY " + queryRow(client, "SELECT CONNECTION_ID()"));
    execute(client, INCREMENT + "; " + INCREMENT);
    assertThat(queryRow(client, TOTAL)).isEqualTo("64");
  }
}
