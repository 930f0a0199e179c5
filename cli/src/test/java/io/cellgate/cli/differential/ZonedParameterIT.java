package io.cellgate.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.WireParameter;
import io.cellgate.mysql.FieldType;
import java.time.OffsetDateTime;
import java.util.List;
import org.junit.jupiter.api.Test;

class ZonedParameterIT {
  @Test
  void parameterWithAnOffsetBecomesLocalTime() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    try (ProtocolClient mysql = new ProtocolClient(MySqlServer.getShared().getPort(), "");
        ProtocolClient cellgate = new ProtocolClient(cluster.getPort("a"), cluster.getPassword())) {
      for (ProtocolClient server : List.of(mysql, cellgate)) {
        server.requireSuccess("CREATE DATABASE zoned");
        server.requireSuccess("CREATE TABLE zoned.t (stamp TIMESTAMP NULL, plain DATETIME)");
        server.requireSuccess("SET time_zone = '+02:00'");
        server.execute(
            "INSERT INTO zoned.t VALUES (?, ?)",
            List.of(
                createParameter("2026-03-01T10:00+01:00"),
                createParameter("2026-03-01T10:00+00:00")));

        assertThat(server.requireSuccess("SELECT * FROM zoned.t").rows())
            .containsExactly(List.of("2026-03-01 11:00:00", "2026-03-01 12:00:00"));
        server.requireSuccess("DROP DATABASE zoned");
      }
    }
  }

  private static WireParameter createParameter(String text) {
    return WireParameter.of(FieldType.DATETIME, OffsetDateTime.parse(text));
  }
}
