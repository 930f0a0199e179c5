package io.cellgate.workload.bench;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cellgate.workload.client.RouterAddress;
import io.cellgate.workload.report.RequestClass;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * One thread that stands for an application server: it sends an equal part of some streams of one
 * site, each request to a random router among those that the site's clients use.
 */
final class ClientLoop {
  /**
   * A loop with arrivals this close sleeps between polls instead of waking for each arrival and
   * answer. The delay counts as latency. See journal/load-generator.md.
   */
  private static final long POLL_INTERVAL_NANOS = MICROSECONDS.toNanos(100);

  private static final long TIMEOUT_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Lets a loop that is behind its schedule read answers too. */
  private static final int MAX_ARRIVALS_PER_PASS = 256;

  private record PoolKey(PoolSpec spec, RouterAddress router) {}

  private static final class Source {
    final RequestStream stream;
    final PoolSpec poolSpec;
    final ArrivalSchedule schedule;
    long nextStartNanos;

    Source(RequestStream stream, PoolSpec poolSpec, ArrivalSchedule schedule) {
      this.stream = stream;
      this.poolSpec = poolSpec;
      this.schedule = schedule;
    }
  }

  private final RunContext context;
  private final EventLoop loop;
  private final String site;
  private final Map<RequestClass, PoolSpec> poolSpecs = new EnumMap<>(RequestClass.class);
  private final Map<PoolKey, ConnectionPool> pools = new HashMap<>();
  private final List<Source> sources = new ArrayList<>();
  private final Queue<Source> activeSources =
      new PriorityQueue<>(Comparator.comparingLong(source -> source.nextStartNanos));
  private final RandomGenerator random = new SplittableRandom();
  private final RetryQueue retries = new RetryQueue(random);
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private long nextTimeoutCheckNanos = Long.MIN_VALUE;

  /** Takes one of {@code loopCount} parts of {@code streams}, which are all of one site. */
  ClientLoop(
      RunContext context, List<RequestStream> streams, int loopCount, DoubleSupplier rateFactor) {
    this.context = context;
    this.loop = context.connector().createLoop();
    this.site = streams.getFirst().site();
    Function<RequestStream, RequestClass> getPoolClass =
        stream ->
            PoolSpec.getPoolClass(stream.requestClass(), context.options().traffic().poolMode());
    Map<RequestClass, Integer> connectionCounts = new EnumMap<>(RequestClass.class);
    streams.forEach(stream ->
        connectionCounts.merge(getPoolClass.apply(stream), stream.connectionCount(), Integer::sum));
    int poolCount = loopCount * context.routerSelector().getRouters(site).size();
    connectionCounts.forEach((poolClass, count) ->
        poolSpecs.put(poolClass, new PoolSpec(site, poolClass, Math.ceilDiv(count, poolCount))));
    for (PoolSpec spec : poolSpecs.values()) {
      for (RouterAddress router : context.routerSelector().getRouters()) {
        pools.put(
            new PoolKey(spec, router), new ConnectionPool(context, loop, router, spec, retries));
      }
    }
    for (RequestStream stream : streams) {
      DoubleSupplier rate = () -> stream.rate() * rateFactor.getAsDouble() / loopCount;
      long startNanos = stream.start().toNanos();
      // The warmup has negative times. Its last third has the full rate, which uncompiled code
      // would turn into a backlog. See journal/capacity.md.
      long rampNanos = Math.max(0, -startNanos) * 2 / 3;
      sources.add(
          new Source(
              stream,
              requireNonNull(poolSpecs.get(getPoolClass.apply(stream))),
              new ArrivalSchedule(rate, startNanos, rampNanos)));
    }
  }

  /** A login that fills a pool before the run. Any thread may start it, also repeatedly. */
  interface InitialLogin {
    CompletableFuture<PooledConnection> start();
  }

  List<InitialLogin> createInitialLogins() {
    int routerCount = context.routerSelector().getRouters(site).size();
    List<InitialLogin> logins = new ArrayList<>();
    for (PoolSpec spec : poolSpecs.values()) {
      for (int index = 0; !spec.isSingleUse() && index < spec.size() * routerCount; index++) {
        int clientNumber = index;
        logins.add(() ->
            CompletableFuture.supplyAsync(() -> selectPool(spec, clientNumber), loop)
                .thenComposeAsync(ConnectionPool::addConnection, loop));
      }
    }
    return logins;
  }

  /** Makes the writes that the first requests refer to, on a connection of its own. */
  CompletableFuture<Integer> makeInitialWrites() {
    return CompletableFuture.completedFuture(poolSpecs.values().iterator().next())
        .thenComposeAsync(
            spec -> {
              RouterAddress router = context.routerSelector().selectRouter(site, 0);
              PooledConnection pooled = new PooledConnection(context, loop, router, spec);
              return pooled
                  .setUpFuture
                  .thenCompose(_ -> pooled.executor.makeInitialWrites())
                  .whenComplete((_, _) -> pooled.connection.close("it is no longer needed"));
            },
            loop);
  }

  /** Starts the streams. The future completes when their last request has an outcome. */
  CompletableFuture<Boolean> start(RunClock clock) {
    loop.execute(() -> {
      OutcomeRecorder outcomes =
          new OutcomeRecorder(
              context.timeline(),
              clock,
              context.options().requestTimeout(),
              context.options().traffic().poolWait(),
              completion::completeExceptionally);
      pools.values().forEach(pool -> pool.setOutcomeRecorder(outcomes));
      for (Source source : sources) {
        source.schedule.skipTo(Math.min(0, clock.getElapsedNanos()));
        scheduleNextArrival(source);
      }
      runPass(clock);
    });
    return completion;
  }

  /** Sends the waiting requests to the routers that the clients use now. Thread-safe. */
  void rerouteRequests() {
    loop.execute(() ->
        pools.values().stream()
            .flatMap(pool -> pool.takeWaitingRequests().stream())
            .sorted(Comparator.comparingLong(Arrival::startNanos))
            .forEach(this::submitRequest));
  }

  /** Fails the requests that wait for an answer from {@code router}. Thread-safe. */
  void abortRequests(RouterAddress router) {
    loop.execute(() ->
        pools.values().stream()
            .filter(pool -> pool.getRouter().equals(router))
            .forEach(ConnectionPool::closeConnections));
  }

  private void runPass(RunClock clock) {
    try {
      long now = clock.getElapsedNanos();
      if (getNextStartNanos() > now && getNextStartNanos() - now < POLL_INTERVAL_NANOS) {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        now = clock.getElapsedNanos();
      }
      for (int count = 0; count < MAX_ARRIVALS_PER_PASS && getNextStartNanos() <= now; count++) {
        Source source = activeSources.remove();
        submitRequest(new Arrival(source.stream, source.poolSpec, source.nextStartNanos, 0));
        scheduleNextArrival(source);
      }
      for (var retry = retries.pollDueRetry(now);
          retry != null;
          retry = retries.pollDueRetry(now)) {
        submitRequest(retry);
      }
      if (now >= nextTimeoutCheckNanos) {
        nextTimeoutCheckNanos = now + TIMEOUT_CHECK_INTERVAL_NANOS;
        pools.values().forEach(ConnectionPool::applyTimeouts);
      }
      if (activeSources.isEmpty()
          && retries.isEmpty()
          && pools.values().stream().noneMatch(ConnectionPool::hasRequests)) {
        completion.complete(true);
        return;
      }
      long delayNanos =
          Math.min(
                  Math.min(getNextStartNanos(), retries.getNextStartNanos()), nextTimeoutCheckNanos)
              - now;
      // A scheduled task runs after the next poll for answers, even without a delay.
      var _ =
          loop.schedule(
              () -> runPass(clock), delayNanos < POLL_INTERVAL_NANOS ? 0 : delayNanos, NANOSECONDS);
    } catch (RuntimeException e) {
      completion.completeExceptionally(e);
    }
  }

  private long getNextStartNanos() {
    Source next = activeSources.peek();
    return next == null ? Long.MAX_VALUE / 2 : next.nextStartNanos;
  }

  private void scheduleNextArrival(Source source) {
    source.nextStartNanos = source.schedule.claimArrivalNanos(random);
    if (source.nextStartNanos < source.stream.end().toNanos()) {
      activeSources.add(source);
    }
  }

  private void submitRequest(Arrival arrival) {
    ConnectionPool pool = selectPool(arrival.poolSpec(), random.nextInt(Integer.MAX_VALUE));
    for (int choice = 1; choice < context.options().traffic().routerChoiceCount(); choice++) {
      ConnectionPool other = selectPool(arrival.poolSpec(), random.nextInt(Integer.MAX_VALUE));
      if (other.getRequestCount() < pool.getRequestCount()) {
        pool = other;
      }
    }
    pool.submitRequest(arrival);
  }

  private ConnectionPool selectPool(PoolSpec spec, int clientNumber) {
    RouterAddress router = context.routerSelector().selectRouter(site, clientNumber);
    return requireNonNull(pools.get(new PoolKey(spec, router)));
  }
}
