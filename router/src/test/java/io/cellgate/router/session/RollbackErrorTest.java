package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.assertRolledBack;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.position.PositionToken;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** SQLSTATE class 40 means that the whole transaction was rolled back, and nothing else. */
class RollbackErrorTest extends SessionFixture {
  @ParameterizedTest
  @EnumSource(names = {"CONFLICT", "NOT_FRESH", "OVERLOADED", "NO_PRIMARY"})
  void retryFromBeginAppliesTransactionOnce(ClusterError error) throws SQLException {
    execute(connection, "BEGIN", INCREMENT);
    cluster.failures.add(error);
    assertThatThrownBy(() -> execute(connection, TOTAL))
        .isInstanceOf(SQLTransactionRollbackException.class);
    execute(connection, "BEGIN", INCREMENT, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void refusalByRouterRollsBack() throws SQLException {
    execute(connection, "BEGIN", INCREMENT);
    execute(
        connection,
        "SET position_token = '" + PositionToken.encode(TestServer.CLUSTER_ID, 1000) + "'");
    assertRolledBack(connection, TOTAL, 9001);
    assertFails(connection, "COMMIT", 1213);
    assertThat(queryRow(server.connect(), TOTAL)).isEqualTo("60");
  }

  @Test
  void refusalOutsideQueryRollsBack() throws SQLException {
    Connection limited = connectWithLimits();
    execute(limited, "BEGIN", INCREMENT);
    assertRolledBack(limited, "SET @a = REPEAT('x', 2000)", 9002);
    assertFails(limited, INCREMENT, 1213);
    assertFails(limited, "COMMIT", 1213);
    assertThat(queryRow(limited, TOTAL)).isEqualTo("60");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "START TRANSACTION WITH CONSISTENT SNAPSHOT",
        "SET autocommit = 1, @a = REPEAT('x', 2000)"
      })
  void refusalAfterImplicitCommitIsNoRollback(String statement) throws SQLException {
    Connection limited = connectWithLimits();
    execute(limited, "SET autocommit = 0", INCREMENT);
    assertFails(limited, statement, 9007);
    assertThat(queryRow(server.connect(), TOTAL)).isEqualTo("61");
    assertFails(limited, statement, 9002);
  }

  @Test
  void refusedSnapshotRefusesQueuedStatements() throws SQLException {
    Connection limited = connectWithLimits();
    assertFails(limited, "START TRANSACTION WITH CONSISTENT SNAPSHOT", 9002);
    assertFails(limited, INCREMENT, 1213);
    assertFails(limited, TOTAL, 1213);
    execute(limited, "ROLLBACK");
    assertThat(queryRow(limited, TOTAL)).isEqualTo("60");
  }

  /** Frameworks retry by the subclass of the exception, and pools evict by SQLSTATE class 08. */
  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void driversDoNotClassifyUnknownOutcomeAsRetryable(String driver) throws SQLException {
    Connection client = server.connectWithOptions(driver, "");
    cluster.failures.add(ClusterError.OUTCOME_UNKNOWN);
    assertThatThrownBy(() -> execute(client, INCREMENT))
        .isExactlyInstanceOf(SQLException.class)
        .hasFieldOrPropertyWithValue("SQLState", "HY000")
        .hasFieldOrPropertyWithValue("errorCode", 9004);
  }

  /**
   * Connects to a router that has no long snapshots and under 1,000 free bytes of shared memory.
   */
  private Connection connectWithLimits() throws SQLException {
    Duration timeout = Duration.ofMinutes(1);
    int port =
        server.startRouter(new SessionLimits(9, 1 << 20, 9, 9, 0, timeout, timeout, 5000), null);
    execute(server.connect(port), "SET @held = REPEAT('x', 4000)");
    return server.connect(port);
  }
}
