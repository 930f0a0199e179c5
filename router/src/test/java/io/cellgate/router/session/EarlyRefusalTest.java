package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cellgate.core.runtime.BudgetReservation;
import java.io.ByteArrayInputStream;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Error 9002 rolls back also if the router refuses a statement before it has parsed it. */
class EarlyRefusalTest extends SessionFixture {
  private static final String LARGE_UPDATE = INCREMENT + " AND '" + "x".repeat(100_000) + "' <> ''";

  @ParameterizedTest
  @ValueSource(strings = {"", "SELECT 1; "})
  void refusedTextRollsBack(String prefix) throws SQLException {
    Connection client = server.connectWithOptions("mysql", "allowMultiQueries=true");
    exhaustQueryMemory();
    assertRollsBack(client, () -> execute(client, prefix + LARGE_UPDATE));
  }

  @Test
  void refusedExecutionRollsBack() throws SQLException {
    Connection client = server.connectWithOptions("mysql", "useServerPrepStmts=true");
    PreparedStatement update = client.prepareStatement(LARGE_UPDATE);
    exhaustQueryMemory();
    assertRollsBack(client, update::execute);
  }

  @Test
  void refusedLongDataRollsBack() throws SQLException {
    Connection client =
        server.connectWithOptions("mysql", "useServerPrepStmts=true&blobSendChunkSize=1024");
    PreparedStatement update = client.prepareStatement(INCREMENT + " AND ? <> ''");
    update.setBinaryStream(1, new ByteArrayInputStream(new byte[512]));
    exhaustSharedMemory();
    assertRollsBack(client, update::execute);
  }

  @Test
  void refusedCursorRollsBack() throws SQLException {
    Connection client =
        server.connectWithOptions("mysql", "useCursorFetch=true&defaultFetchSize=1");
    PreparedStatement select = client.prepareStatement("SELECT * FROM stock");
    exhaustSharedMemory();
    assertRollsBack(client, select::executeQuery);
  }

  @Test
  void refusedPrepareKeepsTransaction() throws SQLException {
    Connection client =
        server.connectWithOptions(
            "mysql", "useServerPrepStmts=true&emulateUnsupportedPstmts=false");
    exhaustQueryMemory();
    execute(client, "BEGIN", INCREMENT);
    assertFails(() -> client.prepareStatement(LARGE_UPDATE), 9002);
    execute(client, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void refusalUnderAutocommitKeepsItsCode() throws SQLException {
    exhaustQueryMemory();
    assertFails(connection, LARGE_UPDATE, 9002);
    execute(connection, INCREMENT);
  }

  private void assertRollsBack(Connection client, ThrowingCallable statement) throws SQLException {
    execute(client, "BEGIN", INCREMENT);
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(statement)
        .withMessageContaining("Transaction was rolled back by error 9002:")
        .returns(1213, SQLException::getErrorCode);
    // The statement could have been a driver's own, whose error the application never sees.
    assertFails(client, INCREMENT, 1213);
    execute(client, "BEGIN", INCREMENT, "COMMIT");
    assertThat(queryRow(client, TOTAL)).isEqualTo("61");
  }

  private void exhaustSharedMemory() {
    long nextOwner = FIRST_OTHER_OWNER;
    long byteCount = Long.highestOneBit(Runtime.getRuntime().maxMemory());
    while (byteCount > 0) {
      long owner = nextOwner++;
      if (!new BudgetReservation(server.getFirstState().memoryBudget, () -> owner)
          .tryReserve(byteCount)) {
        byteCount /= 2;
      }
    }
  }
}
