package io.cellgate.cli.bench;

import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.workload.bench.Benchmark;
import io.cellgate.workload.bench.BenchmarkOptions;
import io.cellgate.workload.bench.RunControl;
import io.cellgate.workload.client.JdbcDriver;
import io.cellgate.workload.client.RouterAddress;
import io.cellgate.workload.client.SqlErrors;
import io.cellgate.workload.client.Statements;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.marketplace.Dataset;
import io.cellgate.workload.marketplace.Loader;
import io.cellgate.workload.report.BenchmarkResult;
import io.cellgate.workload.report.Interval;
import io.cellgate.workload.report.Percentiles;
import io.cellgate.workload.report.RequestSummary;
import io.cellgate.workload.report.TextReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Shows checked marketplace traffic on a local cluster while one site is cut off. */
public final class Demo {
  private static final int BUYER_COUNT = 10_000;
  private static final int READS_PER_SECOND_PER_CORE = 150;
  private static final int MAX_READ_RATE = 2000;
  private static final double MAX_BASELINE_FAILURE_SHARE = 0.01;
  private static final double MAX_BASELINE_P99_MILLIS = 1000;
  private static final Duration WARMUP = Duration.ofSeconds(8);
  private static final int CUT_OFF_SECOND = 5;
  private static final int HEAL_SECOND = 20;
  private static final int END_SECOND = 27;
  private static final Duration STALENESS_BOUND = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private record Phase(String name, int startSecond, int endSecond) {}

  private static final List<Phase> PHASES =
      List.of(
          new Phase("before", 0, CUT_OFF_SECOND),
          new Phase("cut off", CUT_OFF_SECOND, HEAL_SECOND),
          new Phase("healed", HEAL_SECOND, END_SECOND));

  private final ClusterConfig config;
  private final ClusterAdmin admin;
  private final PrintWriter output;
  private final Target target;
  private final Dataset dataset = new Dataset(BUYER_COUNT, 0, 1);

  public Demo(ClusterConfig config, ClusterAdmin admin, PrintWriter output) {
    this.config = config;
    this.admin = admin;
    this.output = output;
    this.target = BenchCluster.createTarget(config, JdbcDriver.MARIADB, Map.of());
  }

  public void run() throws SQLException, InterruptedException {
    output.println("Loading " + BUYER_COUNT + " buyers and as many listings.");
    new Loader(target, dataset).load();
    int readRate =
        Math.min(
            READS_PER_SECOND_PER_CORE * Runtime.getRuntime().availableProcessors(), MAX_READ_RATE);
    output.println(
        "Running %s reads/s and %s writes/s from all three sites for %s s, checking every answer."
            .formatted(readRate, readRate / 16, WARMUP.toSeconds() + END_SECOND));
    BenchmarkOptions options =
        BenchmarkOptions.createDefault(dataset, readRate, WARMUP, Duration.ofSeconds(END_SECOND));
    Benchmark benchmark = new Benchmark(target, options, this::cutOffSite);
    BenchmarkResult result = benchmark.run(Map::of);
    printPhases(result);
    output.print(TextReport.formatChecks(result));
    output.flush();
    if (result.getWrongAnswerCount() > 0) {
      throw new CommandException("the demo found wrong answers");
    }
    RequestSummary baseline =
        result.summarizeRequests(key ->
            key.requestClass().isRead() && key.second() >= 0 && key.second() < CUT_OFF_SECOND - 1);
    output.print(
        describeOverload(
            baseline.successCount(),
            baseline.refusedCount() + baseline.failedCount(),
            baseline.successP99Millis()));
    output.flush();
  }

  /** Returns a warning if reads failed or were slow before any fault, or else an empty string. */
  static String describeOverload(long successCount, long failureCount, double p99Millis) {
    long readCount = successCount + failureCount;
    if (failureCount <= MAX_BASELINE_FAILURE_SHARE * readCount
        && p99Millis <= MAX_BASELINE_P99_MILLIS) {
      return "";
    }
    return "This machine is too busy for the demo, so the table does not show the effect of a site loss: before the fault, %d of %d reads failed, and the others had a p99 of %d ms. Run it again with idle cores.%n"
        .formatted(failureCount, readCount, Math.round(p99Millis));
  }

  private void cutOffSite(RunControl control)
      throws SQLException, IOException, InterruptedException {
    RouterAddress lostRouter = target.routers().getFirst();
    String site = lostRouter.site();
    control.sleepUntilSecond(CUT_OFF_SECOND);
    long primaryCount =
        admin.getStatus().replicas().stream()
            .filter(replica ->
                replica.site().equals(site) && replica.role() == ClusterStatus.Role.PRIMARY)
            .count();
    admin.partitionSite(site);
    control.setEvacuatedShare(site, 1);
    output.println(
        "  Cut off site %s, which had %s of the %s primaries. Its clients move to the other sites."
            .formatted(site, primaryCount, target.shardCount()));
    Thread.sleep(STALENESS_BOUND);
    output.println(
        "  5 s later, site " + site + " refuses to read stale data: " + getRefusal(lostRouter));
    output.println(
        "  Exported one cut from the replicas of the other sites, and it reconciles exactly:");
    output.println("    " + DemoExport.exportAndReconcile(config, dataset.getDatabase()) + ".");

    control.sleepUntilSecond(HEAL_SECOND);
    admin.healFaults();
    admin.waitUntilServing(TIMEOUT);
    control.setEvacuatedShare(site, 0);
    output.println("  Reconnected site " + site + ". It has caught up, and its clients are back.");
  }

  private String getRefusal(RouterAddress router) throws SQLException {
    try (Connection connection = target.connectionFactory().open(router, TIMEOUT)) {
      Statements.execute(
          connection,
          "SELECT * FROM " + dataset.qualifyTable("listings") + " WHERE listing_id = 1");
    } catch (SQLException e) {
      if (SqlErrors.isRefusal(e)) {
        return "error " + e.getErrorCode();
      }
      throw e;
    }
    throw new CommandException("router " + router + " answered a read 5 s after it was cut off");
  }

  private void printPhases(BenchmarkResult result) {
    String rowFormat = "%-8s %-8s %10s %10s %9s %9s %10s %10s%n";
    output.println();
    output.printf(rowFormat, "", "clients", "reads", "reads", "p50", "p99", "writes", "writes");
    output.printf(
        rowFormat, "phase", "of site", "answered", "failed", "ms", "ms", "saved", "failed");
    for (Phase phase : PHASES) {
      for (RouterAddress router : target.routers()) {
        Predicate<Interval.Key> inRow =
            key ->
                key.site().equals(router.site())
                    && key.second() >= phase.startSecond()
                    && key.second() < phase.endSecond();
        RequestSummary reads =
            result.summarizeRequests(inRow.and(key -> key.requestClass().isRead()));
        RequestSummary tokenlessReads =
            result.summarizeRequests(inRow.and(key -> key.requestClass().isTokenlessRead()));
        RequestSummary writes =
            result.summarizeRequests(inRow.and(key -> key.requestClass().isWrite()));
        output.printf(
            rowFormat,
            phase.name(),
            router.site(),
            reads.successCount(),
            reads.refusedCount() + reads.failedCount(),
            Percentiles.formatMillis(tokenlessReads.latency().p50Millis()),
            Percentiles.formatMillis(tokenlessReads.latency().p99Millis()),
            writes.successCount(),
            writes.refusedCount() + writes.failedCount());
      }
    }
    output.println("Latency is that of point reads and read-only transactions without a token.");
  }
}
