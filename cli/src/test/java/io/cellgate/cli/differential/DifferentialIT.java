package io.cellgate.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs generated statements on cellgate and on MySQL, and compares rows, types and error codes.
 * {@code -Ddifferential.firstSeed} and {@code -Ddifferential.seedCount} select other scenarios.
 */
class DifferentialIT {
  private static final int STATEMENTS_PER_SEED = 500;
  private static final int THREAD_COUNT = 4;
  private static final int MAX_REPORTED_MISMATCHES = 20;

  @Test
  void statementsAgreeWithMySqlOrAreRefused() throws Exception {
    MySqlServer mysql = MySqlServer.getShared();
    long firstSeed = Long.getLong("differential.firstSeed", 0);
    long seedCount = Long.getLong("differential.seedCount", 64);
    List<DifferentialRun.Report> reports = new ArrayList<>();
    // Not the shared cluster: each schema change would make other tests' statements re-plan.
    try (TestCluster cluster =
            TestCluster.start(
                LocalCluster.Options.DEFAULT.withShardCount(3).withLinkRoundTrip(Duration.ZERO));
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      List<Future<DifferentialRun.Report>> futures =
          LongStream.range(firstSeed, firstSeed + seedCount)
              .mapToObj(seed -> executor.submit(() -> runSeed(seed, cluster, mysql)))
              .toList();
      for (Future<DifferentialRun.Report> future : futures) {
        reports.add(future.get());
      }
    }

    List<String> mismatches =
        reports.stream().flatMap(report -> report.mismatches().stream()).toList();
    int statementCount = reports.stream().mapToInt(DifferentialRun.Report::statementCount).sum();
    List<String> refusals = reports.stream().flatMap(report -> report.refusals().stream()).toList();
    int refusedCount = refusals.size();
    Files.write(Path.of("target/differential-mismatches.txt"), mismatches);
    Files.write(Path.of("target/differential-refusals.txt"), refusals);
    System.out.printf(
        "%d statements: %d refused as unsupported, %d equal errors, %d mismatches%n",
        statementCount,
        refusedCount,
        reports.stream().mapToInt(DifferentialRun.Report::errorCount).sum(),
        mismatches.size());
    assertThat(mismatches.stream().limit(MAX_REPORTED_MISMATCHES)).isEmpty();
    assertThat(refusedCount).as("refused statements").isLessThan(statementCount / 10);
  }

  private static DifferentialRun.Report runSeed(long seed, TestCluster cluster, MySqlServer mysql)
      throws IOException {
    try (ProtocolClient actual = new ProtocolClient(cluster.getPort("a"), cluster.getPassword());
        ProtocolClient expected = new ProtocolClient(mysql.getPort(), "")) {
      return new DifferentialRun(seed, actual, expected).runStatements(STATEMENTS_PER_SEED);
    }
  }
}
