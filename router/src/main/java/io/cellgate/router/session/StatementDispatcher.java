package io.cellgate.router.session;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.NamedCut;
import io.cellgate.router.variables.AccountDefaults;
import io.cellgate.router.variables.VariableAssignment;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.ShowStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.catalog.Account;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.DdlExecutor;
import io.cellgate.sql.catalog.DdlResult;
import io.cellgate.sql.expression.MalformedText;
import io.cellgate.sql.metadata.MetadataQueries;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.ValueBudget;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs each kind of statement for one connection. */
final class StatementDispatcher {
  private static final Statement SHOW_USER_DATABASES =
      Parser.parse("SHOW DATABASES WHERE `Database` <> 'mysql'").statement();

  private final SessionState state;
  private final TransactionState transaction;
  private final Responder responder;
  private final QueryRunner queries;
  private Cancellable runningDdl = Cancellable.NONE;

  /** The last long snapshot's cut, which outlives the history from which replicas compute it. */
  private @Nullable Cut longSnapshotCut;

  private record Cut(long position, List<Long> logIndexes) {}

  StatementDispatcher(SessionState state, Responder responder) {
    this.state = state;
    this.transaction = state.transaction;
    this.responder = responder;
    this.queries = new QueryRunner(state, responder);
  }

  /** {@code hintToken} is the token in the statement's POSITION_TOKEN hint. */
  void execute(
      StatementTemplate template, @Nullable Object[] parameters, @Nullable String hintToken) {
    if (!state.namedLocks.checkLeases()) {
      return;
    }
    if (hintToken != null) {
      state.requestPosition(state.decodeToken(hintToken));
    }
    if (AccessControl.needsLeaseRenewal(template.getStatement(), state)) {
      responder.continueAfterLeaseRenewal(() -> execute(template, parameters, null));
    } else if (state.tableLocks.isRenewalDue()
        && !(template.getStatement() instanceof SessionStatement)) {
      state.tableLocks.renew(responder.continueWith(_ -> execute(template, parameters, null)));
    } else if (AccessControl.needsAccountsAtToken(template.getStatement(), state)) {
      transaction.catalogChecks.readAccountsAtToken(
          responder.continueWith(_ -> authorizeAndExecute(template, parameters)));
    } else {
      authorizeAndExecute(template, parameters);
    }
  }

  private void authorizeAndExecute(StatementTemplate template, @Nullable Object[] parameters) {
    Statement statement = template.getStatement();
    state.setStatementDatabase(template.getDatabase());
    if (!(statement instanceof DdlStatement)) {
      AccessControl.checkStatement(statement, state);
    }
    AccessControl.checkAccessMode(statement, state);
    if (state.exceedsUtf8mb3
        && (statement instanceof DdlStatement || statement instanceof SessionStatement)) {
      throw MalformedText.createError();
    }
    if (transaction.readCut.needsBinding(statement)) {
      transaction.readCut.bind(
          responder.continueWith(_ -> authorizeAndExecute(template, parameters)));
      return;
    }
    if (transaction.needsLongSnapshot()
        && statement instanceof Select select
        && select.hasTables()
        && select.getLockClauses().isEmpty()
        && !state.connection.isClosed()) {
      beginLongSnapshot(() -> authorizeAndExecute(template, parameters));
      return;
    }
    LockCalls lockCalls = LockCalls.find(statement, parameters, state, responder);
    state.lockCalls = lockCalls;
    if (lockCalls == null) {
      runStatement(template, parameters);
    } else {
      lockCalls.runCalls(() -> runStatement(template, parameters));
    }
  }

  private void runStatement(StatementTemplate template, @Nullable Object[] parameters) {
    Statement statement = template.getStatement();
    ValueBudget.runLimited(() -> {
      switch (statement) {
        case SessionStatement session ->
            state.getWarnings().runCollecting(() -> executeSessionStatement(session, parameters));
        case DdlStatement.SetUserDefault set -> {
          DdlStatement ddl =
              AccountDefaults.normalizeStatement(set, state.getSettings().getVariables());
          commitAndRun(() -> authorizeDdl(ddl, template.getDatabase()));
        }
        case DdlStatement ddl -> commitAndRun(() -> authorizeDdl(ddl, template.getDatabase()));
        case Statement query when MetadataQueries.showsNextIds(query, template.getDatabase()) ->
            new AutoIncrementStatements(state, responder)
                .rewriteMetadataQuery(
                    query,
                    template.getDatabase(),
                    select ->
                        queries.run(
                            StatementTemplate.of(select, template.getDatabase()), parameters));
        case ShowStatement show when omitsSystemDatabase(show) ->
            queries.run(StatementTemplate.of(SHOW_USER_DATABASES), parameters);
        default -> queries.run(template, parameters);
      }
    });
  }

  /** Implements KILL QUERY. */
  void interruptStatement() {
    runningDdl.cancel();
    interruptQuery();
  }

  /** Leaves DDL running, as MySQL does when its client disconnects. */
  void interruptQuery() {
    state.namedLocks.interruptAcquisition();
    queries.interrupt(ClusterError.INTERRUPTED.toException("Query execution was interrupted"));
  }

  boolean isRunningWithoutCommit() {
    return queries.isRunningWithoutCommit();
  }

  void resumeOutput() {
    queries.resumeOutput();
  }

  void useDatabase(String name) {
    Consumer<Catalog> select =
        catalog -> {
          if (!catalog.hasDatabase(name)) {
            throw SqlError.UNKNOWN_DATABASE.toException("Unknown database '" + name + "'");
          }
          state.setDatabase(name);
          if (state.connection.isDumpProgram() && !transaction.isOpen()) {
            // Whatever its options are, a dump reads one snapshot. It begins here, because
            // mysqldump ignores an error of the SHOW TABLES that follows.
            beginLongSnapshot(responder::sendOk);
          } else {
            responder.sendOk();
          }
        };
    transaction.catalogChecks.readCatalogForDatabase(name, responder.continueWith(select));
  }

  void killConnection(long id, boolean isQueryOnly) {
    if (AccessControl.needsLeaseRenewal(state.getUser(), state)) {
      responder.continueAfterLeaseRenewal(() -> killConnection(id, isQueryOnly));
      return;
    }
    Predicate<Principal> isPermitted = getConnectionFilter();
    Function<LoopState, List<Boolean>> killOnLoop =
        loop -> {
          Session target = id == (int) id ? loop.sessions.get((int) id) : null;
          return target == null ? List.of() : List.of(target.kill(isPermitted, isQueryOnly));
        };
    Consumer<List<Boolean>> respond =
        results -> {
          if (results.isEmpty()) {
            throw SqlError.UNKNOWN_CONNECTION.toException(
                "Unknown thread id: " + id + "; KILL reaches only this router's connections");
          }
          if (!results.getFirst()) {
            throw SqlError.NOT_CONNECTION_OWNER.toException("You are not owner of thread " + id);
          }
          responder.sendOk();
        };
    state.server.visitLoops(killOnLoop, state.loop, responder.continueWith(respond));
  }

  private void executeSessionStatement(SessionStatement statement, @Nullable Object[] parameters) {
    switch (statement) {
      case SessionStatement.Begin begin -> beginTransaction(begin);
      case SessionStatement.Commit(boolean chain) when chain ->
          beginTransaction(new SessionStatement.Begin(null, false));
      case SessionStatement.Commit _ -> commitAndRun(responder::sendOk);
      case SessionStatement.Rollback(boolean chain) -> runAndSendOk(() -> rollBack(chain));
      case SessionStatement.Savepoint(String name) ->
          runAndSendOk(() -> transaction.createSavepoint(name));
      case SessionStatement.RollbackToSavepoint(String name) ->
          runAndSendOk(() -> transaction.rollbackToSavepoint(name));
      case SessionStatement.ReleaseSavepoint(String name) ->
          runAndSendOk(() -> transaction.releaseSavepoint(name));
      case SessionStatement.Use(String database) -> useDatabase(database);
      case SessionStatement.Kill kill -> {
        Object id = new ConstantEvaluator(state, parameters).evaluate(kill.connectionId());
        killConnection(id == null ? 0 : Numbers.toSaturatedLong(id), kill.queryOnly());
      }
      case SessionStatement.LockTables lock -> lockTables(lock);
      case SessionStatement.Do(List<Expression> values) ->
          runAndSendOk(() -> values.forEach(new ConstantEvaluator(state, parameters)::evaluate));
      case SessionStatement.UnlockTables _ -> unlockTables();
      case SessionStatement.SetVariables set ->
          new VariableAssignment(state, responder).setVariables(set.settings(), parameters);
      case SessionStatement.ShowVariables show ->
          queries.run(StatusQueries.showVariables(show, state), parameters);
      case SessionStatement.ShowStatus show ->
          queries.run(StatusQueries.showStatus(show, state), parameters);
      case SessionStatement.ShowWarnings show -> {
        state.diagnostics.keepConditions();
        queries.run(StatusQueries.showWarnings(show, state.diagnostics), parameters);
      }
      case SessionStatement.ShowProcessList(boolean isFull) -> showProcessList(isFull, parameters);
      case SessionStatement.ShowCut _ -> showCut(parameters);
    }
  }

  private void beginTransaction(SessionStatement.Begin begin) {
    if (begin.consistentSnapshot() && Boolean.FALSE.equals(begin.readOnly())) {
      throw SqlError.unsupported("READ WRITE with CONSISTENT SNAPSHOT, which runs on replicas");
    }
    Runnable start =
        () -> {
          if (begin.consistentSnapshot()) {
            beginLongSnapshot(responder::sendOk);
            return;
          }
          transaction.begin(begin.readOnly());
          if (transaction.needsLongSnapshot()) {
            beginLongSnapshot(responder::sendOk);
          } else {
            responder.sendOk();
          }
        };
    transaction.commitKeepingCharacteristics(responder.continueWith(_ -> releaseTableLocks(start)));
  }

  private void rollBack(boolean chain) {
    TransactionCharacteristics characteristics = transaction.getCharacteristics();
    transaction.end();
    if (chain) {
      transaction.setCharacteristics(characteristics);
      transaction.begin(null);
    }
  }

  private void beginLongSnapshot(Runnable next) {
    if (transaction.readCut.isSet()) {
      transaction.begin(true);
      next.run();
    } else {
      transaction.beginLongSnapshot(responder.continueWith(_ -> recordLongSnapshotCut(next)));
    }
  }

  private void recordLongSnapshotCut(Runnable next) {
    long position = transaction.getSnapshotPosition();
    Consumer<List<Long>> respond =
        logIndexes -> {
          longSnapshotCut = new Cut(position, logIndexes);
          responder.runGuarded(next);
        };
    // The snapshot is usable without the indexes; SHOW CUT then asks again.
    state.loop.cluster.getLogIndexes(
        position, Callback.of(respond, _ -> responder.runGuarded(next)));
  }

  /** Uses the newest accounts, so that an account that was just dropped cannot restore itself. */
  private void authorizeDdl(DdlStatement statement, @Nullable String database) {
    if (transaction.isReadOnly()) {
      throw TransactionState.createReadOnlyError();
    }
    AccessControl.checkStatement(statement, state);
    if (state.getUser().equals(Account.ROOT_USER)) {
      executeDdl(statement, database);
      return;
    }
    state.refreshCatalog(
        _ -> false,
        responder.continueWith(_ -> {
          AccessControl.checkStatement(statement, state);
          executeDdl(statement, database);
        }));
  }

  private void executeDdl(DdlStatement statement, @Nullable String database) {
    if (statement instanceof DdlStatement.AnalyzeTables analyze) {
      runningDdl =
          new TableAnalysis(state, responder, rows -> queries.run(rows, new Object[0]))
              .start(analyze.tables(), database);
      return;
    }
    Consumer<DdlResult> respond =
        result -> {
          state.raisePosition(result.position());
          state.getWarnings().copyFrom(result.warnings());
          if (statement instanceof DdlStatement.DropDatabase drop
              && drop.name().equals(state.getDatabase())) {
            state.setDatabase(null);
          }
          new AutoIncrementStatements(state, responder)
              .completeReset(statement, database, () -> acknowledgeDdl(statement, result));
        };
    DdlStatement resolved =
        statement instanceof DdlStatement.CreateView create
            ? create.withCollation(state.getStatementCollation())
            : statement;
    runningDdl =
        new DdlExecutor(state.loop.cluster, state.loop.loop, state.server.catalogs)
            .execute(resolved, database, state.getUser(), responder.continueWith(respond));
  }

  private void acknowledgeDdl(DdlStatement statement, DdlResult result) {
    String info = DdlResult.formatInfo(statement, result.warnings().getCount());
    if (RevocationBarrier.isNeeded(statement)) {
      Callback<Boolean> respond =
          responder.continueWith(_ -> responder.sendOk(result.affectedRows(), 0, info));
      new RevocationBarrier(
              state.loop.loop,
              state.server.options.peers(),
              state.getCatalog(),
              () -> respond.onSuccess(true))
          .start();
    } else {
      responder.sendOk(result.affectedRows(), 0, info);
    }
  }

  /** Only for dumps: other connections fail on a locked table, where MySQL makes them wait. */
  private void lockTables(SessionStatement.LockTables lock) {
    if (!lock.write()
        && state.connection.isDumpProgram()
        && (transaction.hasFixedCatalog() || transaction.readCut.isSet())) {
      // The dump's snapshot gives it the consistency for which it locks.
      responder.sendOk();
      return;
    }
    if (!lock.write() || !isRestoringDump()) {
      throw SqlError.unsupported(
          "LOCK TABLES; use SELECT ... FOR UPDATE, or START TRANSACTION WITH CONSISTENT SNAPSHOT");
    }
    AccessControl.checkAccess(AccessLevel.READ_WRITE, state);
    Runnable acquire =
        () ->
            state.tableLocks.acquire(
                lock.tables(), responder.continueWith(_ -> responder.sendOk()));
    commitAndRun(() -> releaseTableLocks(acquire));
  }

  /** Applications turn the checks off too, but only a dump file first saves them by these names. */
  private boolean isRestoringDump() {
    return state.getSettings().hasKeyChecksOff()
        && state.userVariables.getValue("old_unique_checks") != null
        && state.userVariables.getValue("old_foreign_key_checks") != null;
  }

  /** mariadb-dump fails if the database that mysqldump needs lacks MariaDB's log tables. */
  private boolean omitsSystemDatabase(ShowStatement show) {
    return show.subject() == ShowStatement.Subject.DATABASES
        && state.connection.isMariaDbDumpProgram()
        && state.getCatalog().isVirtual(Catalog.SYSTEM_DATABASE.name());
  }

  /** Commits only after {@link #lockTables}; a dump sends it inside its snapshot. */
  private void unlockTables() {
    if (state.tableLocks.isEmpty()) {
      responder.sendOk();
    } else {
      commitAndRun(() -> releaseTableLocks(responder::sendOk));
    }
  }

  private void releaseTableLocks(Runnable next) {
    state.tableLocks.release(
        responder.continueWith(position -> {
          state.raisePosition(position);
          next.run();
        }));
  }

  private void showProcessList(boolean isFull, @Nullable Object[] parameters) {
    Predicate<Principal> isVisible = getConnectionFilter();
    Function<LoopState, List<ConnectionStatus>> listOnLoop =
        loop ->
            loop.sessions.values().stream()
                .filter(session -> isVisible.test(session.getPrincipal()))
                .map(Session::getStatus)
                .toList();
    state.server.visitLoops(
        listOnLoop,
        state.loop,
        responder.continueWith(
            rows -> queries.run(StatusQueries.showProcessList(rows, isFull), parameters)));
  }

  private void showCut(@Nullable Object[] parameters) {
    NamedCut named = transaction.readCut.isSet() ? transaction.readCut.getCut() : null;
    long snapshot = named == null ? transaction.getSnapshotPosition() : named.getPosition();
    long position = snapshot > 0 ? snapshot : state.loop.cluster.chooseCut(state.getPosition());
    Consumer<List<Long>> respond =
        logIndexes -> {
          state.raisePosition(position);
          queries.run(
              StatusQueries.showCut(position, state.encodeToken(position), logIndexes), parameters);
        };
    if (named != null) {
      named.getLogIndexes(responder.continueWith(respond));
    } else if (longSnapshotCut != null && longSnapshotCut.position() == position) {
      respond.accept(longSnapshotCut.logIndexes());
    } else {
      state.loop.cluster.getLogIndexes(position, responder.continueWith(respond));
    }
  }

  /** Returns a test for the connections that this one may see and kill. */
  private Predicate<Principal> getConnectionFilter() {
    return state.hasAccess(AccessLevel.ADMIN) ? _ -> true : state.getPrincipal()::equals;
  }

  private void commitAndRun(Runnable next) {
    transaction.commit(responder.continueWith(_ -> next.run()));
  }

  private void runAndSendOk(Runnable action) {
    action.run();
    responder.sendOk();
  }
}
