package io.cellgate.cli.command;

import io.cellgate.cli.ClusterLocator;
import io.cellgate.cli.bench.ApplicationAccount;
import io.cellgate.cli.bench.BenchCluster;
import io.cellgate.cli.bench.scenario.ScenarioOptions;
import io.cellgate.cli.bench.scenario.ScenarioRun;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.cli.local.ShutdownGuard;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.workload.bench.Benchmark;
import io.cellgate.workload.bench.BenchmarkOptions;
import io.cellgate.workload.bench.RateFileScenario;
import io.cellgate.workload.bench.Scenario;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.marketplace.Dataset;
import io.cellgate.workload.report.BenchmarkResult;
import io.cellgate.workload.report.ServerUsage;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Loads a marketplace into a running cluster, and runs checked open-loop traffic on it. */
@Command(
    name = "bench",
    description = "Runs an open-loop marketplace workload and checks every answer.",
    showDefaultValues = true,
    subcommands = BenchMergeCommand.class)
final class BenchCommand implements Callable<Integer> {
  private static final Duration SERVING_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration DEFAULT_DURATION = Duration.ofSeconds(60);

  /** A fault slows some requests, and those behind them must not queue in the client. */
  private static final double SCENARIO_CONNECTION_FACTOR = 4;

  @Spec private CommandSpec spec;
  @Mixin private ClusterLocator locator;

  @Option(
      names = "--read-rate",
      paramLabel = "N",
      defaultValue = "5000",
      description = "SELECT statements per second over all client machines. Writes are 1/16 of it.")
  private double readRate;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "How long to measure. Default: 60s, or until 50 s after a scenario's fault.")
  private @Nullable Duration duration;

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      defaultValue = "15s",
      description = "How long to run before measuring. Answers are checked in it too.")
  private Duration warmup;

  @Option(
      names = "--buyers",
      paramLabel = "N",
      defaultValue = "100000",
      description = "Buyers, and listings, in database cellgate_bench_N.")
  private int buyerCount;

  @Option(names = "--load-only", description = "Load the dataset, then exit.")
  private boolean loadOnly;

  @Option(names = "--skip-load", description = "Use the dataset that an earlier run loaded.")
  private boolean skipLoad;

  @Mixin private BenchLoadOptions loadOptions;

  @Mixin private BenchReportOptions reportOptions;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description = "A request fails this long after its intended start.")
  private Duration requestTimeout;

  @Option(
      names = "--connection-factor",
      paramLabel = "X",
      description =
          "Multiplies the number of connections, which follows from the rate. Default: 1, or 4 with a scenario.")
  private @Nullable Double connectionFactor;

  @Option(
      names = "--router-latency",
      paramLabel = "DURATION",
      defaultValue = "0ms",
      description = "Adds connections for this much more latency per round trip to a router.")
  private Duration routerLatency;

  @Option(
      names = "--rate-file",
      paramLabel = "FILE",
      description =
          "Take the read rate from FILE, each second. --read-rate then only sizes the connections.")
  private @Nullable Path rateFile;

  @Mixin private BenchScenarioOptions scenarioOptions;

  @Mixin private BenchTrafficOptions trafficOptions;

  @Option(
      names = "--no-admin",
      description =
          "Send no admin request, so that the cluster can be of another release. Server CPU is then reported only if all its processes run on this machine.")
  private boolean noAdmin;

  @Mixin private DriverOptions driverOptions;

  @Option(
      names = "--site",
      paramLabel = "SITE",
      split = ",",
      description = "The sites of this machine's clients; by default, all.")
  private @Nullable List<String> sites;

  @Option(
      names = "--router",
      paramLabel = "ID",
      split = ",",
      description = "The routers that this machine's clients use; by default, all.")
  private @Nullable List<String> routerIds;

  @Option(
      names = "--client-count",
      paramLabel = "N",
      defaultValue = "1",
      description = "The number of client machines in this run.")
  private int clientCount;

  @Option(
      names = "--client-index",
      paramLabel = "I",
      defaultValue = "0",
      description = "This machine's number, from 0. Machine 0 also samples the servers.")
  private int clientIndex;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "When all machines start the warmup, such as 2030-01-31T12:00:00Z.")
  private @Nullable Instant startTime;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (loadOnly && skipLoad) {
      throw new CommandException("--load-only and --skip-load exclude each other");
    }
    loadOptions.checkOptions(loadOnly);
    reportOptions.checkOutputFiles();
    ClusterConfig config = locator.loadConfig();
    try (ClusterAdmin admin = new ClusterAdmin(config)) {
      runBenchmark(config, admin);
    } catch (SQLException | IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
    return 0;
  }

  private void runBenchmark(ClusterConfig config, ClusterAdmin admin)
      throws SQLException, IOException, InterruptedException {
    Dataset dataset =
        new Dataset(buyerCount, clientIndex, clientCount, trafficOptions.getKeySkew());
    ScenarioOptions fault = scenarioOptions.createOptions(duration);
    if (fault != null
        && (clientCount > 1
            || sites != null
            || routerIds != null
            || loadOnly
            || rateFile != null
            || noAdmin)) {
      throw new CommandException(
          "--scenario excludes --client-count, --site, --router, --load-only, --rate-file and --no-admin");
    }
    Duration defaultDuration =
        fault == null ? DEFAULT_DURATION : Duration.ofSeconds(fault.endSecond());
    BenchmarkOptions options =
        new BenchmarkOptions(
            dataset,
            readRate,
            warmup,
            Objects.requireNonNullElse(duration, defaultDuration),
            requestTimeout,
            Objects.requireNonNullElse(sites, List.of()),
            Objects.requireNonNullElse(
                connectionFactor, fault == null ? 1 : SCENARIO_CONNECTION_FACTOR),
            routerLatency,
            startTime,
            trafficOptions.createOptions());
    Target target = driverOptions.createTarget(config);
    if (routerIds != null) {
      target = BenchCluster.selectRouters(target, config, routerIds);
    }
    ScenarioRun scenario =
        fault == null ? null : new ScenarioRun(fault, options, target, config, admin);
    PrintWriter progress = spec.commandLine().getErr();
    Scenario faultless =
        rateFile == null
            ? Scenario.NONE
            : new RateFileScenario(rateFile, options, progress::println);
    ApplicationAccount account =
        driverOptions.hasUserProperty() ? null : new ApplicationAccount(target);
    Benchmark benchmark =
        new Benchmark(
            account == null ? target : account.getTarget(),
            options,
            scenario == null ? faultless : scenario);
    if (clientIndex == 0 && !noAdmin) {
      admin.waitUntilServing(SERVING_TIMEOUT);
    }

    if (!skipLoad) {
      progress.println("Loading " + dataset.getDatabase() + "...");
      Instant loadStart = Instant.now();
      loadOptions.loadDataset(config, target, dataset, noAdmin, progress);
      progress.println(
          "Loaded in " + Duration.between(loadStart, Instant.now()).toSeconds() + " s.");
    }
    if (!loadOnly) {
      if (account != null) {
        account.create(dataset.getDatabase());
      }
      progress.println(
          "Running for "
              + warmup.plus(options.duration()).toSeconds()
              + " s on about "
              + benchmark.getConnectionCount()
              + " connections, then reconciling...");
      Supplier<Map<String, ServerUsage>> usage = createUsageSampler(config, admin);
      BenchmarkResult result =
          scenario == null ? benchmark.run(usage) : runScenario(scenario, benchmark, usage);
      if (account != null) {
        account.drop();
      }
      reportOptions.report(
          result,
          scenario == null ? null : scenario.createReport(result),
          spec.commandLine().getOut());
    }
  }

  private Supplier<Map<String, ServerUsage>> createUsageSampler(
      ClusterConfig config, ClusterAdmin admin) {
    if (clientIndex != 0) {
      return Map::of;
    }
    if (!noAdmin) {
      return () -> BenchCluster.getUsage(admin.getStatus());
    }
    Map<String, Long> pids = new ProcessLauncher(config).findPids(config.getProcessIds());
    return pids.size() < config.getProcessIds().size()
        ? Map::of
        : () -> BenchCluster.getLocalUsage(pids.values());
  }

  private static BenchmarkResult runScenario(
      ScenarioRun scenario, Benchmark benchmark, Supplier<Map<String, ServerUsage>> usage)
      throws SQLException, InterruptedException {
    ShutdownGuard guard = new ShutdownGuard();
    try {
      scenario.prepare();
      return benchmark.run(usage);
    } finally {
      guard.closeAfter(scenario::restoreCluster);
    }
  }
}
