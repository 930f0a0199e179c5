package io.cellgate.workload.verify.locks;

import static io.cellgate.workload.verify.history.GuardedWrite.NONE;
import static java.util.Objects.requireNonNull;

import io.cellgate.workload.client.ConnectionFactory;
import io.cellgate.workload.client.Statements;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.verify.Recording;
import io.cellgate.workload.verify.history.GuardedWrite;
import io.cellgate.workload.verify.history.GuardedWrite.Guard;
import io.cellgate.workload.verify.history.IsolationLevel;
import io.cellgate.workload.verify.history.Operation.Failure;
import io.cellgate.workload.verify.history.Operation.Outcome;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One connection that runs and records guarded writes. Not thread-safe. */
final class GuardClient implements AutoCloseable {
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(15);
  private static final int MAX_ENTRIES_PER_PAYMENT = 8;

  /** Some transactions hold their locks for longer than a failover takes. */
  private static final int MAX_HOLD_MILLIS = 2500;

  private static final int TRANSACTIONS_PER_HOLD = 12;

  private final Target target;
  private final Recording recording;
  private final GuardTables tables;
  private final Subjects subjects;
  private final RandomGenerator random;
  private int routerIndex;
  private @Nullable Connection connection;
  private long subjectId;
  private int observedCount;

  GuardClient(
      Target target,
      Recording recording,
      Subjects subjects,
      int routerIndex,
      RandomGenerator random) {
    this.target = target;
    this.recording = recording;
    this.tables = new GuardTables(recording.table().database());
    this.subjects = subjects;
    this.routerIndex = routerIndex;
    this.random = random;
  }

  /** Returns {@link Outcome#ROLLED_BACK} if the payment was full or closed, or no job was free. */
  Outcome runTransaction(Guard guard) throws InterruptedException {
    IsolationLevel[] levels = IsolationLevel.values();
    IsolationLevel isolation =
        levels[random.nextInt(guard.getMinIsolation().ordinal(), levels.length)];
    long startNanos = recording.getElapsedNanos();
    long entryId = subjects.createEntryId();
    subjectId = NONE;
    observedCount = NONE;
    Outcome outcome = Outcome.FAILED;
    Failure error = null;
    try {
      begin(guard, isolation);
      if (applyGuard(guard)) {
        holdLocks();
        execute(tables.insertEntry(subjectId, entryId));
        holdLocks();
        outcome = Outcome.UNKNOWN;
        execute("COMMIT");
        outcome = Outcome.SUCCEEDED;
      } else {
        subjects.retirePayment(guard, subjectId);
        execute("ROLLBACK");
        outcome = Outcome.ROLLED_BACK;
      }
    } catch (SQLException e) {
      error = Failure.fromException(e);
      outcome = error.isDefinite() ? Outcome.FAILED : outcome;
    }
    recording
        .historyFile()
        .appendGuardEvent(
            new GuardedWrite(
                guard,
                isolation,
                subjectId,
                entryId,
                observedCount,
                startNanos,
                recording.getElapsedNanos(),
                outcome,
                error));
    if (error != null) {
      recoverConnection();
    }
    return outcome;
  }

  @Override
  public void close() {
    ConnectionFactory.closeQuietly(connection);
    connection = null;
  }

  private void begin(Guard guard, IsolationLevel isolation) throws SQLException {
    if (connection == null) {
      connection =
          target.connectionFactory().open(target.routers().get(routerIndex), SOCKET_TIMEOUT);
      execute("SET innodb_lock_wait_timeout = 5");
    }
    if (!guard.isForJobs()) {
      subjectId = getOrCreatePayment(guard);
    }
    execute(isolation.formatStatement());
    execute("BEGIN");
  }

  private long getOrCreatePayment(Guard guard) throws SQLException {
    long paymentId = subjects.getPayment(guard);
    if (paymentId != NONE) {
      return paymentId;
    }
    paymentId = subjects.createSubjectId();
    execute(tables.insertPayment(paymentId));
    return subjects.offerPayment(guard, paymentId);
  }

  /** Takes the guard's locks, and returns whether the transaction may add its entry. */
  private boolean applyGuard(Guard guard) throws SQLException {
    return switch (guard) {
      case PARENT_LOCK -> isOpen("FOR UPDATE") && hasCapacity(drawCountQuery());
      case PARENT_UPDATE -> {
        execute(tables.updateIsClosed(subjectId, "is_closed"));
        yield hasCapacity(drawCountQuery());
      }
      case SHARED_PARENT_LOCK -> isOpen("FOR SHARE");
      case CLOSE_PARENT -> closePayment();
      case RANGE_LOCK -> hasCapacity(tables.countEntries(subjectId, "FOR UPDATE"));
      case SHARED_RANGE_LOCK -> hasCapacity(tables.countEntries(subjectId, "FOR SHARE"));
      case SERIALIZABLE_RANGE -> hasCapacity(tables.countEntries(subjectId, ""));
      case SERIALIZABLE_ROWS -> incrementCounter();
      case ENQUEUE -> enqueueJob();
      case SKIP_LOCKED -> finishNextJob("FOR UPDATE SKIP LOCKED");
      case NOWAIT -> finishNextJob("FOR UPDATE NOWAIT");
    };
  }

  private String drawCountQuery() {
    return tables.countEntries(subjectId, random.nextInt(4) == 0 ? "FOR UPDATE" : "");
  }

  /** A payment that the query misses counts as open, so that the check reports its effect. */
  private boolean isOpen(String lockClause) throws SQLException {
    return !queryLongs(tables.selectIsClosed(subjectId, lockClause)).contains(1L);
  }

  private boolean hasCapacity(String countQuery) throws SQLException {
    observedCount = queryLongs(countQuery).getFirst().intValue();
    return observedCount < MAX_ENTRIES_PER_PAYMENT;
  }

  private boolean closePayment() throws SQLException {
    if (!isOpen("FOR UPDATE")) {
      return false;
    }
    observedCount = queryLongs(drawCountQuery()).getFirst().intValue();
    execute(tables.updateIsClosed(subjectId, "1"));
    return true;
  }

  private boolean incrementCounter() throws SQLException {
    if (!hasCapacity(tables.sumCounters(subjectId))) {
      return false;
    }
    execute(tables.incrementCounter(subjectId, random.nextInt(GuardTables.COUNTERS_PER_SUBJECT)));
    return true;
  }

  private boolean enqueueJob() throws SQLException {
    subjectId = subjects.createSubjectId();
    execute(tables.insertJob(subjectId));
    return true;
  }

  private boolean finishNextJob(String lockClause) throws SQLException {
    List<Long> jobIds = queryLongs(tables.selectNextJob(lockClause));
    if (jobIds.isEmpty()) {
      return false;
    }
    subjectId = jobIds.getFirst();
    execute(tables.finishJob(subjectId, random.nextBoolean()));
    return true;
  }

  private void holdLocks() throws InterruptedException {
    if (recording.getRemainingNanos() > 0 && random.nextInt(2 * TRANSACTIONS_PER_HOLD) == 0) {
      Thread.sleep(random.nextInt(MAX_HOLD_MILLIS));
    }
  }

  private void recoverConnection() {
    if (connection != null) {
      try {
        execute("ROLLBACK");
        return;
      } catch (SQLException _) {
        close();
      }
    }
    routerIndex = (routerIndex + 1) % target.routers().size();
  }

  private List<Long> queryLongs(String sql) throws SQLException {
    return Statements.queryRows(requireNonNull(connection), sql, row -> row.getLong(1));
  }

  private void execute(String sql) throws SQLException {
    Statements.execute(requireNonNull(connection), sql);
  }
}
