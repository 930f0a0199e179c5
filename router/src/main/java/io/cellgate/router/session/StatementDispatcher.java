package io.cellgate.router.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.auth.PasswordHash;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.mysql.BinlogRequest;
import io.cellgate.router.cluster.ClusterClient;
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
import io.cellgate.sql.catalog.CatalogCache.Staleness;
import io.cellgate.sql.catalog.DdlChecks;
import io.cellgate.sql.catalog.DdlResult;
import io.cellgate.sql.catalog.DdlTimeZone;
import io.cellgate.sql.catalog.Names;
import io.cellgate.sql.expression.MalformedText;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.metadata.MetadataQueries;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.ValueBudget;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs each kind of statement for one connection. */
final class StatementDispatcher {
  private static final Statement SHOW_USER_DATABASES =
      Parser.parse("SHOW DATABASES WHERE `Database` <> 'mysql'").statement();

  private final SessionState state;
  private final TransactionState transaction;
  private final Responder responder;
  private final QueryRunner queries;
  private final ShortPath shortPath;
  private final BinlogStatements binlog;
  private Cancellable runningDdl = Cancellable.NONE;

  /** That of the command's last LOAD DATA, else null. */
  private @Nullable FileUpload upload;

  /** The last long snapshot's cut, which outlives the history from which replicas compute it. */
  private @Nullable Cut longSnapshotCut;

  private record Cut(long position, List<Long> logIndexes) {}

  StatementDispatcher(SessionState state, Responder responder) {
    this.state = state;
    this.transaction = state.transaction;
    this.responder = responder;
    this.queries = new QueryRunner(state, responder);
    this.shortPath = new ShortPath(state, responder, this, queries);
    this.binlog = new BinlogStatements(state, responder);
  }

  /** {@code hintToken} is the token in the statement's POSITION_TOKEN hint. */
  void execute(
      StatementTemplate template, @Nullable Object[] parameters, @Nullable String hintToken) {
    if (!shortPath.tryExecute(template, parameters, hintToken)) {
      checkAndExecute(template, parameters, hintToken);
    }
  }

  private void checkAndExecute(
      StatementTemplate template, @Nullable Object[] parameters, @Nullable String hintToken) {
    state.forgetPlainState();
    if (!state.namedLocks.checkLeases()) {
      return;
    }
    responder.checkDumpIsIntact();
    if (hintToken != null) {
      state.requestPosition(state.decodeToken(hintToken));
    }
    queries.setWaitedNanos(0);
    queries.setDeferredCheck(null);
    boolean usesAccounts =
        !state.accountChecks.isExempt()
            && (AccessControl.usesCachedAccounts(template.getStatement(), state)
                || !template.getLockExpressions().isEmpty());
    if (usesAccounts || !state.namedLocks.isEmpty()) {
      checkExpiryAndExecute(template, parameters, usesAccounts);
    } else {
      executeAtToken(template, parameters);
    }
  }

  /**
   * Cached accounts and named locks expire, and only another host can show a suspension of this
   * one. A plain read gets such a reply anyway, before its result. Other statements ask first.
   */
  private void checkExpiryAndExecute(
      StatementTemplate template, @Nullable Object[] parameters, boolean usesAccounts) {
    Statement statement = template.getStatement();
    Staleness staleness = AccessControl.getAccountStaleness(statement, state);
    DeferredCheck check =
        deferCheck(
            template, parameters, usesAccounts ? staleness : null, state.namedLocks.isEmpty());
    if (check != null && isPlainRead(statement)) {
      queries.setDeferredCheck(check);
      executeAtToken(template, parameters);
    } else if (usesAccounts) {
      awaitAccounts(statement, staleness, () -> confirmLeasesAndExecute(template, parameters));
    } else {
      confirmLeasesAndExecute(template, parameters);
    }
  }

  /** Returns the check of the account for a read on replicas, or null if it cannot be deferred. */
  @Nullable DeferredCheck deferAccountCheck(
      StatementTemplate template, @Nullable Object[] parameters) {
    return deferCheck(template, parameters, AccessControl.getReplicaReadStaleness(state), true);
  }

  /**
   * Returns null if the account or a named lock has expired by this host's clock.
   *
   * @param staleness that of the account, or null if the statement does not use it
   */
  private @Nullable DeferredCheck deferCheck(
      StatementTemplate template,
      @Nullable Object[] parameters,
      @Nullable Staleness staleness,
      boolean hasNoLocks) {
    long missedNanos = state.loop.cluster.getMissedNanos();
    long remainingNanos =
        Math.min(
            staleness == null
                ? Long.MAX_VALUE
                : state
                    .loop
                    .getAccountFreshness(staleness)
                    .checkRemainingNanos(state.getUser(), missedNanos),
            hasNoLocks ? Long.MAX_VALUE : state.namedLocks.getRemainingNanos());
    return remainingNanos < 0
        ? null
        : new DeferredCheck(
            missedNanos, remainingNanos, () -> checkAndExecute(template, parameters, null));
  }

  /** A node on the router's host serves a retained snapshot without a check of the clock. */
  private boolean isPlainRead(Statement statement) {
    return statement instanceof Select select
        && select.hasTables()
        && select.getLockClauses().isEmpty()
        && !transaction.hasFixedCatalog()
        && !transaction.readCut.isSet()
        && !transaction.needsLongSnapshot();
  }

  private void confirmLeasesAndExecute(StatementTemplate template, @Nullable Object[] parameters) {
    Consumer<Boolean> execute = _ -> executeAtToken(template, parameters);
    state.namedLocks.confirmLeases(
        template.getStatement() instanceof SessionStatement
            ? responder.continueWith(execute)
            : responder.continueUnlessAbandoned(execute));
  }

  private void awaitAccounts(Statement statement, Staleness staleness, Runnable next) {
    long timeoutNanos =
        statement instanceof SessionStatement ? 0 : queries.getTimeoutNanos(statement);
    long startNanoTime = state.loop.loop.nanoTime();
    Callback<Boolean> callback =
        responder.continueUnlessAbandoned(_ -> {
          queries.setWaitedNanos(state.loop.loop.nanoTime() - startNanoTime);
          next.run();
        });
    state.accountChecks.awaitAccounts(staleness, timeoutNanos, callback);
  }

  private void executeAtToken(StatementTemplate template, @Nullable Object[] parameters) {
    if (state.tableLocks.isRenewalDue()
        && !(template.getStatement() instanceof SessionStatement)
        && state.hasAccess(AccessLevel.READ_WRITE)) {
      state.tableLocks.renew(
          responder.continueWith(_ -> checkAndExecute(template, parameters, null)));
    } else if (AccessControl.needsAccountsAtToken(template, state)) {
      transaction.catalogChecks.readAccountsAtToken(
          responder.continueUnlessAbandoned(_ -> authorizeAndExecute(template, parameters)));
    } else {
      authorizeAndExecute(template, parameters);
    }
  }

  private void authorizeAndExecute(StatementTemplate template, @Nullable Object[] parameters) {
    if (!state.accountChecks.checkPassword(template.getStatement())) {
      return;
    }
    Statement statement = template.getStatement();
    state.setStatementDatabase(template.getDatabase());
    if (!(statement instanceof DdlStatement)) {
      AccessControl.checkStatement(template, state);
    }
    AccessControl.checkAccessMode(statement, state);
    if (state.exceedsUtf8mb3
        && (statement instanceof DdlStatement || statement instanceof SessionStatement)) {
      throw MalformedText.createError();
    }
    if (reportsToken(statement)) {
      state.repeatToken();
    }
    if (transaction.readCut.needsBinding(statement)) {
      transaction.readCut.bind(
          responder.continueUnlessAbandoned(_ -> authorizeAndExecute(template, parameters)));
      return;
    }
    if (transaction.needsLongSnapshot()
        && takesSnapshot(template, parameters)
        && !state.connection.isClosed()) {
      beginLongSnapshot(null, () -> authorizeAndExecute(template, parameters));
      return;
    }
    if (binlog.needsGtidVariables(statement)) {
      runInDumpSnapshot(
          () -> binlog.readGtidVariables(() -> authorizeAndExecute(template, parameters)));
      return;
    }
    LockCalls lockCalls = LockCalls.find(template, parameters, state, responder);
    state.lockCalls = lockCalls;
    if (lockCalls == null) {
      runStatement(template, parameters);
    } else {
      lockCalls.runCalls(
          queries.getTimeoutNanos(statement), () -> runStatement(template, parameters));
    }
  }

  private boolean takesSnapshot(StatementTemplate template, @Nullable Object[] parameters) {
    return template.getStatement() instanceof Select select
        ? select.hasTables() && select.getLockClauses().isEmpty()
        : DictionaryAccess.classifyStatement(template, parameters, state)
            == DictionaryAccess.SNAPSHOT;
  }

  private void runStatement(StatementTemplate template, @Nullable Object[] parameters) {
    ValueBudget.runLimited(state::createValueMemory, () -> dispatchStatement(template, parameters));
  }

  private void dispatchStatement(StatementTemplate template, @Nullable Object[] parameters) {
    switch (template.getStatement()) {
      case SessionStatement session ->
          state.getWarnings().runCollecting(() -> executeSessionStatement(session, parameters));
      case DdlStatement.SetUserDefault set -> {
        DdlStatement ddl =
            AccountDefaults.normalizeStatement(set, state.getSettings().getVariables());
        commitAndRun(() -> authorizeDdl(template, ddl));
      }
      case DdlStatement.Temporary(DdlStatement.DropTables drop) ->
          runAndSendOk(() ->
              new TemporaryTableDdl(state, template.getDatabase()).dropOnlyTemporaryTables(drop));
      case DdlStatement.Temporary ddl ->
          authorizeDdl(template, ddl, () -> createStagedTable(template, parameters));
      case DdlStatement.CreateTableSelect ddl ->
          commitAndRun(
              () -> authorizeDdl(template, ddl, () -> createStagedTable(template, parameters)));
      case DdlStatement ddl -> commitAndRun(() -> authorizeDdl(template, ddl));
      case Select select
          when !MetadataQueries.listActivityTables(select, template.getDatabase()).isEmpty() ->
          ActivityQuery.start(
              template, state, responder, rewritten -> queries.run(rewritten, parameters));
      case Statement query when MetadataQueries.showsCounters(query, template.getDatabase()) ->
          queries.runWithCounters(template, parameters);
      case ShowStatement show when show.subject() == ShowStatement.Subject.DATABASES ->
          runInDumpSnapshot(() ->
              queries.run(
                  omitsSystemDatabase() ? StatementTemplate.of(SHOW_USER_DATABASES) : template,
                  parameters));
      case Statement.Insert insert
          when insert.file() != null && insert.file().content() == null -> {
        releaseUpload();
        upload = new FileUpload(state, responder);
        // The account and the named locks can expire during the upload.
        upload.receiveFile(template, loaded -> checkAndExecute(loaded, parameters, null));
      }
      case Statement.Insert _ when state.tableLocks.needsPart() && isRestoringDump() ->
          state.tableLocks.storePart(responder, () -> runStatement(template, parameters));
      default -> queries.run(template, parameters);
    }
  }

  /** Implements KILL QUERY. */
  void interruptStatement() {
    responder.interruptCommand();
    // The error can start the next pipelined command, which must not be interrupted.
    if (!responder.abandonRead()) {
      runningDdl.cancel();
      interruptQuery();
    }
  }

  /** Leaves DDL running, as MySQL does when its client disconnects. */
  void interruptQuery() {
    if (upload != null) {
      upload.failUpload(ClusterClient.createInterruptedError());
    }
    state.namedLocks.interruptAcquisition();
    binlog.interrupt();
    queries.interrupt(ClusterClient.createInterruptedError());
  }

  void releaseUpload() {
    if (upload != null) {
      upload.releaseMemory();
      upload = null;
    }
  }

  boolean isRunningWithoutCommit() {
    return queries.isRunningWithoutCommit() || state.namedLocks.isAcquiring() || binlog.isRunning();
  }

  void dumpBinlog(BinlogRequest request) {
    binlog.dumpBinlog(request);
  }

  void resumeOutput() {
    queries.resumeOutput();
  }

  void useDatabase(String name) {
    responder.checkDumpIsIntact();
    if (state.connection.isDumpProgram()) {
      // mysqldump would ignore error 1142 of the SHOW TABLES that follows.
      AccessControl.checkAccess(AccessLevel.READ_ONLY, state);
    } else if (!state.hasAccess(AccessLevel.READ_ONLY)) {
      // The account may log in with a database, but must not learn which ones exist.
      Names.checkLength(name);
      runAndSendOk(() -> state.setDatabase(name));
      return;
    }
    Consumer<Catalog> select =
        catalog -> {
          if (!state.getGrants().showsDatabase(name) && !catalog.isVirtual(name)) {
            throw ScopedAccess.createDatabaseError(name, state);
          }
          if (!catalog.hasDatabase(name)) {
            throw SqlError.UNKNOWN_DATABASE.toException("Unknown database '" + name + "'");
          }
          state.setDatabase(name);
          runInDumpSnapshot(responder::sendOk);
        };
    transaction.catalogChecks.readCatalogForDatabase(
        name, !responder.isLoggedIn(), responder.continueUnlessAbandoned(select));
  }

  /** Whatever its options are, a dump reads one snapshot, from its first USE or SHOW DATABASES. */
  private void runInDumpSnapshot(Runnable next) {
    if (state.connection.isDumpProgram() && !transaction.isOpen()) {
      beginLongSnapshot(null, next);
    } else {
      next.run();
    }
  }

  void killConnection(long id, boolean isQueryOnly) {
    Consumer<KillRequest.Result> respond =
        result -> {
          switch (result) {
            case KILLED -> responder.sendOk();
            case UNKNOWN_CONNECTION ->
                throw SqlError.UNKNOWN_CONNECTION.toException("Unknown thread id: " + id);
            case NOT_OWNER ->
                throw SqlError.NOT_CONNECTION_OWNER.toException(
                    "You are not owner of thread " + id);
            // Connector/J throws this error in place of the success of the statement that it timed.
            case UNREACHABLE ->
                throw ClusterError.OUTCOME_UNKNOWN.toException(
                    "Router %s did not answer the KILL of thread %d, whose statement may still commit"
                        .formatted(state.server.connectionIds.findRouterId(id), id));
          }
        };
    runWithConnectionRights(rights ->
        state.server.kills.killConnection(
            new KillRequest(id, isQueryOnly, rights), state.loop, responder.continueWith(respond)));
  }

  private void executeSessionStatement(SessionStatement statement, @Nullable Object[] parameters) {
    if (state.readLockPosition != 0 && binlog.answerUnderReadLock(statement)) {
      return;
    }
    switch (statement) {
      case SessionStatement.Begin begin -> transaction.commitForBegin(continueWithBegin(begin));
      case SessionStatement.Commit(boolean chain) when chain ->
          transaction.commitKeepingCharacteristics(
              continueWithBegin(new SessionStatement.Begin(null, false)));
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
        queries.runWithoutRefusal(
            StatusQueries.showWarnings(show, state.diagnostics),
            StatusQueries.showLastWarningRow(show, state.diagnostics));
      }
      case SessionStatement.ShowProcessList(boolean isFull) ->
          runWithConnectionRights(rights -> showProcessList(rights, isFull, parameters));
      case SessionStatement.ShowDigests show ->
          state.server.visitLoops(
              loop -> loop.digests.listRows(),
              state.loop,
              responder.continueWith(
                  rows -> queries.run(StatusQueries.showDigests(show, rows), parameters)));
      case SessionStatement.ShowCut _ -> showCut(parameters);
      case SessionStatement.ShowBinlog show ->
          binlog.showBinlog(show, rows -> queries.run(rows, parameters));
      case SessionStatement.FlushTables(boolean withReadLock) ->
          commitAndRun(
              withReadLock
                  ? () -> binlog.lockTables(next -> beginLongSnapshot(null, next))
                  : responder::sendOk);
    }
  }

  private Callback<Long> continueWithBegin(SessionStatement.Begin begin) {
    if (begin.consistentSnapshot() && Boolean.FALSE.equals(begin.readOnly())) {
      throw SqlError.unsupported("READ WRITE with CONSISTENT SNAPSHOT, which runs on replicas");
    }
    Runnable start =
        () -> {
          if (begin.consistentSnapshot() || transaction.retainsSnapshot(begin.readOnly())) {
            beginLongSnapshot(begin.readOnly(), responder::sendOk);
          } else {
            runAndSendOk(() -> transaction.begin(begin.readOnly()));
          }
        };
    return responder.continueWith(_ -> releaseTableLocks(start));
  }

  private void rollBack(boolean chain) {
    TransactionCharacteristics characteristics = transaction.getCharacteristics();
    transaction.rollBack();
    if (chain) {
      transaction.setCharacteristics(characteristics);
      transaction.begin(null);
    }
  }

  private void beginLongSnapshot(@Nullable Boolean isReadOnly, Runnable next) {
    if (transaction.readCut.isSet()) {
      transaction.begin(true);
      next.run();
    } else {
      transaction.beginLongSnapshot(
          isReadOnly, responder.continueWith(_ -> recordLongSnapshotCut(next)));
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

  private void createStagedTable(StatementTemplate template, @Nullable Object[] parameters) {
    runningDdl = new StagedTableCreation(state, responder, queries, template).start(parameters);
  }

  private void authorizeDdl(StatementTemplate template, DdlStatement statement) {
    authorizeDdl(template, statement, () -> executeDdl(statement, template.getDatabase()));
  }

  /** Uses the newest accounts, so that an account that was just dropped cannot restore itself. */
  private void authorizeDdl(StatementTemplate template, DdlStatement statement, Runnable next) {
    Runnable checkAndRun =
        () -> {
          if (!state.getSettings().planOptions.timeZone().isUtc()) {
            DdlTimeZone.checkCreation(statement);
          }
          next.run();
        };
    if (transaction.isReadOnly()) {
      throw TransactionState.createReadOnlyError();
    }
    AccessControl.checkStatement(template, state);
    if (state.getUser().equals(Account.ROOT_USER)) {
      checkAndRun.run();
      return;
    }
    state.refreshCatalog(
        _ -> false,
        responder.continueWith(_ -> {
          AccessControl.checkStatement(template, state);
          checkAndRun.run();
        }));
  }

  private void executeDdl(DdlStatement statement, @Nullable String database) {
    if (statement instanceof DdlStatement.AnalyzeTables analyze) {
      runningDdl =
          new TableAnalysis(state, responder, rows -> queries.run(rows, new Object[0]))
              .start(analyze.tables(), database);
      return;
    }
    TemporaryTableDdl temporaryDdl = new TemporaryTableDdl(state, database);
    Consumer<DdlResult> respond =
        result -> {
          state.raisePosition(result.position());
          state.getWarnings().copyFrom(result.warnings());
          if (statement instanceof DdlStatement.DropDatabase drop
              && drop.name().equals(state.getDatabase())) {
            state.setDatabase(null);
          }
          if (statement instanceof DdlStatement.AlterUser alter
              && (alter.user() == null || alter.user().equals(state.getUser()))) {
            state.accountChecks.setLoginHash(
                PasswordHash.compute(new String(alter.password(), UTF_8)));
          }
          if (statement instanceof DdlStatement.DropTables drop) {
            temporaryDdl.dropTables(drop.tables());
          }
          new AutoIncrementStatements(state, responder)
              .completeReset(statement, database, () -> acknowledgeDdl(statement, result));
        };

    DdlStatement resolved =
        temporaryDdl.resolveNames(
            statement instanceof DdlStatement.CreateView create
                ? create.withCollation(state.getStatementCollation())
                : statement);
    // A dump file turns the key checks off, and can have the larger tables of an earlier release.
    DdlChecks checks =
        new DdlChecks(
            !state.getSettings().hasKeyChecksOff(),
            state.getSettings().checksForeignKeys,
            !state.getSettings().planOptions.timeZone().isUtc(),
            OptionalLong.of(state.tableLocks.getOwnerId()));
    runningDdl =
        state.namedLocks.executeDdl(resolved, database, checks, responder.continueWith(respond));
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
    Runnable acquire =
        () ->
            state.tableLocks.acquire(
                lock.tables(), (String) state.getSessionValue(SessionValue.DATABASE), responder);
    commitAndRun(() -> releaseTableLocks(acquire));
  }

  /** Applications turn the checks off too, but only a dump file first saves them by these names. */
  private boolean isRestoringDump() {
    return state.getSettings().hasKeyChecksOff()
        && state.userVariables.getValue("old_unique_checks") != null
        && state.userVariables.getValue("old_foreign_key_checks") != null;
  }

  /** mariadb-dump fails if the database that mysqldump needs lacks MariaDB's log tables. */
  private boolean omitsSystemDatabase() {
    return state.connection.isMariaDbDumpProgram()
        && transaction.getCatalog().isVirtual(Catalog.SYSTEM_DATABASE.name());
  }

  /** An earlier OK packet with the same token may have gone to a pool's previous borrower. */
  private static boolean reportsToken(Statement statement) {
    return switch (statement) {
      case SessionStatement.Commit _, Statement.Insert _, Statement.Update _, Statement.Delete _ ->
          true;
      default -> false;
    };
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

  private void showProcessList(
      ConnectionRights rights, boolean isFull, @Nullable Object[] parameters) {
    Function<LoopState, List<ConnectionStatus>> listOnLoop =
        loop ->
            loop.sessions.values().stream()
                .filter(session -> rights.coversOwner(session.getPrincipal()))
                .map(Session::getStatus)
                .toList();
    state.server.visitLoops(
        listOnLoop,
        state.loop,
        responder.continueWith(
            rows -> queries.run(StatusQueries.showProcessList(rows, isFull), parameters)));
  }

  private void showCut(@Nullable Object[] parameters) {
    long snapshot = transaction.getSnapshotPosition();
    if (transaction.readCut.isSet()) {
      showCut(transaction.readCut.getCut().getPosition(), parameters);
    } else if (snapshot > 0) {
      showCut(snapshot, parameters);
    } else {
      transaction.catalogChecks.chooseCut(
          responder.continueUnlessAbandoned(position -> showCut(position, parameters)));
    }
  }

  private void showCut(long position, @Nullable Object[] parameters) {
    Consumer<List<Long>> respond =
        logIndexes -> {
          transaction.coverPosition(position);
          queries.run(
              StatusQueries.showCut(position, state.encodeToken(position), logIndexes), parameters);
        };
    if (transaction.readCut.isSet()) {
      transaction.readCut.getCut().getLogIndexes(responder.continueUnlessAbandoned(respond));
    } else if (longSnapshotCut != null && longSnapshotCut.position() == position) {
      respond.accept(longSnapshotCut.logIndexes());
    } else {
      state.loop.cluster.getLogIndexes(position, responder.continueUnlessAbandoned(respond));
    }
  }

  /** An admin whose rights cannot be checked still reaches the connections of its own account. */
  private void runWithConnectionRights(Consumer<ConnectionRights> next) {
    Consumer<Boolean> run =
        isFresh -> {
          // An account needs no rights for its own connections.
          if (state.accountChecks.checkPassword()) {
            next.accept(
                new ConnectionRights(
                    state.getPrincipal(), isFresh && state.hasAccess(AccessLevel.ADMIN)));
          }
        };
    if (state.hasAccess(AccessLevel.ADMIN) && !state.accountChecks.isExempt()) {
      state.accountChecks.tryAwaitAccounts(0, responder.continueUnlessAbandoned(run));
    } else {
      run.accept(true);
    }
  }

  private void commitAndRun(Runnable next) {
    transaction.commit(responder.continueWith(_ -> next.run()));
  }

  private void runAndSendOk(Runnable action) {
    action.run();
    responder.sendOk();
  }
}
