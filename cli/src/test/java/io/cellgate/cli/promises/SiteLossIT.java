package io.cellgate.cli.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.bench.BenchCluster;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.workload.bench.Benchmark;
import io.cellgate.workload.bench.BenchmarkOptions;
import io.cellgate.workload.client.JdbcDriver;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.marketplace.Dataset;
import io.cellgate.workload.marketplace.Loader;
import io.cellgate.workload.report.BenchmarkResult;
import io.cellgate.workload.report.RequestSummary;
import io.cellgate.workload.report.TextReport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Kills every process of a site with SIGKILL, under load. */
class SiteLossIT extends AbstractFaultIT {
  @ParameterizedTest
  @EnumSource
  void losesNoWriteAndSplitsNoTransactionWithCommitsInFlight(TestCluster.Driver driver)
      throws Exception {
    CounterTable table = CounterTable.create(cluster, driver);
    String lostSite = getPrimarySite(driver.ordinal());
    List<String> survivingSites = getOtherSites(lostSite);
    try (CounterTraffic traffic = new CounterTraffic(table)) {
      traffic.waitForProgress(SITES, RECOVERY_TIMEOUT);
      Waiting.waitUntil("a commit is in flight", () -> countInDoubt() > 0);

      cluster.killSite(lostSite);
      traffic.waitForProgress(survivingSites, FAILOVER_BOUND);
      traffic.assertNoWriteLost(survivingSites.getFirst());

      cluster.startStopped();
      traffic.waitForProgress(SITES, RECOVERY_TIMEOUT);
      traffic.assertNoWriteLost(lostSite);
    }
    Waiting.waitUntil("nothing is in doubt", () -> countInDoubt() == 0);
  }

  @Test
  void answersTheMarketplaceCorrectlyAndServesTheLostSitesClients() throws Exception {
    cluster.waitUntilServing();
    String lostSite = getPrimarySite(2);
    Target target = BenchCluster.createTarget(cluster.getConfig(), JdbcDriver.MYSQL, Map.of());
    Dataset dataset = new Dataset(1000, 0, 1);
    new Loader(target, dataset).load();

    BenchmarkResult result =
        new Benchmark(
                target,
                BenchmarkOptions.createDefault(dataset, 400, Duration.ZERO, Duration.ofSeconds(15)),
                control -> {
                  control.sleepUntilSecond(3);
                  cluster.killSite(lostSite);
                })
            .run(Map::of);

    assertThat(result.violationExamples()).isEmpty();
    RequestSummary movedClients =
        result.summarizeRequests(key -> key.site().equals(lostSite) && key.second() >= 12);
    assertThat(movedClients.selectCount()).as(TextReport.format(result, null)).isPositive();
  }
}
