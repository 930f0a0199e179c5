package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class DumpHistogramTest extends SessionFixture {
  @Test
  void onlyHistogramStatementOfDumpIsIgnored() throws SQLException {
    execute(
        connection,
        "/*!80002 ANALYZE TABLE `stock` UPDATE HISTOGRAM ON `quantity` WITH 100 BUCKETS */");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
    assertThat(queryRow(connection, "ANALYZE TABLE stock"))
        .isEqualTo("app.stock|analyze|status|OK");
    assertFails(connection, "ANALYZE TABLE stock DROP HISTOGRAM ON quantity", 1235);
  }

  @Test
  void histogramStatementCommitsTheOpenTransaction() throws SQLException {
    execute(connection, "BEGIN");
    execute(connection, "UPDATE stock SET quantity = 0");
    execute(connection, "ANALYZE TABLE stock UPDATE HISTOGRAM ON quantity WITH 4 BUCKETS");
    execute(connection, "ROLLBACK");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("0");
  }
}
