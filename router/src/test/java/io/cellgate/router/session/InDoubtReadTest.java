package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A primary ends the wait for a row in doubt with 1205, also for a read that takes no lock. */
class InDoubtReadTest extends SessionFixture {
  @Test
  void autocommitReadOnPrimariesIsRefusedAsOnReplicas() throws SQLException {
    execute(connection, "SET read_mode = 'primary'");
    cluster.failures.add(ClusterError.LOCK_WAIT_TIMEOUT);
    assertFails(connection, TOTAL, 9001);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
  }

  @Test
  void lockingReadKeepsLockWaitTimeout() {
    cluster.failures.add(ClusterError.LOCK_WAIT_TIMEOUT);
    assertFails(connection, TOTAL + " FOR UPDATE", 1205);
  }

  @Test
  void readInOpenTransactionKeepsLockWaitTimeout() throws SQLException {
    execute(connection, "BEGIN", INCREMENT);
    cluster.failures.add(ClusterError.LOCK_WAIT_TIMEOUT);
    assertFails(connection, TOTAL, 1205);
  }
}
