package io.cellgate.cli.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.Polling;
import io.cellgate.workload.client.Statements;
import io.cellgate.workload.client.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Cuts off a site that has a primary, while clients can still reach that site's router. */
class PartitionIT extends AbstractFaultIT {
  @ParameterizedTest
  @EnumSource
  void cutOffSiteRefusesStaleReadsAndAcknowledgesNoWrite(TestCluster.Driver driver)
      throws Exception {
    CounterTable table = CounterTable.create(cluster, driver);
    String cutOffSite = getPrimarySite(driver.ordinal());
    List<String> majoritySites = getOtherSites(cutOffSite);
    try (CounterTraffic traffic = new CounterTraffic(table);
        Connection autocommitReader = table.connect(cutOffSite);
        Connection transactionReader = table.connect(cutOffSite);
        Connection primaryReader = table.connectToPrimaries(cutOffSite)) {
      traffic.waitForProgress(SITES, RECOVERY_TIMEOUT);
      Statements.execute(transactionReader, "START TRANSACTION READ ONLY");
      CounterTable.readGroup(transactionReader, 0);

      cluster.getAdmin().partitionSite(cutOffSite);
      traffic.waitForProgress(majoritySites, FAILOVER_BOUND);
      long cutOffWriteCount = traffic.getAcknowledgedCount(cutOffSite);
      // The majority has acknowledged writes that the cut-off site lacks. Let them age 5 s.
      Thread.sleep(STALENESS_BOUND);

      Tasks.runAll(
          List.of(
              () -> assertRefused(() -> CounterTable.readGroup(autocommitReader, 0), 9001),
              () -> assertRefused(() -> CounterTable.readGroup(transactionReader, 0), 9001),
              () -> assertRefused(() -> CounterTable.readGroup(primaryReader, 0), 9003)),
          List.of());
      traffic.waitForProgress(majoritySites, FAILOVER_BOUND);
      assertThat(traffic.getAcknowledgedCount(cutOffSite)).isEqualTo(cutOffWriteCount);

      cluster.getAdmin().healFaults();
      traffic.waitForProgress(SITES, RECOVERY_TIMEOUT);
      traffic.assertNoWriteLost(cutOffSite);
    }
  }

  @Test
  void everyRouterWritesWhileOneSiteCannotSendToAnother() throws Exception {
    CounterTable table = CounterTable.create(cluster, TestCluster.Driver.values()[0]);
    try (CounterTraffic traffic = new CounterTraffic(table)) {
      traffic.waitForProgress(SITES, RECOVERY_TIMEOUT);

      cluster.getAdmin().partitionBetween("a", "b", /* oneWay= */ true);
      Polling.waitUntilResolved(
          "the primaries did not move to site c",
          FAILOVER_BOUND,
          () ->
              cluster.getStatus().replicas().stream()
                  .filter(replica -> replica.role() == ClusterStatus.Role.PRIMARY)
                  .filter(replica -> !replica.site().equals("c"))
                  .map(ClusterStatus.Replica::id)
                  .toList());
      traffic.waitForProgress(SITES, FAILOVER_BOUND);
      traffic.assertNoWriteLost("b");
    }
  }

  private static void assertRefused(ThrowingCallable read, int errorCode) {
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(read)
        .extracting(SQLException::getErrorCode)
        .isEqualTo(errorCode);
  }
}
