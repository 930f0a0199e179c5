package io.cellgate.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.TestCluster;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The forms in which MySQL contradicts itself, or has a result that depends on its plan. For each,
 * cellgate must give what MySQL gives for an equivalent statement.
 */
class MySqlDefectIT {
  @ParameterizedTest
  @ValueSource(strings = {"mysql-defects.txt", "mysql-plans.txt"})
  void cellgateGivesTheResultOfTheEquivalentStatement(String scriptName) throws Exception {
    TestCluster cluster = TestCluster.getShared();
    String database = cluster.createDatabase();
    try (ProtocolClient mysql = new ProtocolClient(MySqlServer.getShared().getPort(), "");
        ProtocolClient cellgate = new ProtocolClient(cluster.getPort("a"), cluster.getPassword())) {
      mysql.requireSuccess("CREATE DATABASE " + database);
      List<ProtocolClient> clients = List.of(mysql, cellgate);
      clients.forEach(client -> client.requireSuccess("USE " + database));
      SoftAssertions assertions = new SoftAssertions();
      for (String[] statements : ValuesIT.readScript(scriptName, " <==> ")) {
        String statement = statements[0];
        if (statements.length == 1) {
          clients.forEach(client -> client.requireSuccess(statement));
          continue;
        }
        String expected = ValuesIT.runStatement(mysql, statements[1]);
        assertThat(expected).as(statements[1]).doesNotStartWith("error");
        assertions
            .assertThat(ValuesIT.runStatement(cellgate, statement))
            .as("cellgate: %s", statement)
            .isEqualTo(expected);
        assertions
            .assertThat(ValuesIT.runStatement(mysql, statement))
            .as("MySQL: %s", statement)
            .isNotEqualTo(expected);
      }
      mysql.requireSuccess("DROP DATABASE " + database);
      assertions.assertAll();
    }
  }
}
