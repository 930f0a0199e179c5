package io.cellgate.cli.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** JDBC shorthands. */
final class Jdbc {
  private Jdbc() {}

  /** MariaDB's connector requires TLS unless the URL turns it off. */
  static String getUrl(
      TestCluster cluster, TestCluster.Driver driver, String site, String database) {
    return cluster.getJdbcUrl(driver, site, database)
        + (driver == TestCluster.Driver.MARIADB ? "?sslMode=disable" : "");
  }

  /** Returns the last column of the first row. */
  static String queryText(Connection connection, String query) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      assertThat(rows.next()).isTrue();
      return rows.getString(rows.getMetaData().getColumnCount());
    }
  }

  static long getPrimaryStatementCount(Connection connection) throws SQLException {
    return Long.parseLong(queryText(connection, "SHOW STATUS LIKE 'Primary_statements'"));
  }
}
