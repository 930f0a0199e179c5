package io.cellgate.workload.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.workload.check.Checker;
import io.cellgate.workload.check.Findings;
import io.cellgate.workload.client.RouterAddress;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.client.Tasks;
import io.cellgate.workload.marketplace.MarketplaceStatements;
import io.cellgate.workload.marketplace.OrderEvent;
import io.cellgate.workload.protocol.Connector;
import io.cellgate.workload.report.BenchmarkResult;
import io.cellgate.workload.report.Event;
import io.cellgate.workload.report.Histograms;
import io.cellgate.workload.report.RequestClass;
import io.cellgate.workload.report.ServerSampler;
import io.cellgate.workload.report.ServerUsage;
import io.cellgate.workload.report.StalenessSample;
import io.cellgate.workload.report.TimelineRecorder;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One open-loop run of the marketplace workload on a loaded dataset, with every answer checked. */
public final class Benchmark {
  private static final int SAMPLE_INTERVAL_SECONDS = 5;

  private static final int MAX_CONNECTION_COUNT = 100_000;

  private final Target target;
  private final BenchmarkOptions options;
  private final Checker checker;
  private final RouterSelector routerSelector;
  private final TimelineRecorder timeline = new TimelineRecorder();
  private final ServerSampler serverSampler = new ServerSampler();

  private final List<StalenessSample> stalenessSamples = new ArrayList<>();
  private final Scenario scenario;
  private final List<RequestStream> streams;
  private Duration clientCpuTime = Duration.ZERO;

  public Benchmark(Target target, BenchmarkOptions options, Scenario scenario) {
    List<String> routerSites =
        target.routers().stream().map(RouterAddress::site).distinct().toList();
    if (!routerSites.containsAll(options.sites())) {
      throw new IllegalArgumentException(
          "the client sites %s must be among %s".formatted(options.sites(), routerSites));
    }
    this.target = target;
    this.options = options;
    this.checker = new Checker(target, options.dataset());
    this.routerSelector = new RouterSelector(target.routers());
    List<String> sites = options.sites().isEmpty() ? routerSites : options.sites();
    this.scenario = scenario;
    StreamFactory factory =
        new StreamFactory(
            sites, target.shardCount(), options, options.warmup().negated(), options.duration());
    this.streams =
        Stream.concat(
                factory.createMarketplace(options.readRate()).stream(),
                scenario.createStreams(factory).stream())
            .toList();
    long connectionCount = getConnectionCount();
    if (connectionCount > MAX_CONNECTION_COUNT) {
      throw new IllegalArgumentException(
          "this rate needs %s connections, but one client machine is limited to %s"
              .formatted(connectionCount, MAX_CONNECTION_COUNT));
    }
  }

  /**
   * Runs the workload once.
   *
   * @param serverUsage returns the usage of each reachable server process, by a key that changes
   *     when the process restarts
   */
  public BenchmarkResult run(Supplier<Map<String, ServerUsage>> serverUsage)
      throws SQLException, InterruptedException {
    // About one second of cross-shard writes: in flight, in doubt and just committed.
    int crossShardCapacity =
        1
            + (int)
                streams.stream()
                    .filter(stream -> stream.requestClass() == RequestClass.CROSS_SHARD_WRITE)
                    .mapToDouble(RequestStream::rate)
                    .sum();
    List<Event> events = new ArrayList<>();
    try (Connector connector = new Connector(target.clientSettings())) {
      RunContext context =
          new RunContext(
              options,
              connector,
              new MarketplaceStatements(options.dataset()),
              routerSelector,
              checker.readInitialState(),
              checker,
              new RecentWrites(crossShardCapacity),
              timeline);
      ClientLoops clients = new ClientLoops(context, streams, scenario::getRateFactor);
      Tasks.Task runTask =
          () -> {
            clients.connect();
            events.addAll(runClients(clients, serverUsage));
          };
      Tasks.runAll(List.of(runTask), target.routers().stream().map(this::createMonitor).toList());
    }
    checker.reconcile();
    return createResult(events);
  }

  public long getConnectionCount() {
    return streams.stream().mapToLong(RequestStream::connectionCount).sum();
  }

  private Tasks.Task createMonitor(RouterAddress router) {
    return () -> routerSelector.monitorRouter(router, target.connectionFactory());
  }

  private List<Event> runClients(
      ClientLoops clients, Supplier<Map<String, ServerUsage>> serverUsage)
      throws SQLException, InterruptedException {
    RunClock clock =
        new RunClock(System.nanoTime() + getStartDelay().plus(options.warmup()).toNanos());
    RunControl control = new RunControl(clock, routerSelector, timeline);
    List<Tasks.Task> tasks = new ArrayList<>(clients.start(clock, routerSelector));
    tasks.add(() -> scenario.run(control));
    tasks.add(() -> Tasks.runOnPlatformThreads(List.of(() -> sampleUsage(clock, serverUsage))));
    Tasks.runAll(tasks, List.of());
    sampleStaleness(clock);
    return control.getEvents();
  }

  private Duration getStartDelay() {
    Instant startTime = options.startTime();
    Duration delay = startTime == null ? Duration.ZERO : Duration.between(Instant.now(), startTime);
    if (delay.plus(options.warmup()).isNegative()) {
      throw new IllegalArgumentException(
          "the clients were connected %s ms after the start time %s, when the warmup had ended"
              .formatted(-delay.toMillis(), startTime));
    }
    return delay;
  }

  private void sampleUsage(RunClock clock, Supplier<Map<String, ServerUsage>> serverUsage)
      throws InterruptedException {
    clock.sleepUntil(0);
    var _ = checker.getFindings().takeStalenessMicros();
    Duration initialCpuTime = getProcessCpuTime();
    int endSecond = Math.toIntExact(options.duration().toSeconds());
    for (int due = 0; due < endSecond + SAMPLE_INTERVAL_SECONDS; due += SAMPLE_INTERVAL_SECONDS) {
      int second = Math.min(due, endSecond);
      clock.sleepUntil(SECONDS.toNanos(second));
      clientCpuTime = getProcessCpuTime().minus(initialCpuTime);
      sampleStaleness(clock);
      serverSampler.addSample(clock.getElapsedSeconds(), serverUsage.get());
      timeline.closeIntervals(second - Math.toIntExact(options.requestTimeout().toSeconds()) - 1);
    }
  }

  private void sampleStaleness(RunClock clock) {
    stalenessSamples.add(
        new StalenessSample(
            clock.getElapsedSeconds(),
            Histograms.encode(checker.getFindings().takeStalenessMicros())));
  }

  private BenchmarkResult createResult(List<Event> events) {
    Findings findings = checker.getFindings();
    Map<OrderEvent, Long> reconciledCounts = new EnumMap<>(OrderEvent.class);
    for (OrderEvent event : OrderEvent.values()) {
      reconciledCounts.put(event, checker.getOrderChecker().getAcknowledgedCount(event));
    }
    return new BenchmarkResult(
        Math.toIntExact(options.duration().toSeconds()),
        options.dataset().getClientCount(),
        List.of(options.dataset().getClientIndex()),
        clientCpuTime.toMillis() / 1000.0,
        timeline.getIntervals(),
        stalenessSamples,
        timeline.getErrors(),
        findings.getViolationCounts(),
        findings.getExamples(),
        reconciledCounts,
        serverSampler.getSamples().stream().filter(sample -> sample.processCount() > 0).toList(),
        events);
  }

  private static Duration getProcessCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
