package io.cellgate.workload.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.workload.client.Retries;
import io.cellgate.workload.client.RouterAddress;
import io.cellgate.workload.report.Interval;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One connection and its virtual thread. It sends requests of one stream. */
final class Client implements AutoCloseable {
  private final RunContext context;
  private final RequestStream stream;
  private final int clientNumber;
  private final ArrivalSchedule schedule;
  private @Nullable RequestExecutor executor;

  /** The request in progress, guarded by this client's monitor. */
  private @Nullable RunningRequest running;

  private record RunningRequest(Thread thread, RouterAddress router) {}

  Client(RunContext context, RequestStream stream, int clientNumber, ArrivalSchedule schedule) {
    this.context = context;
    this.stream = stream;
    this.clientNumber = clientNumber;
    this.schedule = schedule;
  }

  /** Returns a connection to the router that this client should use now. */
  RequestExecutor connect() throws SQLException {
    return connectToRouter(selectRouter());
  }

  private RouterAddress selectRouter() {
    return context.routerSelector().selectRouter(stream.site(), clientNumber);
  }

  private RequestExecutor connectToRouter(RouterAddress router) throws SQLException {
    if (executor != null && !executor.getRouter().equals(router)) {
      // Closing a TLS connection to an unresponsive router blocks until the socket's timeout.
      Thread.startVirtualThread(executor.getSession()::close);
      executor = null;
    }
    if (executor == null) {
      executor = RequestExecutor.connect(context, router);
    }
    return executor;
  }

  /** Sends requests until the schedule passes the end of the stream. */
  void run(RunClock clock) throws InterruptedException {
    RandomGenerator random = new SplittableRandom();
    schedule.skipTo(Math.min(0, clock.getElapsedNanos()));
    long endNanos = stream.end().toNanos();
    for (long startNanos = schedule.claimArrivalNanos(random);
        startNanos < endNanos;
        startNanos = schedule.claimArrivalNanos(random)) {
      clock.sleepUntil(startNanos);
      int second = Math.toIntExact(Math.floorDiv(startNanos, SECONDS.toNanos(1)));
      Interval.Key key = new Interval.Key(second, stream.requestClass(), stream.site());
      try {
        // A request that waited too long for a connection is dropped, which bounds the backlog.
        requireWithinTimeout(clock.getElapsedNanos() - startNanos);
        int selectCount = executeRequest();
        long latencyNanos = clock.getElapsedNanos() - startNanos;
        requireWithinTimeout(latencyNanos);
        context.timeline().recordSuccess(key, selectCount, latencyNanos);
      } catch (SQLException e) {
        context.timeline().recordError(key, e, clock.getElapsedNanos() - startNanos);
      }
    }
  }

  /** Retries the initial writes through transient errors, such as an election. */
  void makeInitialWrites() throws SQLException, InterruptedException {
    Retries.runWithRetries(() -> {
      try {
        connect().makeInitialWrites();
        return true;
      } finally {
        close();
      }
    });
  }

  @Override
  public void close() {
    if (executor != null) {
      executor.getSession().close();
      executor = null;
    }
  }

  /**
   * Fails a request that waits for {@code router}, as a load balancer resets the connections to a
   * lost backend. Interrupting a virtual thread closes the socket that it waits for.
   */
  synchronized void abortRequest(RouterAddress router) {
    if (running != null && running.router().equals(router)) {
      running.thread().interrupt();
      running = null;
    }
  }

  private synchronized RouterAddress startRequest() {
    RouterAddress router = selectRouter();
    running = new RunningRequest(Thread.currentThread(), router);
    return router;
  }

  private synchronized void finishRequest() {
    if (running == null) {
      var _ = Thread.interrupted();
    }
    running = null;
  }

  private int executeRequest() throws SQLException {
    try {
      return executeOnRouter(startRequest());
    } finally {
      finishRequest();
    }
  }

  private int executeOnRouter(RouterAddress router) throws SQLException {
    RequestExecutor connected = connectToRouter(router);
    try {
      return stream.request().execute(connected);
    } catch (SQLException e) {
      if (!connected.getSession().recoverFromError()) {
        close();
      }
      throw e;
    }
  }

  private void requireWithinTimeout(long latencyNanos) throws SQLTimeoutException {
    Duration timeout = context.options().requestTimeout();
    if (latencyNanos > timeout.toNanos()) {
      throw new SQLTimeoutException(
          "no answer within " + timeout.toMillis() + " ms of the intended start", "HYT00");
    }
  }
}
