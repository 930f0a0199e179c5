package io.cellgate.router.session;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.mysql.ResponseWriter;
import io.cellgate.mysql.ResultColumns;
import io.cellgate.router.session.StatementTemplate.CompiledPlan;
import io.cellgate.router.variables.SessionSettings;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.ShowStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.StatementIds;
import io.cellgate.sql.execution.Execution;
import io.cellgate.sql.execution.ExecutionContext;
import io.cellgate.sql.execution.RowSink;
import io.cellgate.sql.execution.StatementResult;
import io.cellgate.sql.expression.MalformedText;
import io.cellgate.sql.metadata.MetadataQueries;
import io.cellgate.sql.plan.Plan;
import io.cellgate.sql.plan.SkippedShards;
import io.cellgate.sql.type.TypeFamily;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the planned statements of one connection and streams their rows to it. One instance serves
 * them all, as their sink and callback, so that a point read allocates nothing here.
 */
final class QueryRunner implements RowSink, Callback<StatementResult> {
  private static final int MAX_ATTEMPTS = 8;

  /** How long an interrupted autocommit statement may take to stop before its session is closed. */
  private static final long STATEMENT_GRACE_NANOS = MILLISECONDS.toNanos(200);

  /** The same in a transaction, which that would roll back: several round trips between sites. */
  private static final long TRANSACTION_GRACE_NANOS = MILLISECONDS.toNanos(2000);

  private static final Object[] NO_PARAMETERS = {};

  private final SessionState state;
  private final TransactionState transaction;
  private final CatalogChecks catalogChecks;
  private final Responder responder;
  private final ResponseWriter responses;

  /** Null between statements. */
  private @Nullable StatementTemplate template;

  private @Nullable Object[] parameters = NO_PARAMETERS;
  private int attemptCount;
  private long catalogGeneration;

  /** Whether the catalog was read for this statement, so that it needs no check by a shard. */
  private boolean isCatalogChecked;

  /** Identifies the catalog read for which the statement waits, else null. */
  private @Nullable Object awaitedCatalogRead;

  private @Nullable Plan plan;
  private ResultColumns columns = ResultColumns.NONE;
  private @Nullable Execution execution;
  private boolean usesShards;

  /** Whether the batch of {@link #findPreparation} is running. */
  private boolean isPreparing;

  private DictionaryAccess dictionaryAccess = DictionaryAccess.NONE;
  private boolean hasSentRows;
  private boolean isPaused;
  private @Nullable DatabaseException interruption;
  private boolean isSessionClosed;

  /** What replaces the remaining rows if a memory budget refuses them, else null. */
  private @Nullable Select lastRowQuery;

  private boolean isRunningLastRowQuery;

  /** Takes the outcome of a write that is only a step of the client's statement, else null. */
  private @Nullable Callback<StatementResult> writeCallback;

  /** Throws if a plan of that write must not run. */
  private @Nullable Consumer<Plan> writeCheck;

  private Cancellable timer = Cancellable.NONE;

  /** The part of its timeout that the statement has used before it runs. */
  private long waitedNanos;

  /** Null once a row has passed it, and for a statement that needs none. */
  private @Nullable DeferredCheck deferredCheck;

  QueryRunner(SessionState state, Responder responder) {
    this.state = state;
    this.transaction = state.transaction;
    this.catalogChecks = transaction.catalogChecks;
    this.responder = responder;
    this.responses = state.connection.getResponses();
  }

  void setWaitedNanos(long nanos) {
    waitedNanos = nanos;
  }

  void setDeferredCheck(@Nullable DeferredCheck check) {
    deferredCheck = check;
  }

  void run(StatementTemplate statement, @Nullable Object[] values) {
    beginStatement(statement, values);
    if (statement.needsCurrentCatalog()) {
      catalogChecks.readNewestCatalog(continueWithCatalog(_ -> startAttempt()));
    } else {
      startAttempt();
    }
  }

  /**
   * Like {@link #run} for the {@link ShortPath}, which has found {@code bound} in {@code catalog}.
   */
  void runAuthorized(
      StatementTemplate statement,
      @Nullable Object[] values,
      StatementTemplate.BoundPlan bound,
      Catalog catalog,
      @Nullable DeferredCheck check) {
    waitedNanos = 0;
    deferredCheck = check;
    beginStatement(statement, values);
    attemptCount = 1;
    usesShards = false;
    catalogGeneration = catalog.getGeneration();
    plan = bound.compiled().plan();
    Execution created;
    try {
      if (transaction.isOpen()) {
        catalogChecks.checkUsedTables(plan);
      }
      created = createExecution(bound, catalog);
    } catch (DatabaseException e) {
      onFailure(e);
      return;
    }
    resumeExecution(created);
  }

  /** Runs a write, and passes its outcome to {@code callback} instead of the client. */
  void runWrite(
      StatementTemplate statement,
      @Nullable Object[] values,
      Consumer<Plan> checkPlan,
      Callback<StatementResult> callback) {
    writeCallback = callback;
    writeCheck = checkPlan;
    run(statement, values);
  }

  /** Runs a metadata query as a SELECT from constant rows that have each table's next id. */
  void runWithCounters(StatementTemplate statement, @Nullable Object[] values) {
    beginStatement(statement, values);
    Consumer<Catalog> runRewritten =
        catalog -> {
          template =
              StatementTemplate.of(
                  MetadataQueries.rewrite(
                      statement.getStatement(),
                      state.temporaryTables.extendCatalog(catalog),
                      statement.getDatabase(),
                      state.getUser(),
                      state.getSettings().planOptions.timeZone()),
                  statement.getDatabase());
          startAttempt();
        };
    AutoIncrementStatements counters = new AutoIncrementStatements(state, responder);
    catalogChecks.readNewestCatalog(
        continueWithCatalog(catalog ->
            counters.readCounters(
                statement,
                statement.getVisibleCatalog(catalog, state),
                continueWithCatalog(runRewritten))));
  }

  private void beginStatement(StatementTemplate statement, @Nullable Object[] values) {
    template = statement;
    parameters = values;
    dictionaryAccess = DictionaryAccess.classifyStatement(statement, values, state);
    attemptCount = 0;
    isCatalogChecked = false;
    hasSentRows = false;
    interruption = null;
    isSessionClosed = false;
    long timeoutNanos = getTimeoutNanos(statement.getStatement());
    if (timeoutNanos > 0) {
      timer =
          state.loop.loop.schedule(
              Math.max(0, timeoutNanos - waitedNanos),
              () -> interrupt(createTimeoutError(timeoutNanos)));
    }
  }

  /** Runs a query whose rows the router already has. */
  void run(Select select, @Nullable Object[] values) {
    run(StatementTemplate.of(select), values);
  }

  /**
   * Like {@link #run(Select, Object[])}, but if a memory budget refuses a row, the result ends with
   * the one short row of {@code lastRow}, outside all budgets.
   */
  void runWithoutRefusal(Select select, Select lastRow) {
    lastRowQuery = lastRow;
    responses.declineCursor();
    run(select, NO_PARAMETERS);
  }

  /** Stops the running statement, if any, with {@code error}. */
  void interrupt(DatabaseException error) {
    if (template == null || interruption != null) {
      return;
    }
    // A catalog read has its own session and can be abandoned, except in a long snapshot.
    if (awaitedCatalogRead != null && !transaction.hasFixedCatalog()) {
      sendError(error);
      return;
    }
    interruption = error;
    timer.cancel();
    long graceNanos = transaction.isOpen() ? TRANSACTION_GRACE_NANOS : STATEMENT_GRACE_NANOS;
    timer = state.loop.loop.schedule(graceNanos, this::closeSession);
    if (execution != null) {
      execution.cancel(error);
    }
    // A paused execution has ended by now, and the next statement may have started.
    if (interruption != null && isSessionRunning()) {
      transaction.cancelStatement();
    }
  }

  /** Returns whether the running statement is a query, or a write that awaits a COMMIT. */
  boolean isRunningWithoutCommit() {
    return template != null
        && (transaction.isOpen()
            || !state.getSettings().isAutocommit
            || template.getStatement() instanceof Select);
  }

  void resumeOutput() {
    if (isPaused && execution != null) {
      isPaused = false;
      execution.resume();
    }
  }

  @Override
  public void writeRow(byte[] buffer, int offset, int length) {
    if ((!isCatalogChecked && hasSkippedShards()) || hasFailedDeferredCheck()) {
      return; // onSuccess runs the statement again.
    }
    deferredCheck = null;
    beginResultSet();
    if (isRunningLastRowQuery) {
      responses.writeUnbudgetedRow(columns, buffer, offset, length);
    } else {
      responses.writeRow(columns, buffer, offset, length);
    }
  }

  @Override
  public boolean isFull() {
    isPaused = !state.connection.isWritable();
    return isPaused;
  }

  @Override
  public void onSuccess(StatementResult result) {
    if (hasSkippedShards()) {
      transaction.closeUnusedSession();
      if (!isCatalogChecked) {
        execution = null;
        catalogChecks.readCatalog(
            requireNonNull(template).getStatement(), continueWithCatalog(_ -> startAttempt()));
        return;
      }
    }
    if (usesShards) {
      catalogChecks.recordUsedTables(requireNonNull(plan));
      if (SkippedShards.maySkipShards(plan, result.matchedRows(), result.affectedRows())) {
        transaction.markSkippedShards();
      }
      transaction.finishStatement();
    }
    if (hasFailedDeferredCheck()) {
      restartStatement();
      return;
    }
    Statement statement = requireNonNull(template).getStatement();
    boolean setsFoundRows = !state.diagnostics.isKeepingConditions() && !responder.keepsFoundRows();
    Callback<StatementResult> callback = writeCallback;
    clearStatement();
    if (callback != null) {
      callback.onSuccess(result);
      return;
    }
    if (columns.getCount() > 0) {
      if (setsFoundRows) {
        state.diagnostics.setFoundRows(result.matchedRows());
      }
      beginResultSet();
      responder.endResultSet();
      return;
    }
    sendWriteResult(statement, result);
  }

  void sendWriteResult(Statement statement, StatementResult result) {
    if (result.idGenerated()) {
      state.setLastInsertId(result.lastInsertId());
    }
    long rowCount =
        state.connection.reportsFoundRows() ? result.matchedRows() : result.affectedRows();
    if (statement instanceof Statement.Update) {
      state.diagnostics.setFoundRows(result.matchedRows());
    }
    long warningCount = state.getWarnings().getCount();
    responder.sendOk(
        rowCount,
        FileUpload.findFile(statement) == null ? result.lastInsertId() : 0,
        result.formatInfo(statement, state.connection.reportsFoundRows(), warningCount));
  }

  @Override
  public void onFailure(DatabaseException failure) {
    boolean isFromRouter = execution == null || !execution.hasSentRequests();
    execution = null;
    // A query of constant rows fails for memory, or by an interruption, which startAttempt reports.
    if (lastRowQuery != null && !isRunningLastRowQuery) {
      isRunningLastRowQuery = true;
      template = StatementTemplate.of(lastRowQuery);
      startAttempt();
      return;
    }
    DatabaseException error = translateFailure(failure);
    boolean isRestartable =
        usesShards && transaction.failStatement(error, hasSentRows, isSessionClosed);
    if (usesShards && !isRestartable && CatalogChecks.isStatementError(error)) {
      // An error such as a duplicate key is a result of these table versions.
      catalogChecks.recordUsedTables(requireNonNull(plan));
    }
    if (hasSentRows || attemptCount >= MAX_ATTEMPTS || transaction.isLost()) {
      sendError(error);
    } else if ((isRestartable && error.hasCode(ClusterError.CONFLICT))
        || StatementIds.isRefusal(error)) {
      retryStatement();
    } else if (error.hasCode(ClusterError.SCHEMA_CHANGED) && isRestartable) {
      // A new session can reach the catalog's position even if the catalog is unchanged.
      catalogChecks.readNewestCatalog(continueWithCatalog(_ -> retryStatement()));
    } else if (error.hasCode(ClusterError.SCHEMA_CHANGED)
        || (isFromRouter && mayResultFromOldCatalog(error))) {
      catalogChecks.readCatalogAfterError(
          requireNonNull(template).getStatement(),
          error,
          catalogGeneration,
          continueWithCatalog(catalog -> {
            if (catalog.getGeneration() == catalogGeneration) {
              sendError(error);
            } else {
              retryStatement();
            }
          }));
    } else {
      sendError(error);
    }
  }

  private DatabaseException translateFailure(DatabaseException failure) {
    // A plain read waits only for rows in doubt. In a transaction, 9001 would be a rollback.
    if (failure.hasCode(ClusterError.LOCK_WAIT_TIMEOUT)
        && !transaction.isOpen()
        && plan != null
        && plan.getAccess() == Plan.Access.READ) {
      return ClusterError.NOT_FRESH.toException(
          "Refused: a primary holds a row of the read in an undecided transaction");
    }
    return interruption != null && failure.hasCode(ClusterError.INTERRUPTED)
        ? interruption
        : ScopedAccess.redactError(failure, state);
  }

  private void startAttempt() {
    if (interruption != null) {
      sendError(interruption);
      return;
    }
    attemptCount++;
    usesShards = false;
    state.getWarnings().clear();
    state.getWarnings().runCollecting(this::startExecution);
  }

  private void startExecution() {
    Execution created;
    Consumer<Callback<Boolean>> preparation;
    try {
      created = createExecution();
      preparation = findPreparation();
    } catch (DatabaseException e) {
      onFailure(e);
      return;
    }
    if (preparation == null) {
      resumeExecution(created);
    } else {
      prepareSession(preparation, created);
    }
  }

  private void resumeExecution(Execution created) {
    execution = created;
    created.resume();
  }

  /** Returns a batch that the transaction's session must run before the statement, or null. */
  private @Nullable Consumer<Callback<Boolean>> findPreparation() {
    if (usesShards) {
      return requireNonNull(plan).getAccess() == Plan.Access.WRITE ? transaction.findFence() : null;
    }
    return transaction.beginDictionaryRead(dictionaryAccess);
  }

  private void prepareSession(Consumer<Callback<Boolean>> preparation, Execution created) {
    isPreparing = true;
    Consumer<DatabaseException> fail =
        error -> {
          isPreparing = false;
          usesShards = true;
          responder.runGuarded(() -> created.cancel(error));
        };
    Consumer<Boolean> resume =
        _ -> {
          if (interruption != null) {
            fail.accept(interruption);
            return;
          }
          isPreparing = false;
          if (!usesShards) {
            transaction.finishStatement();
          }
          responder.runGuarded(
              () -> state.getWarnings().runCollecting(() -> resumeExecution(created)));
        };
    preparation.accept(Callback.of(resume, fail));
  }

  private Execution createExecution() {
    // A snapshot's catalog has the grants of its time, and the present ones are enforced.
    Catalog catalog =
        requireNonNull(template).getStatement() instanceof ShowStatement show
                && show.subject() == ShowStatement.Subject.GRANTS
            ? state.getCatalog()
            : transaction.getCatalog();
    catalogGeneration = catalog.getGeneration();
    StatementTemplate.BoundPlan bound =
        requireNonNull(template).bindPlan(catalog, parameters, state);
    CompiledPlan compiled = bound.compiled();
    plan = compiled.plan();
    AccessControl.checkPlan(template, compiled, catalog, state);
    if (writeCheck != null) {
      writeCheck.accept(plan);
    }
    catalogChecks.checkUsedTables(plan);
    state.tableLocks.checkPlan(plan, catalog);
    if (state.isStatementConverted && hasBinaryColumn(plan)) {
      // MySQL would store or compare the latin1 bytes.
      throw SessionState.createCharacterSetError("for a table with a binary column");
    }
    if (state.exceedsUtf8mb3 && !hasBinaryColumn(plan)) {
      throw MalformedText.createError();
    }
    return createExecution(bound, catalog);
  }

  private Execution createExecution(StatementTemplate.BoundPlan bound, Catalog catalog) {
    CompiledPlan compiled = bound.compiled();
    if (state.isPrepared()) {
      state.tableListener.accept(compiled.tables());
    }
    columns = compiled.columns();
    Plan.Access access = compiled.plan().getAccess();
    if (access == Plan.Access.WRITE) {
      catalog.requireWritable();
    } else if (keepsLocks(access)) {
      catalog.requireLockable();
    }
    ShardSession session =
        access == Plan.Access.ROUTER ? null : transaction.beginStatement(compiled.plan(), catalog);
    usesShards = session != null;
    boolean commits = usesShards && transaction.isCommittedByStatement();
    ExecutionContext context = new ExecutionContext(state, session, commits, bound.values());
    return Execution.create(compiled.plan(), context, this, this);
  }

  /** Returns whether a read with {@code access} takes locks that outlast its statement. */
  private boolean keepsLocks(Plan.Access access) {
    return (transaction.isOpen() || !state.getSettings().isAutocommit)
        && (access == Plan.Access.LOCK
            || (access == Plan.Access.READ
                && state.isSerializable()
                && transaction.readsPrimaries()));
  }

  private static boolean hasBinaryColumn(Plan plan) {
    return plan.tables().stream()
        .flatMap(table -> table.definition().columns().stream())
        .anyMatch(column -> column.type().getFamily() == TypeFamily.BYTES);
  }

  private void retryStatement() {
    state.server.counters.statementRetries.increment();
    responder.runGuarded(this::startAttempt);
  }

  /** Returns whether the statement is on stored tables, but has needed no shard so far. */
  private boolean hasSkippedShards() {
    return usesShards && !requireNonNull(execution).hasSentRequests();
  }

  private boolean mayResultFromOldCatalog(DatabaseException error) {
    return interruption == null
        && CatalogChecks.isStatementError(error)
        && CatalogChecks.dependsOnCatalog(requireNonNull(template).getStatement());
  }

  /** Returns the callback for a catalog read. It does nothing once the statement has ended. */
  private Callback<Catalog> continueWithCatalog(Consumer<Catalog> next) {
    Object read = new Object();
    awaitedCatalogRead = read;
    return Callback.of(
        catalog -> {
          if (read.equals(awaitedCatalogRead)) {
            awaitedCatalogRead = null;
            isCatalogChecked = true;
            responder.runGuarded(() -> runStep(() -> next.accept(catalog)));
          }
        },
        error -> {
          if (read.equals(awaitedCatalogRead)) {
            sendError(error);
          }
        });
  }

  private void runStep(Runnable step) {
    try {
      step.run();
    } catch (DatabaseException e) {
      sendError(e);
    }
  }

  /** Waits for the first row, so that the statement can be retried until then. */
  private void beginResultSet() {
    if (!hasSentRows) {
      hasSentRows = true;
      responder.beginResultSet(columns, needsStoredResult());
    }
  }

  /**
   * After an error that follows a result's first packet, Connector/J with useLocalTransactionState
   * skips COMMIT and ROLLBACK, which loses or repeats writes. It does not send that option.
   */
  private boolean needsStoredResult() {
    return transaction.hasUncommittedWrites()
        && state.connection.isConnectorJ()
        && lastRowQuery == null;
  }

  private boolean hasFailedDeferredCheck() {
    return deferredCheck != null && deferredCheck.hasFailed(state.loop.cluster);
  }

  private void restartStatement() {
    Runnable restart = requireNonNull(deferredCheck).restart();
    DatabaseException error = interruption;
    clearStatement();
    if (error == null) {
      responder.runGuarded(restart);
    } else {
      responder.sendError(error);
    }
  }

  private void sendError(DatabaseException error) {
    // The text of a statement's own error can show rows and definitions.
    if (CatalogChecks.isStatementError(error) && hasFailedDeferredCheck()) {
      restartStatement();
    } else {
      Callback<StatementResult> callback = writeCallback;
      clearStatement();
      if (callback == null) {
        responder.sendError(error);
      } else {
        callback.onFailure(error);
      }
    }
  }

  private void clearStatement() {
    template = null;
    deferredCheck = null;
    lastRowQuery = null;
    writeCallback = null;
    writeCheck = null;
    isRunningLastRowQuery = false;
    awaitedCatalogRead = null;
    plan = null;
    parameters = NO_PARAMETERS;
    execution = null;
    isPaused = false;
    timer.cancel();
    timer = Cancellable.NONE;
  }

  private boolean isSessionRunning() {
    return isPreparing || (execution != null && usesShards);
  }

  private void closeSession() {
    if (isSessionRunning()) {
      isSessionClosed = true;
      transaction.interruptStatement();
    }
  }

  /** Returns 0 if {@code statement} has no timeout. */
  long getTimeoutNanos(Statement statement) {
    SessionSettings settings = state.getSettings();
    if (statement instanceof Select select) {
      if (select.maxExecutionMillis() > 0) {
        return MILLISECONDS.toNanos(select.maxExecutionMillis());
      }
      if (settings.selectTimeoutNanos > 0) {
        return settings.selectTimeoutNanos;
      }
    }
    return settings.statementTimeoutNanos;
  }

  static DatabaseException createTimeoutError(long timeoutNanos) {
    return SqlError.STATEMENT_TIMEOUT.toException(
        "Query execution was interrupted: it exceeded its limit of %d ms"
            .formatted(Duration.ofNanos(timeoutNanos).toMillis()));
  }
}
