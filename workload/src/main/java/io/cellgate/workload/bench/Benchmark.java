package io.cellgate.workload.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.workload.check.Checker;
import io.cellgate.workload.check.Findings;
import io.cellgate.workload.client.Retries;
import io.cellgate.workload.client.RouterAddress;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.client.Tasks;
import io.cellgate.workload.marketplace.OrderEvent;
import io.cellgate.workload.report.BenchmarkResult;
import io.cellgate.workload.report.Event;
import io.cellgate.workload.report.Histograms;
import io.cellgate.workload.report.RequestClass;
import io.cellgate.workload.report.ServerSampler;
import io.cellgate.workload.report.ServerUsage;
import io.cellgate.workload.report.TimelineRecorder;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One open-loop run of the marketplace workload on a loaded dataset, with every answer checked. */
public final class Benchmark {
  private static final int SAMPLE_INTERVAL_SECONDS = 5;
  private static final int SPARE_CONNECTION_COUNT = 4;
  private static final int MAX_CONNECTION_COUNT = 100_000;
  private static final int PARALLEL_CONNECT_COUNT = 16;

  private final Target target;
  private final BenchmarkOptions options;
  private final Checker checker;
  private final RouterSelector routerSelector;
  private final TimelineRecorder timeline = new TimelineRecorder();
  private final ServerSampler serverSampler = new ServerSampler();
  private final List<String> sites;
  private final double readRate;
  private Duration clientCpuTime = Duration.ZERO;

  public Benchmark(Target target, BenchmarkOptions options) {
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
    this.sites = options.sites().isEmpty() ? routerSites : options.sites();
    this.readRate = options.computeLocalReadRate();
    long connectionCount =
        Stream.of(RequestClass.values()).mapToLong(this::getConnectionCount).sum() * sites.size();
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
  public BenchmarkResult run(Scenario scenario, Supplier<Map<String, ServerUsage>> serverUsage)
      throws SQLException, InterruptedException {
    // About one second of cross-shard writes: in flight, in doubt and just committed.
    int crossShardCapacity = 1 + (int) (getRate(RequestClass.CROSS_SHARD_WRITE) * sites.size());
    RunContext context =
        new RunContext(
            options,
            target.connectionFactory(),
            routerSelector,
            checker.readInitialState(),
            checker,
            new RecentWrites(crossShardCapacity),
            timeline);
    List<Client> clients = createClients(context);
    List<Event> events = new ArrayList<>();
    Tasks.Task runTask =
        () -> {
          try {
            connectClients(clients);
            events.addAll(runClients(clients, scenario, serverUsage));
          } finally {
            clients.forEach(Client::close);
          }
        };
    Tasks.runAll(List.of(runTask), target.routers().stream().map(this::createMonitor).toList());
    checker.reconcile();
    return createResult(events);
  }

  private Tasks.Task createMonitor(RouterAddress router) {
    return () -> routerSelector.monitorRouter(router, target.connectionFactory());
  }

  /** Gives each class in each site its own schedule and connections, so none delays another. */
  private List<Client> createClients(RunContext context) {
    List<Client> clients = new ArrayList<>();
    for (String site : sites) {
      for (RequestClass requestClass : RequestClass.values()) {
        ArrivalSchedule schedule =
            new ArrivalSchedule(getRate(requestClass), -options.warmup().toNanos());
        for (int i = 0; i < getConnectionCount(requestClass); i++) {
          clients.add(new Client(context, requestClass, site, clients.size(), schedule));
        }
      }
    }
    return clients;
  }

  private void connectClients(List<Client> clients) throws SQLException, InterruptedException {
    clients.getFirst().makeInitialWrites();
    Queue<Client> pendingClients = new ConcurrentLinkedQueue<>(clients);
    Tasks.Task connectTask =
        () -> {
          for (Client next = pendingClients.poll(); next != null; next = pendingClients.poll()) {
            Retries.runWithRetries(next::connect);
          }
        };
    Tasks.runAll(Collections.nCopies(PARALLEL_CONNECT_COUNT, connectTask), List.of());
  }

  private List<Event> runClients(
      List<Client> clients, Scenario scenario, Supplier<Map<String, ServerUsage>> serverUsage)
      throws SQLException, InterruptedException {
    RunClock clock =
        new RunClock(System.nanoTime() + getStartDelay().plus(options.warmup()).toNanos());
    RunControl control = new RunControl(clock, routerSelector);
    List<Tasks.Task> tasks = new ArrayList<>();
    clients.forEach(client -> tasks.add(() -> client.run(clock)));
    tasks.add(() -> scenario.run(control));
    tasks.add(() -> sampleUsage(clock, serverUsage));
    Tasks.runAll(tasks, List.of());
    return control.getEvents();
  }

  private Duration getStartDelay() {
    Instant startTime = options.startTime();
    Duration delay = startTime == null ? Duration.ZERO : Duration.between(Instant.now(), startTime);
    if (delay.isNegative()) {
      throw new IllegalArgumentException(
          "the start time %s passed %s ms before the clients were connected"
              .formatted(startTime, -delay.toMillis()));
    }
    return delay;
  }

  private void sampleUsage(RunClock clock, Supplier<Map<String, ServerUsage>> serverUsage)
      throws InterruptedException {
    clock.sleepUntil(0);
    checker.getFindings().resetStaleness();
    Duration initialCpuTime = getProcessCpuTime();
    int endSecond = Math.toIntExact(options.duration().toSeconds());
    for (int due = 0; due < endSecond + SAMPLE_INTERVAL_SECONDS; due += SAMPLE_INTERVAL_SECONDS) {
      int second = Math.min(due, endSecond);
      clock.sleepUntil(SECONDS.toNanos(second));
      clientCpuTime = getProcessCpuTime().minus(initialCpuTime);
      serverSampler.addSample(clock.getElapsedSeconds(), serverUsage.get());
      timeline.closeIntervals(second - Math.toIntExact(options.requestTimeout().toSeconds()) - 1);
    }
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
        List.of(Histograms.encode(findings.getStalenessMicros())),
        timeline.getErrors(),
        findings.getViolationCounts(),
        findings.getExamples(),
        reconciledCounts,
        serverSampler.getSamples().stream().filter(sample -> sample.processCount() > 0).toList(),
        events);
  }

  /** Returns this machine's requests per second of {@code requestClass} in each of its sites. */
  private double getRate(RequestClass requestClass) {
    return Mix.getRate(requestClass, readRate, target.shardCount()) / sites.size();
  }

  private int getConnectionCount(RequestClass requestClass) {
    double busyCount = getRate(requestClass) * Mix.getProvisionedLatencySeconds(requestClass);
    return (int) Math.ceil((busyCount + SPARE_CONNECTION_COUNT) * options.connectionFactor());
  }

  private static Duration getProcessCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
