package io.cellgate.cli.tpch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.TestCluster;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

/** The 22 TPC-H queries give MySQL's rows. */
class TpchIT {
  private static final double SCALE_FACTOR = 0.01;

  @Test
  void queriesAgreeWithMySql() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    TpchDatabase cellgate =
        new TpchDatabase(
            cluster.getJdbcUrl(TestCluster.Driver.MYSQL, "a", ""), cluster.getPassword());
    TpchDatabase mysql =
        new TpchDatabase(MySqlServer.getShared().getJdbcUrl(TestCluster.Driver.MYSQL, ""), "");
    cellgate.loadTables(SCALE_FACTOR);
    mysql.loadTables(SCALE_FACTOR);

    try (Connection actual = cellgate.connect();
        Connection expected = mysql.connect()) {
      for (int number = 1; number <= TpchDatabase.QUERY_COUNT; number++) {
        assertThat(TpchDatabase.runQuery(actual, number))
            .as("query %d", number)
            .isEqualTo(TpchDatabase.runQuery(expected, number));
      }
    }
  }
}
