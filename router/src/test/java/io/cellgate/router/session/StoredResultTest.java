package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static io.cellgate.router.session.Sql.readRows;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.mysql.cj.jdbc.JdbcConnection;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.core.runtime.SharedBudget;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * With useLocalTransactionState, an error after rows makes Connector/J skip COMMIT and ROLLBACK.
 */
class StoredResultTest extends SessionFixture {
  private static final String OFFERS =
      "SELECT id, description, description FROM offers ORDER BY id";

  /** Every shard gets several pages of rows, and {@link #OFFERS} exceeds the socket buffers. */
  @BeforeEach
  void createOffers() throws SQLException {
    execute(
        connection,
        "CREATE TABLE offers (id INT PRIMARY KEY, description TEXT)",
        IntStream.range(0, 300)
            .mapToObj(id -> "(" + id + ", REPEAT('x', 30000))")
            .collect(joining(", ", "INSERT INTO offers VALUES ", "")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitFailsAfterRollbackInLaterPage(boolean isBinary) throws SQLException {
    Connection client = connectAndWrite("useServerPrepStmts=" + isBinary);
    cluster.laterPageFailure = ClusterError.NO_PRIMARY;
    assertFails(() -> openStream(client, OFFERS).getStatement().close(), 1213);
    assertFails(client::commit, 1213);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryWritesOnceAfterErrorInLastRow(boolean isBinary) throws SQLException {
    Connection client = connectAndWrite("useServerPrepStmts=" + isBinary);
    String query =
        "SELECT description, id + %d FROM offers ORDER BY id".formatted(Long.MAX_VALUE - 298);
    assertFails(() -> client.prepareStatement(query).executeQuery(), 1690);
    assertRetryWritesOnce(client);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "useServerPrepStmts=true", "characterSetResults=latin1"})
  void storedRowsEqualStreamedRows(String options) throws SQLException {
    Connection client = connectAndWrite(options);
    for (int rowCount : new int[] {0, 1, 8, 9, 10, 300}) {
      String query = "SELECT id, NULL, 'é', description FROM offers ORDER BY id LIMIT " + rowCount;
      assertThat(readRows(openStream(client, query))).isEqualTo(queryRows(connection, query));
    }
    client.commit();
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void driverIsStillIdentifiedAfterChangeUser() throws SQLException {
    Connection client = connectAndWrite("");
    client.unwrap(JdbcConnection.class).changeUser("root", TestServer.PASSWORD);
    execute(client, "BEGIN", INCREMENT);
    cluster.laterPageFailure = ClusterError.NO_PRIMARY;
    assertFails(() -> openStream(client, OFFERS).getStatement().close(), 1213);
  }

  @Test
  void resultsOfOneCommandKeepTheirOrder() throws SQLException {
    List<String> expectedRows = queryRows(connection, OFFERS);
    Statement statement = connectAndWrite("allowMultiQueries=true").createStatement();
    statement.execute(String.join(";", OFFERS, TOTAL, OFFERS, "COMMIT"));
    for (List<String> rows : List.of(expectedRows, List.of("61"), expectedRows)) {
      assertThat(readRows(statement.getResultSet())).isEqualTo(rows);
      statement.getMoreResults();
    }
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void killQuerySparesStoredRowsAndStopsNextStatement() throws SQLException {
    Connection client = connectAndWrite("allowMultiQueries=true");
    String kill = "KILL QUERY " + queryRow(client, "SELECT CONNECTION_ID()");
    ResultSet rows = openStream(client, OFFERS + "; COMMIT");
    execute(connection, kill);
    for (int index = 0; index < 300; index++) {
      assertThat(rows.next()).isTrue();
    }
    // The driver reads the next result with the end of this one.
    assertFails(rows::next, 1317);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
  }

  @Test
  void timeoutSparesStoredRows() throws Exception {
    Connection client = connectAndWrite("sessionVariables=max_execution_time=4000");
    ResultSet rows = openStream(client, OFFERS);
    Thread.sleep(4100);
    assertThat(readRows(rows)).hasSize(300);
    assertRetryWritesOnce(client);
  }

  @Test
  void fullMemoryBudgetRefusesOnlyLargeResultAndEndsCommand() throws SQLException {
    Connection client = connectAndWrite("allowMultiQueries=true");
    List<BudgetReservation> reservations = exhaustBudget(server.getFirstState().memoryBudget);
    assertThat(queryRow(client, TOTAL)).isEqualTo("61");
    assertFails(() -> openStream(client, OFFERS + "; ROLLBACK; DROP TABLE stock"), 1213);
    reservations.forEach(BudgetReservation::releaseAll);
    assertRetryWritesOnce(client);
  }

  @Test
  void disconnectReleasesStoredRows() throws SQLException {
    SharedBudget budget = server.getFirstState().memoryBudget;
    Connection client = connectAndWrite("");
    long usedBytes = budget.getUsedBytes();
    openStream(client, OFFERS);
    assertThat(budget.getUsedBytes()).isGreaterThan(usedBytes);
    client.abort(Runnable::run);
    TestServer.waitUntil(() -> budget.getUsedBytes() <= usedBytes);
  }

  private Connection connectAndWrite(String options) throws SQLException {
    Connection client =
        server.connectWithOptions("mysql", "useLocalTransactionState=true&" + options);
    client.setAutoCommit(false);
    execute(client, INCREMENT);
    return client;
  }

  private void assertRetryWritesOnce(Connection client) throws SQLException {
    client.rollback();
    execute(client, INCREMENT);
    client.commit();
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  private static ResultSet openStream(Connection client, String query) throws SQLException {
    PreparedStatement statement = client.prepareStatement(query);
    statement.setFetchSize(Integer.MIN_VALUE);
    statement.execute();
    return statement.getResultSet();
  }

  /** Several owners are needed to take both reserves too. */
  private static List<BudgetReservation> exhaustBudget(SharedBudget budget) {
    List<BudgetReservation> reservations =
        IntStream.range(1000, 1080)
            .mapToObj(owner -> new BudgetReservation(budget, () -> owner))
            .toList();
    for (BudgetReservation reservation : reservations) {
      for (long byteCount = 1L << 40; byteCount > 0; byteCount /= 2) {
        reservation.tryReserve(byteCount);
      }
    }
    return reservations;
  }
}
