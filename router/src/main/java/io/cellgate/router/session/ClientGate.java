package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.mysql.ProtocolError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends clients to other routers by the signals that drivers and pools understand: a refused login,
 * a failed ping and a closed connection. Thread-safe. See journal/client-failover.md.
 */
public final class ClientGate {
  /** The longest that {@link #waitForClients} blocks. */
  public static final Duration STOP_TIMEOUT = Duration.ofSeconds(45);

  private static final Logger LOGGER = LoggerFactory.getLogger(ClientGate.class);
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Logins continue for this long into a drain, until load balancers have seen it. */
  private static final long NOTICE_NANOS = SECONDS.toNanos(1);

  /**
   * Above HikariCP's shortest maxLifetime of 30 s, which moves even connections in constant use.
   */
  private static final long STATEMENT_GRACE_NANOS = SECONDS.toNanos(40);

  /** A pool validates a connection that has been idle for this long; HikariCP after 500 ms. */
  private static final Duration IDLE_TIME = Duration.ofSeconds(2);

  private final ServerState server;
  private volatile Supplier<String> clusterProblem = () -> "";
  private volatile boolean isDraining;
  private volatile boolean isStopping;
  private volatile long drainStartNanoTime;
  private volatile long stopStartNanoTime;

  /** Whether {@link #getClusterProblem} was nonempty, for the check of each command. */
  private volatile boolean isUnavailable;

  ClientGate(ServerState server) {
    this.server = server;
  }

  /**
   * Closes connections and refuses logins while {@code problem} returns a nonempty string, as the
   * gate does while the router is cut off.
   */
  public void watchCluster(Supplier<String> problem) {
    clusterProblem = problem;
  }

  /** Returns why the router takes no new client, apart from a drain, or an empty string. */
  public String getProblem() {
    return isStopping ? "it is stopping" : getClusterProblem();
  }

  /** Returns whether existing connections are served, even if new ones are refused. */
  public boolean canServeConnections() {
    return getClusterProblem().isEmpty();
  }

  /** Returns whether the router is drained or stopping. */
  public boolean isLeaving() {
    return isDraining || isStopping;
  }

  public synchronized void setDraining(boolean draining) {
    recordDrainStart();
    isDraining = draining;
  }

  /**
   * Drains for good, and blocks until every connection is idle outside a transaction, the cluster
   * is out of reach, or {@link #STOP_TIMEOUT} has passed.
   */
  public void waitForClients() {
    beginStop(System.nanoTime());
    long activeCount;
    while ((activeCount = countActiveSessions()) > 0
        && canServeConnections()
        && System.nanoTime() - stopStartNanoTime < STOP_TIMEOUT.toNanos()) {
      LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
    }
    LOGGER.info("Stopping with {} active connections", activeCount);
  }

  /**
   * Returns the error for a login, or null.
   *
   * @param isAdministrator whether the client has the password of a cached administrator account
   */
  @Nullable DatabaseException findLoginRefusal(boolean isAdministrator) {
    String problem = getClusterProblem();
    if (problem.isEmpty() && !isNoticeOver()) {
      return null;
    }
    if (isAdministrator && !isStopping) {
      return null;
    }
    server.counters.redirectedClients.increment();
    return createRefusal();
  }

  /** Starts a drain that never ends, whose timeouts count from {@code startNanoTime}. */
  synchronized void beginStop(long startNanoTime) {
    recordDrainStart();
    stopStartNanoTime = startNanoTime;
    isStopping = true;
  }

  /** A pool replaces a connection whose ping fails, and the application sees nothing. */
  boolean refusesPing(SessionState state) {
    return redirectClient(state, isNoticeOver() && !holdsLocks(state));
  }

  /**
   * Returns the error that ends the connection of {@code state} in place of a command, or null.
   *
   * @param first the command's first statement
   */
  @Nullable DatabaseException findCommandRefusal(
      SessionState state, Statement first, boolean hasMoreStatements) {
    if (!isUnavailable && !isStopping) {
      return null;
    }
    // A driver reports the error of a statement that restores its state as that of its COMMIT.
    boolean isWork = state.transaction.isOpen() || hasMoreStatements || startsWork(first);
    boolean isOverdue =
        isStopping && System.nanoTime() - stopStartNanoTime >= STATEMENT_GRACE_NANOS;
    return isWork && redirectClient(state, isOverdue) ? createRefusal() : null;
  }

  /** Returns whether the connection must end, and counts it if so. */
  private boolean redirectClient(SessionState state, boolean isMoveDue) {
    boolean isMovable =
        isMoveDue
            && !state.transaction.isOpen()
            && (isStopping || !state.hasAccess(AccessLevel.ADMIN));
    // A login is accepted as soon as the problem ends, up to one check before the flag is cleared.
    if (!isMovable && !(isUnavailable && !canServeConnections() && isEvictable(state))) {
      return false;
    }
    server.counters.redirectedClients.increment();
    return true;
  }

  static boolean startsWork(Statement statement) {
    return switch (statement) {
      case SessionStatement.Begin _, SessionStatement.LockTables _ -> true;
      case SessionStatement.Commit(boolean chain) -> chain;
      case SessionStatement.Rollback(boolean chain) -> chain;
      case SessionStatement _ -> false;
      default -> CatalogChecks.dependsOnCatalog(statement);
    };
  }

  private void recordDrainStart() {
    if (!isLeaving()) {
      drainStartNanoTime = System.nanoTime();
    }
  }

  private boolean isNoticeOver() {
    return isLeaving() && System.nanoTime() - drainStartNanoTime >= NOTICE_NANOS;
  }

  private DatabaseException createRefusal() {
    String problem = getProblem();
    return ProtocolError.SERVER_SHUTDOWN.toException(
        "Router %s takes no clients, because %s; connect to another router"
            .formatted(server.options.routerId(), problem.isEmpty() ? "it is drained" : problem));
  }

  private String getClusterProblem() {
    String problem = clusterProblem.get();
    return problem.isEmpty() && server.loops.getFirst().cluster.isCutOff()
        ? "it reaches no readable replica"
        : problem;
  }

  /** Repeats. Pools move to another router only when a connection fails, and not for a refusal. */
  void checkCluster() {
    String problem = getClusterProblem();
    if (isUnavailable == problem.isEmpty()) {
      LOGGER.info(problem.isEmpty() ? "Taking clients" : "Taking no clients, because " + problem);
      isUnavailable = !problem.isEmpty();
    }
    if (isUnavailable) {
      server.loops.forEach(loop -> loop.loop.execute(() -> evictSessions(loop)));
    }
    server.loops.getFirst().loop.schedule(CHECK_INTERVAL_NANOS, this::checkCluster);
  }

  private void evictSessions(LoopState loop) {
    for (Session session : List.copyOf(loop.sessions.values())) {
      DatabaseException refusal = session.hasRefusableLogin() ? findLoginRefusal(false) : null;
      if (refusal != null) {
        session.getState().connection.closeWithError(refusal);
      } else if (isEvictable(session.getState())) {
        server.counters.redirectedClients.increment();
        session.disconnect();
      }
    }
  }

  /** A connection that has not logged in yet may be an administrator's. */
  private static boolean isEvictable(SessionState state) {
    return !state.getPrincipal().equals(Principal.NONE)
        && !state.connection.isClosed()
        && !state.hasAccess(AccessLevel.ADMIN)
        && !state.transaction.isLongSnapshot();
  }

  private long countActiveSessions() {
    return server
        .visitLoops(loop ->
            loop.sessions.values().stream()
                .filter(session -> isActive(session.getState()))
                .toList())
        .join()
        .size();
  }

  private static boolean holdsLocks(SessionState state) {
    return !state.namedLocks.isEmpty() || !state.tableLocks.isEmpty();
  }

  private static boolean isActive(SessionState state) {
    return state.transaction.isOpen()
        || holdsLocks(state)
        || !state.connection.isIdleFor(IDLE_TIME);
  }
}
