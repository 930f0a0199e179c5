package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After 1213, TypeORM sends ROLLBACK only if ROLLBACK TO succeeded for each nested level. */
class NestedTransactionTest extends SessionFixture {
  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void connectionAcceptsWritesAfterAllLevelsRolledBack(String driver) throws SQLException {
    connection = server.connectWithOptions(driver, "");
    causeNestedConflict("BEGIN");
    execute(connection, "ROLLBACK TO level_2", "ROLLBACK TO level_1", "ROLLBACK", INCREMENT);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SAVEPOINT level_2", "SET autocommit = 0", "SET autocommit = 1"})
  void readsAndWritesFailAfterRollbackToSavepoint(String nextStatement) throws SQLException {
    causeNestedConflict("BEGIN");
    execute(connection, "ROLLBACK TO level_2", nextStatement);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertFails(connection, TOTAL, 1213);
      assertFails(connection, TOTAL + " FOR UPDATE", 1213);
      assertFails(connection, INCREMENT, 1213);
    }
    assertFails(connection, "COMMIT", 1213);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
  }

  /** Their success would confirm the write that preceded the savepoint. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "COMMIT",
        "COMMIT AND CHAIN",
        "BEGIN",
        "START TRANSACTION READ ONLY",
        "CREATE TABLE other (id INT PRIMARY KEY)"
      })
  void commitFailsAfterRollbackToSavepoint(String commit) throws SQLException {
    causeNestedConflict("BEGIN");
    execute(connection, "ROLLBACK TO level_2");
    assertFails(connection, commit, 1213);

    execute(connection, "BEGIN", INCREMENT, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void commitFailsAfterRollbackToWithAutocommitOff() throws SQLException {
    causeNestedConflict("SET autocommit = 0");
    execute(connection, "ROLLBACK TO level_2");
    assertFails(connection, "COMMIT", 1213);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK", "BEGIN"})
  void savepointIsUnknownAfterAcknowledgement(String acknowledgement) throws SQLException {
    causeNestedConflict("BEGIN");
    execute(connection, acknowledgement);
    assertFails(connection, "ROLLBACK TO level_2", 1305);
  }

  private void causeNestedConflict(String begin) throws SQLException {
    execute(connection, begin, INCREMENT, "SAVEPOINT level_1", "SAVEPOINT level_2");
    cluster.failures.add(ClusterError.CONFLICT);
    assertFails(connection, INCREMENT, 1213);
  }
}
