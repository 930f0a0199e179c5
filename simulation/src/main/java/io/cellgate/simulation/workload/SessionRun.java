package io.cellgate.simulation.workload;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.CutOptions.Recency;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.router.routing.RecentWrites.StartState;
import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord.Outcome;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one {@link SessionPlan} on a router's event loop, and records what it gets back. */
final class SessionRun {
  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(2);

  private final SessionRecord record;
  private final SessionPlan plan;
  private final Gateway gateway;
  private final Scheduler scheduler;
  private final Runnable onFinished;
  private @Nullable ShardSession session;
  private int statementIndex;
  private int nextWriteId;
  private boolean interrupted;
  private boolean isCutDelayed;

  SessionRun(SessionRecord record, Gateway gateway, Scheduler scheduler, Runnable onFinished) {
    this.record = record;
    this.plan = record.getPlan();
    this.gateway = gateway;
    this.scheduler = scheduler;
    this.onFinished = onFinished;
    this.nextWriteId = record.getId() * SessionRecord.WRITE_IDS_PER_SESSION;
  }

  /** Returns whether the session is unfinished although its router is alive. */
  boolean isPending() {
    return !record.isFinished() && gateway.process().isAlive();
  }

  SessionRecord getRecord() {
    return record;
  }

  void start() {
    Cluster cluster = gateway.cluster();
    switch (plan.mode()) {
      case CUT, STRONG_CUT, LATE_LOOKUPS -> handleOpened(cluster.openCut(createCutOptions()));
      case LONG_SNAPSHOT ->
          cluster.openLongSnapshot(
              new CutOptions(plan.token(), plan.limitNanos()),
              createCallback(this::handleOpened, this::finishSession));
      case AUTOCOMMIT, DIRECT_AUTOCOMMIT, COMMIT, ROLLBACK ->
          handleOpened(
              cluster.beginTransaction(new TransactionOptions(plan.token(), plan.limitNanos())));
    }
  }

  private CutOptions createCutOptions() {
    return new CutOptions(
        plan.token(),
        plan.limitNanos(),
        plan.mode() == Mode.STRONG_CUT ? Recency.STRONG : Recency.ROUTER_WRITES,
        plan.mode() == Mode.LATE_LOOKUPS || plan.statements().size() == 1);
  }

  private void beginReplicaStatement(Statement statement) {
    if (statementIndex == 1) {
      recordExemptions();
    }
    if (plan.mode() != Mode.LATE_LOOKUPS) {
      requireNonNull(session).beginStatement(statement.getReadFootprint());
    } else if (statementIndex == 1) {
      requireNonNull(session).beginStatement(Footprint.READ);
    }
  }

  /** Samples the router's view of failovers for as long as it may still be choosing the cut. */
  private void recordExemptions() {
    if (record.isFinished() || record.position != 0) {
      return;
    }
    ClusterMonitor monitor = gateway.cluster().getMonitor();
    StartState startState = monitor.getRecentWrites().getStartState();
    record.failoverLimit = Math.min(record.failoverLimit, monitor.getFailoverLimit());
    if (startState == StartState.PARTIAL) {
      record.partialStartTime = gateway.startTime();
    }
    isCutDelayed |= startState == StartState.PENDING || monitor.isRaisingWhenClosed();
    if (isCutDelayed) {
      gateway.process().schedule(SAMPLE_INTERVAL_NANOS, this::recordExemptions);
    }
  }

  /** Closes the session at an arbitrary moment, as a client that disconnects does. */
  void interrupt() {
    if (session != null && !record.isFinished()) {
      interrupted = true;
      session.close();
    }
  }

  private void handleOpened(ShardSession opened) {
    session = opened;
    scheduleStatement();
  }

  private void scheduleStatement() {
    if (statementIndex < plan.statements().size()) {
      record.idleInTransaction = statementIndex > 0 && session instanceof Transaction;
      Statement statement = plan.statements().get(statementIndex++);
      gateway.process().schedule(statement.delayNanos(), () -> startStatement(statement));
    } else if (plan.mode() == Mode.COMMIT && !interrupted) {
      record.outcome = Outcome.UNKNOWN;
      getTransaction().commit(createCallback(this::handleCommitted, this::finishSession));
    } else {
      finishSession(interrupted ? createInterruption() : null);
    }
  }

  private void startStatement(Statement statement) {
    record.idleInTransaction = false;
    if (interrupted) {
      finishSession(createInterruption());
      return;
    }
    StatementRun run = new StatementRun(record, statement, nextWriteId, scheduler.getTime());
    nextWriteId = run.getNextWriteId();
    if (!plan.mode().isTransaction()) {
      run.splitKeyList();
      beginReplicaStatement(statement);
    } else {
      getTransaction().beginStatement(statement.getTransactionFootprint());
    }
    int savepoint = plan.mode().isTransaction() ? getTransaction().createSavepoint() : 0;
    if (plan.mode() == Mode.DIRECT_AUTOCOMMIT && statementIndex == plan.statements().size()) {
      record.outcome = Outcome.UNKNOWN;
      getTransaction()
          .tryCommitDirectly(
              run.createRequestPerOperation(),
              createCallback(
                  committed -> {
                    if (committed) {
                      handleCommitted(getTransaction().getPosition());
                    } else {
                      sendBatch(statement, run, savepoint);
                    }
                  },
                  this::finishSession));
    } else {
      sendBatch(statement, run, savepoint);
    }
  }

  private void sendBatch(Statement statement, StatementRun run, int savepoint) {
    boolean commits =
        (plan.mode() == Mode.AUTOCOMMIT || plan.mode() == Mode.DIRECT_AUTOCOMMIT)
            && statementIndex == plan.statements().size();
    Callback<List<Page>> callback =
        createCallback(
            pages -> {
              if (isCutDelayed) {
                recordExemptions();
              }
              run.addPages(pages);
              if (!run.getRequests().isEmpty()) {
                record.outcome = Outcome.NOT_COMMITTED;
                sendBatch(statement, run, savepoint);
                return;
              }
              run.recordObservations();
              record.position = requireNonNull(session).getPosition();
              if (commits) {
                handleCommitted(record.position);
              } else if (statement.rolledBack()) {
                rollBackStatement(run, savepoint);
              } else {
                scheduleStatement();
              }
            },
            error -> {
              if (!commits
                  && session instanceof Transaction transaction
                  && transaction.isActive()) {
                rollBackStatement(run, savepoint);
              } else {
                finishSession(error);
              }
            });
    if (commits) {
      record.outcome = Outcome.UNKNOWN;
      getTransaction().executeAndCommit(run.getRequests(), callback);
    } else {
      requireNonNull(session).execute(run.getRequests(), callback);
    }
  }

  private void rollBackStatement(StatementRun run, int savepoint) {
    run.discardWrites();
    getTransaction().rollbackTo(savepoint);
    scheduleStatement();
  }

  private void handleCommitted(long position) {
    record.outcome = Outcome.COMMITTED;
    record.position = position;
    finishSession(null);
  }

  private void finishSession(@Nullable DatabaseException error) {
    record.endTime = scheduler.getTime();
    record.error = error;
    if (error != null) {
      boolean unknown = error.hasCode(ClusterError.OUTCOME_UNKNOWN);
      record.outcome = unknown ? Outcome.UNKNOWN : Outcome.NOT_COMMITTED;
    }
    if (session != null) {
      session.close();
    }
    onFinished.run();
  }

  private Transaction getTransaction() {
    return (Transaction) requireNonNull(session);
  }

  private static DatabaseException createInterruption() {
    return ClusterError.INTERRUPTED.toException("the client disconnected between statements");
  }

  /** Returns a callback that fails the run if it is called twice or with an internal error. */
  private <T> Callback<T> createCallback(
      Consumer<T> onSuccess, Consumer<DatabaseException> onFailure) {
    return new Callback<>() {
      private boolean called;

      @Override
      public void onSuccess(T result) {
        markCalled();
        onSuccess.accept(result);
      }

      @Override
      public void onFailure(DatabaseException error) {
        markCalled();
        if (error.hasCode(ClusterError.INTERNAL)) {
          throw new InvariantViolation("NoUncaughtException", record + ": " + error.getMessage());
        }
        onFailure.accept(error);
      }

      private void markCalled() {
        if (called) {
          throw new InvariantViolation("CallbackRunsOnce", record + " got a second answer");
        }
        called = true;
      }
    };
  }
}
