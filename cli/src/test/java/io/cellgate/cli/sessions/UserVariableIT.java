package io.cellgate.cli.sessions;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A user variable converts its value as in MySQL. */
class UserVariableIT {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CAST('2020-01-02' AS DATE)",
        "CAST('2020-01-02 03:04:05' AS DATETIME)",
        "CAST('2020-01-02 03:04:05.6' AS DATETIME(3))",
        "CAST('03:04:05' AS TIME)",
        "CAST(1.1 AS FLOAT)",
        "x'3132'",
        "7"
      })
  void valueIsThatOfMySql(String expression) throws Exception {
    try (Connection cellgate = TestCluster.getShared().connect("a");
        Connection mysql = MySqlServer.getShared().connect("")) {
      assertThat(assignAndRead(cellgate, expression)).isEqualTo(assignAndRead(mysql, expression));
    }
  }

  private static List<String> assignAndRead(Connection connection, String expression)
      throws SQLException {
    execute(connection, "SET @value = " + expression);
    return queryRows(connection, "SELECT CONCAT(@value), CONCAT(@value + 0)");
  }
}
