package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Frameworks discard the errors of savepoint statements, so these acknowledge no rollback. */
class SavepointAfterRollbackTest extends SessionFixture {
  @ParameterizedTest
  @CsvSource({
    "SET autocommit = 0, ROLLBACK TO SAVEPOINT nested, 0",
    "SET autocommit = 0, RELEASE SAVEPOINT nested, 0",
    "BEGIN, ROLLBACK TO SAVEPOINT nested, 1213",
    "BEGIN, RELEASE SAVEPOINT nested, 1213"
  })
  void writeFailsAfterFailedCleanup(String begin, String cleanup, int expectedCode)
      throws SQLException {
    rollBackAndKillQuery(begin);

    assertThat(startStatement(connection, cleanup).join()).isEqualTo(expectedCode);
    assertFails(connection, INCREMENT, 1213);
    assertFails(connection, "COMMIT", 1213);

    execute(connection, "BEGIN", INCREMENT, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void commitFailsAfterSavepoint() throws SQLException {
    rollBackAndKillQuery("SET autocommit = 0");
    execute(connection, "SAVEPOINT second");
    assertFails(connection, INCREMENT, 1213);
    execute(connection, INCREMENT);
    assertFails(connection, "COMMIT", 1213);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
  }

  /** An application that skips failed items starts each of them with a savepoint. */
  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void writeDoesNotAutocommitAfterSavepoint(String driver) throws SQLException {
    connection = server.connectWithOptions(driver, "");
    rollBackAndKillQuery("BEGIN");
    execute(connection, "SAVEPOINT first_item");
    assertFails(connection, INCREMENT, 1213);
    execute(connection, "SAVEPOINT second_item");
    assertFails(connection, INCREMENT, 1213);
    assertFails(connection, "COMMIT", 1213);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");

    execute(connection, "BEGIN", "SAVEPOINT first_item", INCREMENT, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  /** TypeORM answers a failed SAVEPOINT with ROLLBACK, which would end the refusal of writes. */
  @Test
  void nestedTransactionsFailAtTheirWrites() throws SQLException {
    rollBackAndKillQuery("BEGIN");
    for (int itemIndex = 0; itemIndex < 3; itemIndex++) {
      execute(connection, "SAVEPOINT typeorm_1");
      assertFails(connection, INCREMENT, 1213);
      execute(connection, "ROLLBACK TO SAVEPOINT typeorm_1");
    }
    assertFails(connection, "COMMIT", 1213);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
  }

  /** After an error of either cleanup statement, Django would skip COMMIT and raise nothing. */
  @ParameterizedTest
  @CsvSource({"CONFLICT, false", "CONFLICT, true", "NO_PRIMARY, false", "INTERNAL, false"})
  void commitReportsRollbackInNestedBlockOfDjango(ClusterError error, boolean writesAfterError)
      throws SQLException {
    execute(connection, "SET autocommit = 0", INCREMENT, "SAVEPOINT nested");
    cluster.failures.add(error);
    assertThat(startStatement(connection, INCREMENT).join()).isNotZero();
    if (writesAfterError) {
      execute(connection, INCREMENT);
    }

    execute(connection, "ROLLBACK TO SAVEPOINT nested", "RELEASE SAVEPOINT nested");

    assertFails(connection, "COMMIT", 1213);
    execute(connection, "ROLLBACK", INCREMENT, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
    assertFails(connection, "ROLLBACK TO SAVEPOINT nested", 1305);
  }

  @Test
  void beginReportsRollbackAfterReadAndRollbackTo() throws SQLException {
    execute(connection, "SET autocommit = 0", INCREMENT, "SAVEPOINT nested");
    cluster.failures.add(ClusterError.CONFLICT);
    assertThat(startStatement(connection, INCREMENT).join()).isNotZero();
    execute(connection, TOTAL, "ROLLBACK TO SAVEPOINT nested");

    assertThat(startStatement(connection, "BEGIN").join()).isEqualTo(1213);
    execute(connection, "BEGIN", INCREMENT, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  private void rollBackAndKillQuery(String begin) throws SQLException {
    String kill = "KILL QUERY " + queryRow(connection, "SELECT CONNECTION_ID()");
    execute(connection, begin, INCREMENT, "SAVEPOINT nested");
    cluster.failures.add(ClusterError.CONFLICT);
    assertFails(connection, INCREMENT, 1213);
    execute(server.connect(), kill);
  }
}
