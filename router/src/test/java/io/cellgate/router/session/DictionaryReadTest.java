package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.ClusterError;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drivers discard the errors of SHOW, so a failure to take the snapshot ends no transaction. */
class DictionaryReadTest extends SessionFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN",
        "START TRANSACTION READ ONLY",
        "SET autocommit = 0",
        "SET autocommit = 0, retain_snapshot = 1, transaction_read_only = 1"
      })
  void showTakesTheSnapshot(String begin) throws SQLException {
    execute(connection, begin, "SHOW TABLES");
    execute(server.connect(), INCREMENT);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
  }

  @Test
  void refusedSnapshotKeepsTheTransaction() throws SQLException {
    execute(connection, "BEGIN", INCREMENT);
    cluster.declaredStatementFailure = ClusterError.OVERLOADED;
    assertThatThrownBy(() -> execute(connection, "SHOW TABLES"))
        .hasFieldOrPropertyWithValue("errorCode", 9002)
        .hasFieldOrPropertyWithValue("SQLState", "HY000");
    cluster.declaredStatementFailure = null;
    execute(connection, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }
}
