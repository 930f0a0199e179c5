package io.cellgate.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.TestCluster;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** The differences from MySQL 8.4.2 that the manual states, with the outcome on each server. */
class DocumentedDifferenceIT {
  @Test
  void bothServersGiveTheRecordedOutcomes() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    String database = cluster.createDatabase();
    try (ProtocolClient mysql = new ProtocolClient(MySqlServer.getShared().getPort(), "");
        ProtocolClient cellgate = new ProtocolClient(cluster.getPort("a"), cluster.getPassword())) {
      mysql.requireSuccess("CREATE DATABASE " + database);
      List.of(mysql, cellgate).forEach(client -> client.requireSuccess("USE " + database));
      SoftAssertions assertions = new SoftAssertions();
      for (String[] parts : ValuesIT.readScript("differences.txt", " => ")) {
        String outcomes =
            "cellgate: %s | MySQL: %s"
                .formatted(
                    ValuesIT.runStatement(cellgate, parts[0]),
                    ValuesIT.runStatement(mysql, parts[0]))
                .strip();
        if (parts.length == 1) {
          assertThat(outcomes).as(parts[0]).doesNotContain("error");
        } else {
          assertions.assertThat(outcomes).as(parts[0]).isEqualTo(parts[1]);
        }
      }
      mysql.requireSuccess("DROP DATABASE " + database);
      assertions.assertAll();
    }
  }

  /** MySQL's last bit depends on its C library and processor, and cellgate's must not. */
  @Test
  void exponentialDiffersAtMostInTheLastBit() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    try (ProtocolClient mysql = new ProtocolClient(MySqlServer.getShared().getPort(), "");
        ProtocolClient cellgate = new ProtocolClient(cluster.getPort("a"), cluster.getPassword())) {
      double expected = Double.parseDouble(ValuesIT.runStatement(mysql, "SELECT EXP(1)"));
      assertThat(Double.parseDouble(ValuesIT.runStatement(cellgate, "SELECT EXP(1)")))
          .isEqualTo(2.7182818284590455)
          .isBetween(Math.nextDown(expected), Math.nextUp(expected));
    }
  }
}
