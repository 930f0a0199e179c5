package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;

import io.cellgate.core.error.ClusterError;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class ReadOnlyCommitTest extends SessionFixture {
  @Test
  void serializableReadOnlyTransactionConfirmsItsLocks() throws SQLException {
    execute(
        connection,
        "SET read_mode = 'primary', transaction_isolation = 'SERIALIZABLE'",
        "START TRANSACTION READ ONLY",
        TOTAL);
    cluster.commitFailures.add(ClusterError.CONFLICT);

    assertFails(connection, "COMMIT", 1213);
  }
}
