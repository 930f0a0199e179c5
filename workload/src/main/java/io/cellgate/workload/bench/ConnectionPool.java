package io.cellgate.workload.bench;

import static java.util.Objects.requireNonNull;

import io.cellgate.workload.client.RouterAddress;
import io.cellgate.workload.client.SqlErrors;
import io.cellgate.workload.report.RequestClass;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's connections to one router. As in HikariCP, a request takes the most recently
 * used idle connection; if there is none, it waits for the next, and the pool grows up to its size.
 */
final class ConnectionPool {
  /** The wait starts in the pool, so a loop that is behind its schedule does not shorten it. */
  private record Waiter(Arrival arrival, long queuedNanos) {}

  private final RunContext context;
  private final EventLoop loop;
  private final RouterAddress router;
  private final PoolSpec spec;
  private final RetryQueue retries;
  private final Set<PooledConnection> connections = new HashSet<>();
  private final Deque<PooledConnection> idleConnections = new ArrayDeque<>();

  /** The pool wait bounds it. */
  private final Deque<Waiter> waiting = new ArrayDeque<>();

  private @Nullable OutcomeRecorder outcomes;
  private int loginCount;
  private int runningCount;

  ConnectionPool(
      RunContext context, EventLoop loop, RouterAddress router, PoolSpec spec, RetryQueue retries) {
    this.context = context;
    this.loop = loop;
    this.router = router;
    this.spec = spec;
    this.retries = retries;
  }

  RouterAddress getRouter() {
    return router;
  }

  /** Must be called before the first request. */
  void setOutcomeRecorder(OutcomeRecorder recorder) {
    outcomes = recorder;
  }

  boolean hasRequests() {
    return getRequestCount() > 0;
  }

  /** Returns the number of requests that run or wait for a connection. */
  int getRequestCount() {
    return runningCount + waiting.size();
  }

  /** Logs in before the run, and returns the connection, which is then idle. */
  CompletableFuture<PooledConnection> addConnection() {
    PooledConnection pooled = openConnection();
    return pooled.setUpFuture.thenApply(_ -> {
      releaseConnection(pooled);
      return pooled;
    });
  }

  void submitRequest(Arrival arrival) {
    waiting.add(new Waiter(arrival, getOutcomes().getElapsedNanos()));
    serveWaitingRequests();
  }

  /** Removes and returns the requests that have no connection yet. */
  List<Arrival> takeWaitingRequests() {
    List<Arrival> arrivals = waiting.stream().map(Waiter::arrival).toList();
    waiting.clear();
    return arrivals;
  }

  /** Fails the requests that waited too long, and closes the connections that got no answer. */
  void applyTimeouts() {
    Duration timeout = context.options().requestTimeout();
    long now = System.nanoTime();
    connections.stream()
        .filter(pooled -> pooled.isBusy && now - pooled.busySinceNanos > timeout.toNanos())
        .toList()
        .forEach(
            pooled -> pooled.connection.close("no answer within " + timeout.toMillis() + " ms"));
    serveWaitingRequests();
  }

  /** Resets every connection, as a load balancer does for a lost backend. */
  void closeConnections() {
    idleConnections.clear();
    List.copyOf(connections)
        .forEach(pooled -> pooled.connection.close("router " + router + " answers no ping"));
  }

  private PooledConnection openConnection() {
    PooledConnection pooled = new PooledConnection(context, loop, router, spec);
    connections.add(pooled);
    var _ = pooled.connection.getCloseFuture().thenRun(() -> connections.remove(pooled));
    var _ =
        pooled.setUpFuture.whenComplete((_, failure) -> {
          if (failure != null) {
            pooled.connection.close("the login failed");
          }
        });
    return pooled;
  }

  private void serveWaitingRequests() {
    while (!waiting.isEmpty()) {
      Waiter oldest = waiting.element();
      if (getOutcomes().recordIfExpired(oldest.arrival(), oldest.queuedNanos())) {
        waiting.remove();
      } else if (!idleConnections.isEmpty()) {
        PooledConnection pooled = idleConnections.pop();
        if (!pooled.connection.isClosed()) {
          runRequest(pooled, waiting.remove().arrival());
        }
      } else if (loginCount < waiting.size() && connections.size() < spec.size()) {
        startLogin();
      } else {
        return;
      }
    }
  }

  /** Continues in a task, because a refused connect fails at once and would recurse. */
  private void startLogin() {
    long startNanos = getOutcomes().getElapsedNanos();
    loginCount++;
    PooledConnection pooled = openConnection();
    var _ =
        pooled.setUpFuture.whenCompleteAsync(
            (_, failure) -> {
              loginCount--;
              if (failure == null) {
                getOutcomes().recordSuccess(RequestClass.LOGIN, spec.site(), startNanos, 0);
              } else {
                getOutcomes().recordFailure(RequestClass.LOGIN, spec.site(), startNanos, failure);
                if (!waiting.isEmpty()) {
                  getOutcomes().recordUnsent(waiting.remove().arrival(), failure);
                }
              }
              releaseConnection(pooled);
            },
            loop);
  }

  private void runRequest(PooledConnection pooled, Arrival arrival) {
    RequestStream stream = arrival.stream();
    RequestClass requestClass =
        stream.requestClass() == RequestClass.POINT_READ && pooled.wasLastRequestWrite
            ? RequestClass.READ_AFTER_WRITE
            : stream.requestClass();
    pooled.wasLastRequestWrite = requestClass.isWrite();
    pooled.isBusy = true;
    pooled.busySinceNanos = System.nanoTime();
    runningCount++;
    var _ =
        stream
            .request()
            .execute(pooled.executor)
            .whenComplete((readCount, failure) -> {
              runningCount--;
              if (failure == null) {
                getOutcomes()
                    .recordSuccess(requestClass, stream.site(), arrival.startNanos(), readCount);
              } else {
                getOutcomes()
                    .recordFailure(requestClass, stream.site(), arrival.startNanos(), failure);
                if (SqlErrors.isOverload(failure)) {
                  retries.addRetry(arrival, getOutcomes().getElapsedNanos());
                }
              }
              finishRequest(pooled);
            });
  }

  private void finishRequest(PooledConnection pooled) {
    if (spec.isSingleUse() || pooled.connection.isClosed()) {
      pooled.isBusy = false;
    } else if (pooled.session.isInTransaction()) {
      var _ =
          pooled
              .session
              .rollBack()
              .whenComplete((_, failure) -> {
                if (failure != null) {
                  pooled.connection.close("ROLLBACK failed");
                }
                releaseConnection(pooled);
              });
    } else {
      releaseConnection(pooled);
    }
  }

  private void releaseConnection(PooledConnection pooled) {
    pooled.isBusy = false;
    idleConnections.push(pooled);
    serveWaitingRequests();
  }

  private OutcomeRecorder getOutcomes() {
    return requireNonNull(outcomes);
  }
}
