package io.cellgate.simulation.workload;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.CutOptions.Recency;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord.Outcome;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs one {@link SessionPlan} on a router's event loop, and records what it gets back. */
final class SessionRun {
  private final SessionRecord record;
  private final SessionPlan plan;
  private final Gateway gateway;
  private final @Nullable SqlTable table;
  private final Scheduler scheduler;
  private final Runnable onFinished;
  private @Nullable ShardSession session;
  private int statementIndex;
  private int nextWriteId;
  private boolean interrupted;

  SessionRun(
      SessionRecord record,
      Gateway gateway,
      @Nullable SqlTable table,
      Scheduler scheduler,
      Runnable onFinished) {
    this.table = table;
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
    recordUndetectableTime();
    Cluster cluster = gateway.cluster();
    long token = Math.max(plan.token(), table == null ? 0 : table.getCatalogPosition());
    switch (plan.mode()) {
      case CUT, STRONG_CUT, LATE_LOOKUPS -> handleOpened(cluster.openCut(createCutOptions(token)));
      case LONG_SNAPSHOT ->
          cluster.openLongSnapshot(
              new CutOptions(token, plan.limitNanos()),
              new CheckedCallback<>(record, this::handleOpened, this::finishSession));
      case AUTOCOMMIT, DIRECT_AUTOCOMMIT, COMMIT, ROLLBACK ->
          handleOpened(
              cluster.beginTransaction(
                  new TransactionOptions(token, plan.limitNanos(), plan.isolation())));
    }
  }

  private void recordUndetectableTime() {
    long nanos = gateway.undetectableNanos().getAsLong();
    record.undetectableNanos = Math.max(record.undetectableNanos, nanos);
  }

  private CutOptions createCutOptions(long token) {
    return new CutOptions(
        token,
        plan.limitNanos(),
        plan.mode() == Mode.STRONG_CUT ? Recency.STRONG : Recency.ROUTER_WRITES,
        plan.mode() == Mode.LATE_LOOKUPS || plan.statements().size() == 1);
  }

  private void beginStatement(StatementRun run) {
    if (plan.mode() != Mode.LATE_LOOKUPS) {
      requireNonNull(session).beginStatement(run.getFootprint());
    } else if (statementIndex == 1) {
      requireNonNull(session).beginStatement(Footprint.READ);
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
      startCommit();
      getTransaction()
          .commit(new CheckedCallback<>(record, this::handleCommitted, this::finishSession));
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
    recordUndetectableTime();
    long time = scheduler.getTime();
    StatementRun run =
        table == null
            ? new ListStatementRun(record, statementIndex - 1, nextWriteId, time)
            : new SqlStatementRun(table, gateway, record, statementIndex - 1, nextWriteId, time);
    nextWriteId = run.getNextWriteId();
    beginStatement(run);
    int savepoint = plan.mode().isTransaction() ? getTransaction().createSavepoint() : 0;
    boolean commits =
        (plan.mode() == Mode.AUTOCOMMIT || plan.mode() == Mode.DIRECT_AUTOCOMMIT)
            && statementIndex == plan.statements().size();
    if (commits) {
      startCommit();
    }
    Consumer<Long> onSuccess =
        position -> {
          if (plan.mode() != Mode.LATE_LOOKUPS) {
            requireNonNull(session).endStatement();
          }
          record.position = position;
          if (commits) {
            handleCommitted(position);
          } else if (statement.rolledBack()) {
            rollBackStatement(run, savepoint);
          } else {
            scheduleStatement();
          }
        };
    Consumer<DatabaseException> onFailure =
        error -> {
          if (!commits && session instanceof Transaction transaction && transaction.isActive()) {
            rollBackStatement(run, savepoint);
          } else {
            finishSession(error);
          }
        };
    run.execute(requireNonNull(session), commits, Callback.of(onSuccess, onFailure));
  }

  private void startCommit() {
    record.outcome = Outcome.UNKNOWN;
    record.commitTime = scheduler.getTime();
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
}
