package io.cellgate.cli.sessions;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.executeForCode;
import static io.cellgate.cli.harness.Queries.queryRows;
import static io.cellgate.cli.harness.Queries.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** One router shows the connections and statements of all. */
class ClusterActivityIT {
  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void processListHasTheConnectionsOfOtherRouters() throws SQLException {
    String url =
        cluster.getJdbcUrl(TestCluster.Driver.MYSQL, "a", "app") + "?useServerPrepStmts=true";
    try (Connection administrator =
            DriverManager.getConnection(url, "root", cluster.getPassword());
        Connection other = cluster.connect("c");
        PreparedStatement query =
            administrator.prepareStatement(
                "SELECT router, user, db, command, state, info FROM information_schema.cluster_processlist WHERE id = ?")) {
      query.setString(1, queryRows(other, "SELECT CONNECTION_ID()").getFirst());
      execute(other, "BEGIN");

      assertThat(readRows(query.executeQuery()))
          .containsExactly("router-c-0 root app Sleep in transaction null");
    }
  }

  @Test
  void statementsAreSummedForEachRouter() throws SQLException {
    String database = cluster.createDatabase();
    try (Connection first = cluster.connect("a", database);
        Connection second = cluster.connect("b", database)) {
      execute(first, "DO 1 + 1");
      execute(second, "DO 2 + 2", "DO 3 + 3");

      assertThat(
              queryRows(
                  first,
                  """
                  SELECT router, SUM(executions) FROM information_schema.cluster_statements_summary
                  WHERE db = DATABASE() AND digest_text LIKE 'DO%' GROUP BY router ORDER BY router
                  """))
          .containsExactly("router-a-0 1", "router-b-0 2");
    }
  }

  @Test
  void onlyTheOuterQueryOfAnAdministratorReadsThem() throws SQLException {
    String query = "SELECT id FROM information_schema.cluster_processlist";
    try (Connection administrator = cluster.connect("a")) {
      execute(
          administrator,
          "CREATE USER activity_reader IDENTIFIED BY 'secret'",
          "GRANT SELECT ON *.* TO activity_reader");
      try (Connection reader =
          DriverManager.getConnection(
              cluster.getJdbcUrl(TestCluster.Driver.MYSQL, "a", "app"),
              "activity_reader",
              "secret")) {
        assertThat(executeForCode(reader, query)).isEqualTo(1142);
      }
      assertThat(executeForCode(administrator, "SELECT 1 IN (" + query + ")")).isEqualTo(1235);
      execute(administrator, "DROP USER activity_reader");
    }
  }
}
