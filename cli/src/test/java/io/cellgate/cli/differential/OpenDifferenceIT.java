package io.cellgate.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.TestCluster;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Differences from MySQL 8.4.2 that remain. The expected results are MySQL's. */
class OpenDifferenceIT {
  @Test
  @ExpectedToFail(
      value = "W8: after a parameter of another type, UNIX_TIMESTAMP(?) of a date is a DECIMAL",
      withExceptions = AssertionFailedError.class)
  void unixTimestampOfADateParameterIsAnInteger() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    try (ProtocolClient client = new ProtocolClient(cluster.getPort("a"), cluster.getPassword())) {
      String statement =
          "types SELECT UNIX_TIMESTAMP(?), TIMEDIFF(?, ?) with STRING:2024-02-29; TIME:PT1H; TIME:PT0S";
      assertThat(ValuesIT.runStatement(client, statement)).isEqualTo("LONGLONG, TIME");
    }
  }
}
