package io.cellgate.router.session;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.SharedBudget;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.CutOwner;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.core.shard.RetryState;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.mysql.StatusFlags;
import io.cellgate.router.session.TransactionEvent.Begin;
import io.cellgate.router.session.TransactionEvent.Failure;
import io.cellgate.router.session.TransactionEvent.SessionLoss;
import io.cellgate.router.session.TransactionEvent.Step;
import io.cellgate.router.session.TransactionPhase.Active;
import io.cellgate.router.session.TransactionPhase.Committed;
import io.cellgate.router.session.TransactionPhase.Failed;
import io.cellgate.router.session.TransactionPhase.Idle;
import io.cellgate.router.session.TransactionPhase.Mode;
import io.cellgate.router.session.TransactionPhase.Stage;
import io.cellgate.router.variables.SessionSettings;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogReader;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.plan.Footprints;
import io.cellgate.sql.plan.Plan;
import io.cellgate.sql.plan.SkippedShards;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The transaction of one connection, and the {@link ShardSession} on which its statements run. That
 * session opens with the first statement that reads a table; under autocommit it ends with it.
 */
public final class TransactionState {
  final CatalogChecks catalogChecks;
  public final ReadCut readCut;

  private final SessionState state;
  private final Savepoints savepoints;
  private TransactionPhase phase = Idle.INSTANCE;
  private @Nullable BudgetReservation heldPermits;

  /** Has no null component while a transaction is open, so that SET SESSION cannot change it. */
  private TransactionCharacteristics characteristics = TransactionCharacteristics.OF_SESSION;

  /** Whether a statement has opened a session, which consumes {@link #characteristics}. */
  private boolean hasOpenedSession;

  private @Nullable ShardSession session;

  /** The same object as {@link #session} if that runs on primaries, else null. */
  private @Nullable Transaction transaction;

  /** The last transaction that was closed since the previous response. */
  private @Nullable Transaction closedTransaction;

  private @Nullable RetryState retryState;

  /** The catalog at the cut of the open long snapshot, else null. Later DDL does not affect it. */
  private @Nullable Catalog snapshotCatalog;

  /** The minimum position with which {@link #session} was opened. */
  private long minPosition;

  /** Whether the client has seen a result of {@link #session}, which then cannot be replaced. */
  private boolean isPinned;

  /** Whether a statement has read {@link #session} without locks. */
  private boolean hasSnapshot;

  private int statementSavepoint;

  /** Whether a read-only transaction has run FOR SHARE. */
  private boolean hasSharedLocks;

  /** Whether the statement that has begun is a SELECT, whose reads go to the read log. */
  private boolean isQuery;

  /** Whether the running statement has tried to commit, explicitly or implicitly. */
  private boolean hasRequestedCommit;

  /** What the router's reads of all shards must include once the transaction has ended, or 0. */
  private long skippedShardsPosition;

  /** Whether the running statement has committed writes. Its later steps can change the phase. */
  private boolean hasCommittedWrites;

  TransactionState(SessionState state) {
    this.state = state;
    this.savepoints = new Savepoints(state.connection.getMemoryBudget());
    this.catalogChecks = new CatalogChecks(state);
    this.readCut = new ReadCut(state);
  }

  static DatabaseException createReadOnlyError() {
    return ClusterError.READ_ONLY_TRANSACTION.toException(
        "Cannot execute statement in a READ ONLY transaction");
  }

  TransactionPhase getPhase() {
    return phase;
  }

  public boolean isOpen() {
    return phase.isOpen();
  }

  /** See {@link SessionState#isMovable}. */
  boolean isMovable() {
    return !isOpen() && session == null && !readCut.isSet();
  }

  /** Returns whether the open transaction's statements run at a cut that is already chosen. */
  public boolean hasFixedCut() {
    return isPinned && transaction == null;
  }

  boolean hasSnapshot() {
    return hasSnapshot;
  }

  boolean isLongSnapshot() {
    return phase.hasMode(Mode.LONG_SNAPSHOT);
  }

  boolean hasUncommittedWrites() {
    return phase instanceof Active active && active.hasWrites();
  }

  /** Returns the position of the open transaction's snapshot, or 0 if it has none yet. */
  long getSnapshotPosition() {
    return session == null ? 0 : session.getPosition();
  }

  /** Returns the session of the open long snapshot or named cut for a read of metadata, or null. */
  @Nullable ShardSession beginSnapshotMetadataRead() {
    isQuery = false;
    if (session == null && readCut.findCatalog() != null) {
      // Such a session holds nothing, so it needs no close.
      return readCut.getCut().openSession();
    }
    return hasFixedCatalog() ? session : null;
  }

  /** Makes the token cover {@code position}, once that cannot exceed the open snapshot. */
  void coverPosition(long position) {
    if (session == null) {
      state.raisePosition(position);
    } else {
      catalogChecks.deferPosition(position);
    }
  }

  /** Returns the catalog with which the next statement is planned. */
  Catalog getCatalog() {
    Catalog fixed = snapshotCatalog == null ? readCut.findCatalog() : snapshotCatalog;
    return fixed == null ? state.getCatalog() : fixed;
  }

  boolean hasFixedCatalog() {
    return snapshotCatalog != null || readCut.findCatalog() != null;
  }

  int getStatusFlags() {
    if (!(phase instanceof Active)) {
      // MariaDB Connector/J sends neither COMMIT nor ROLLBACK without the flag.
      return phase instanceof Failed ? StatusFlags.IN_TRANSACTION : 0;
    }
    // An account without write rights runs on replicas, although it did not ask for that.
    boolean isDeclaredReadOnly =
        isLongSnapshot() || characteristics.isReadOnly(state.getSettings());
    return StatusFlags.IN_TRANSACTION
        | (isDeclaredReadOnly ? StatusFlags.IN_READ_ONLY_TRANSACTION : 0);
  }

  /** Changes the phase, and throws if it refuses {@code event}. */
  void applyEvent(TransactionEvent event) {
    TransactionPhase previous = phase;
    boolean isAutocommit = state.getSettings().isAutocommit;
    phase = TransactionTransitions.applyEvent(previous, event, isAutocommit);
    hasRequestedCommit =
        event == Step.REQUEST_COMMIT || (hasRequestedCommit && event != Step.START_STATEMENT);
    hasCommittedWrites =
        phase instanceof Committed
            || (hasCommittedWrites && event != Step.REPORT_SUCCESS && !(event instanceof Failure));
    if (previous instanceof Active && !(phase instanceof Active)) {
      releaseResources();
    }
    if (TransactionTransitions.isRefused(previous, event, isAutocommit)) {
      throw TransactionErrors.createRefusal(previous);
    }
  }

  public TransactionCharacteristics getCharacteristics() {
    return characteristics;
  }

  /** Sets the characteristics of the next transaction. No transaction is open. */
  public void setCharacteristics(TransactionCharacteristics next) {
    characteristics = next;
  }

  /** Returns whether the open transaction, or else the next one, refuses writes. */
  boolean isReadOnly() {
    if (phase instanceof Active active) {
      return active.mode() != Mode.READ_WRITE;
    }
    return characteristics.isReadOnly(state.getSettings()) || readCut.isSet();
  }

  /** Returns whether a SELECT would now run on primaries. */
  boolean readsPrimaries() {
    if (session != null) {
      return transaction != null;
    }
    SessionSettings settings = state.getSettings();
    return (settings.readsPrimaries || ((isOpen() || !settings.isAutocommit) && !isReadOnly()))
        && !readCut.isSet();
  }

  /** Opens a transaction. {@code isReadOnly} is null if the statement names no access mode. */
  void begin(@Nullable Boolean isReadOnly) {
    openTransaction(chooseMode(isReadOnly), isReadOnly);
  }

  private Mode chooseMode(@Nullable Boolean isReadOnly) {
    return refusesWrites(isReadOnly) || readCut.isSet() || !state.hasAccess(AccessLevel.READ_WRITE)
        ? Mode.READ_ONLY
        : Mode.READ_WRITE;
  }

  private boolean refusesWrites(@Nullable Boolean isReadOnly) {
    return isReadOnly == null ? isReadOnly() : isReadOnly;
  }

  private void openTransaction(Mode mode, @Nullable Boolean isReadOnly) {
    characteristics =
        new TransactionCharacteristics(
            characteristics.getIsolation(state.getSettings()), refusesWrites(isReadOnly));
    applyEvent(new Begin(mode));
  }

  /**
   * Returns whether {@code retain_snapshot} makes a transaction of {@link #begin} a long snapshot.
   */
  boolean retainsSnapshot(@Nullable Boolean isReadOnly) {
    SessionSettings settings = state.getSettings();
    return settings.retainsSnapshot
        && !settings.readsPrimaries
        && !readCut.isSet()
        && chooseMode(isReadOnly) == Mode.READ_ONLY
        && state.hasAccess(AccessLevel.READ_ONLY);
  }

  /** Returns whether {@link #beginLongSnapshot} must precede the next read. */
  boolean needsLongSnapshot() {
    return retainsSnapshot(null)
        && session == null
        && !hasSharedLocks
        && !phase.hasMode(Mode.READ_WRITE)
        && !refusesReads()
        && (isOpen() || !state.getSettings().isAutocommit);
  }

  /** {@code isReadOnly} is as in {@link #begin}, and matters only to a chained transaction. */
  void beginLongSnapshot(@Nullable Boolean isReadOnly, Callback<Long> callback) {
    BudgetReservation permit = acquirePermit(state.server.longSnapshotPermits);
    Callback<Long> onAttached =
        Callback.of(
            position -> {
              heldPermits = permit;
              openTransaction(Mode.LONG_SNAPSHOT, isReadOnly);
              if (state.connection.isClosed()) {
                reset();
              }
              callback.onSuccess(position);
            },
            error -> {
              permit.releaseAll();
              callback.onFailure(error);
            });
    Catalog cached = state.getCatalog();
    minPosition = Math.max(state.getPosition(), cached.getPosition());
    state.loop.cluster.openLongSnapshot(
        new CutOptions(minPosition, state.getSettings().maxStalenessNanos, createCutOwner()),
        Callback.of(
            snapshot -> attachLongSnapshot(snapshot, cached, onAttached), onAttached::onFailure));
  }

  /** The cut of {@code snapshot} includes {@code cached}, and possibly later DDL. */
  private void attachLongSnapshot(ShardSession snapshot, Catalog cached, Callback<Long> callback) {
    Consumer<Catalog> onCatalog =
        catalog -> {
          attachSession(snapshot);
          snapshotCatalog = catalog;
          isPinned = true;
          state.raisePosition(snapshot.getPosition());
          callback.onSuccess(state.getPosition());
        };
    Consumer<DatabaseException> onFailure =
        error -> {
          snapshot.close();
          callback.onFailure(error);
        };
    int shard = state.loop.loop.getRandom().nextInt(state.loop.cluster.getShardCount());
    CatalogReader.readCatalog(snapshot, shard, cached, Callback.of(onCatalog, onFailure));
  }

  /** Returns the session for a statement that was planned with {@code catalog}. */
  ShardSession beginStatement(Plan plan, Catalog catalog) {
    Plan.Access access = plan.getAccess();
    boolean writes = access != Plan.Access.READ;
    isQuery = access != Plan.Access.WRITE;
    if (readCut.isSet()) {
      readCut.checkStatement(plan);
    }
    joinTransaction();
    if (access == Plan.Access.WRITE && isReadOnly()) {
      throw createReadOnlyError();
    }
    if (access == Plan.Access.LOCK && isOpen() && !phase.hasMode(Mode.READ_WRITE)) {
      prepareSharedLocks();
    }
    if (readsPrimaries()) {
      // The account may have lost its rights since it chose the read mode or sent BEGIN.
      AccessControl.checkAccess(AccessLevel.READ_WRITE, state);
    }
    if (isQuery && !hasFixedCut() && plan.sessionValues().contains(SessionValue.POSITION_TOKEN)) {
      throw SqlError.TRANSACTION_IN_PROGRESS.toException(
          "position_token can't cover the rows of its own statement; read it in the next one");
    }
    if (access == Plan.Access.WRITE) {
      applyEvent(Step.WRITE);
    }
    ShardSession current = session == null ? openSession(writes, catalog) : session;
    ShardSession subset =
        writes || state.getSettings().readShards.isEmpty()
            ? null
            : readCut.restrictToShards(plan, current);
    if (state.getPosition() > Math.max(minPosition, current.getPosition()) && !readCut.isSet()) {
      throw ClusterError.NOT_FRESH.toException(
          "position_token is newer than this transaction's snapshot; start a new transaction");
    }
    state.countStatement(transaction != null);
    startStatement(current, Footprints.findFootprint(plan));
    if (plan.isVolatile()) {
      current.bypassCache();
    }
    return subset == null ? current : subset;
  }

  /** Returns the batch that must precede a write or commit under a named lock, or null. */
  @Nullable Consumer<Callback<Boolean>> findFence() {
    Transaction current = transaction;
    return current != null && state.namedLocks.needsFence(current)
        ? callback -> state.namedLocks.fenceTransaction(current, callback)
        : null;
  }

  /**
   * Joins the transaction, and returns the batch that takes its snapshot, or null if none is due.
   */
  @Nullable Consumer<Callback<Boolean>> beginDictionaryRead(DictionaryAccess access) {
    if (access == DictionaryAccess.NONE || phase instanceof Failed) {
      return null;
    }
    joinTransaction();
    if (!isOpen()) {
      releaseResources();
      return null;
    }
    boolean hasSnapshotPerStatement =
        readsPrimaries()
            && characteristics.getIsolation(state.getSettings()) != IsolationLevel.REPEATABLE_READ;
    if (access != DictionaryAccess.SNAPSHOT
        || hasSnapshotPerStatement
        || hasFixedCut()
        || hasSnapshot
        || readCut.isSet()) {
      return null;
    }
    Catalog catalog = getCatalog();
    ShardSession current = session == null ? openSession(false, catalog) : session;
    startStatement(current, Footprint.READ);
    isQuery = false;
    ShardRequest request =
        CatalogReader.createSnapshotRequest(
            state.loop.cluster, state.loop.loop, transaction != null);
    return callback ->
        current.execute(
            List.of(request), Callback.of(_ -> callback.onSuccess(true), callback::onFailure));
  }

  private void startStatement(ShardSession current, Footprint footprint) {
    current.beginStatement(footprint);
    hasSnapshot |= !footprint.locks();
    if (transaction != null) {
      transaction.setLockWaitTimeout(state.getSettings().lockWaitTimeoutNanos);
      statementSavepoint = transaction.createSavepoint();
    }
  }

  /** Returns whether the statement that has begun must commit its own session. */
  boolean isCommittedByStatement() {
    return transaction != null && !isOpen();
  }

  /** Closes the session if the statement that has begun opened it, and sent no request. */
  void closeUnusedSession() {
    if (!isPinned) {
      closeSession();
    }
  }

  void finishStatement() {
    endStatement();
    if (isOpen()) {
      isPinned = session != null;
    } else if (state.isOnShortPath()) {
      // Such a read outside a transaction has left nothing but its session.
      releaseSession();
    } else {
      releaseResources();
    }
  }

  /**
   * Undoes the statement that has begun. Returns true if it can run again as if for the first time,
   * in which case the caller does that or calls {@link #reportFailure}.
   *
   * @param isClosed whether {@link #interruptStatement} closed the session
   */
  boolean failStatement(DatabaseException error, boolean hasSentRows, boolean isClosed) {
    endStatement();
    if (!isOpen() || !(isPinned || hasSentRows || revealsRows(error))) {
      closeSession();
      return !hasSentRows;
    }
    if (isClosed || (transaction != null && !transaction.isActive())) {
      applyEvent(new SessionLoss(error));
    } else {
      isPinned = true;
      if (transaction != null) {
        transaction.rollbackTo(statementSavepoint);
      }
    }
    return false;
  }

  private void endStatement() {
    state.raisePosition(getSnapshotPosition());
    if (transaction != null) {
      catalogChecks.deferPosition(transaction.getDeferredPosition());
    }
    if (session != null) {
      session.endStatement();
    }
  }

  /** Returns false if {@link #whenLocksReleased} would do nothing but run its argument. */
  boolean mayHoldLocks() {
    return transaction != null || closedTransaction != null || skippedShardsPosition != 0;
  }

  /** Delays {@code response} until other connections can take the locks that it reports free. */
  void whenLocksReleased(Runnable response) {
    Transaction releasing = closedTransaction == null ? transaction : closedTransaction;
    closedTransaction = null;
    Runnable next =
        skippedShardsPosition == 0 || transaction != null
            ? response
            : () -> recordSkippedShards(response);
    if (releasing == null) {
      next.run();
    } else {
      releasing.whenLocksReleased(next);
    }
  }

  /** Notes that the statement that has begun is one of {@link SkippedShards}. */
  void markSkippedShards() {
    skippedShardsPosition = Math.max(skippedShardsPosition, getSnapshotPosition());
  }

  /** That raises the cuts of other connections, so it is held like a reply, and without locks. */
  private void recordSkippedShards(Runnable next) {
    long position = skippedShardsPosition;
    skippedShardsPosition = 0;
    Cluster cluster = state.loop.cluster;
    Runnable record =
        () -> {
          cluster.recordWriteOfAllKeys(position);
          next.run();
        };
    if (cluster.isHoldRequired(position)) {
      cluster.holdReply(position, record);
    } else {
      record.run();
    }
  }

  /** An error such as a duplicate key is a result, so its locks and snapshot must last. */
  private boolean revealsRows(DatabaseException error) {
    return session != null
        && session.getPosition() != 0
        && (transaction == null || transaction.isActive())
        && !ClusterError.isClusterError(error);
  }

  /**
   * Ends a command that has failed, and returns the error for the client.
   *
   * @param statement as in {@link StatementClass#classifyStatement}
   */
  DatabaseException reportFailure(DatabaseException error, @Nullable Statement statement) {
    Failure failure =
        new Failure(
            error,
            StatementClass.classifyStatement(statement, hasRequestedCommit, state),
            !state.getSettings().isAutocommit && chooseMode(null) == Mode.READ_WRITE);
    DatabaseException converted =
        TransactionErrors.convertError(hasCommittedWrites ? new Committed() : phase, failure);
    applyEvent(failure);
    if (!isOpen() && hasOpenedSession) {
      releaseResources();
    }
    return converted;
  }

  /** A driver queues EXECUTE only after PREPARE has succeeded, which can be behind its ROLLBACK. */
  void checkPrepare(Statement statement) {
    boolean isRefused =
        refusesReads()
            || (phase.hasStage(Stage.READ_ONLY)
                && state.getSettings().isAutocommit
                && !(statement instanceof Select));
    if (isRefused
        && StatementClass.classifyStatement(statement, false, state) == StatementClass.ROWS) {
      throw TransactionErrors.createRefusal(phase);
    }
  }

  private boolean refusesReads() {
    return TransactionTransitions.isRefused(phase, Step.READ, state.getSettings().isAutocommit);
  }

  boolean isLost() {
    return phase.isUnreported();
  }

  /** Fails the operation that is waiting on primaries, and keeps the transaction. */
  void cancelStatement() {
    if (transaction != null) {
      transaction.cancelStatement();
    }
  }

  /** Fails the operation that is waiting in the session, and with it the transaction. */
  void interruptStatement() {
    if (session != null) {
      session.close();
    }
  }

  public void commit(Callback<Long> callback) {
    sendCommit(Step.REQUEST_COMMIT, TransactionCharacteristics.OF_SESSION, callback);
  }

  /** Commits for AND CHAIN and SET autocommit, which pass the characteristics on, as in MySQL. */
  public void commitKeepingCharacteristics(Callback<Long> callback) {
    sendCommit(Step.REQUEST_COMMIT, characteristics, callback);
  }

  void commitForBegin(Callback<Long> callback) {
    sendCommit(Step.REQUEST_COMMIT_FOR_BEGIN, characteristics, callback);
  }

  /** Returns whether the connection has neither a transaction on primaries nor a long snapshot. */
  boolean isLocal() {
    return transaction == null && snapshotCatalog == null;
  }

  /** Commits a transaction that {@link #isLocal}, on a connection without table locks. */
  void commitLocally(boolean isForBegin) {
    TransactionCharacteristics next =
        isForBegin ? characteristics : TransactionCharacteristics.OF_SESSION;
    applyEvent(isForBegin ? Step.REQUEST_COMMIT_FOR_BEGIN : Step.REQUEST_COMMIT);
    finishCommit(state.getPosition(), next);
  }

  private void finishCommit(long position, TransactionCharacteristics next) {
    state.raisePosition(position);
    endTransaction(Step.FINISH_COMMIT);
    characteristics = next;
  }

  private void sendCommit(Step request, TransactionCharacteristics next, Callback<Long> callback) {
    applyEvent(request);
    Consumer<Long> finishCommit =
        position -> {
          finishCommit(position, next);
          callback.onSuccess(position);
        };
    Consumer<DatabaseException> onFailure =
        error -> {
          if (!error.isRollback()) {
            endTransaction(Step.ABANDON_COMMIT);
          }
          callback.onFailure(error);
        };
    Consumer<Long> onCommit =
        state.tableLocks.isLoading()
            ? _ -> state.tableLocks.commitLoad(Callback.of(finishCommit, onFailure))
            : finishCommit;
    Transaction current = transaction;
    // The connection may have taken a named lock after its last write.
    Consumer<Callback<Boolean>> fence = hasUncommittedWrites() ? findFence() : null;
    if (current == null) {
      onCommit.accept(state.getPosition());
    } else if (fence == null) {
      current.commit(Callback.of(onCommit, onFailure));
    } else {
      // As a batch of the SELECT that took the snapshot, the fence would move that.
      current.beginStatement(Footprint.LOCK);
      fence.accept(Callback.of(_ -> current.commit(Callback.of(onCommit, onFailure)), onFailure));
    }
  }

  boolean canCommitPart() {
    return transaction != null
        && phase instanceof Active active
        && active.hasWrites()
        && active.earlierRollback() == null
        && savepoints.isEmpty();
  }

  /** Commits the session, and keeps the client's transaction open. See {@link HeldTableLocks}. */
  void commitPart(Callback<Long> callback) {
    Consumer<Long> onCommit =
        position -> {
          state.raisePosition(position);
          closeSession();
          callback.onSuccess(position);
        };
    requireNonNull(transaction).commit(Callback.of(onCommit, callback::onFailure));
  }

  void rollBack() {
    endTransaction(Step.ROLLBACK);
  }

  /** Rolls back, and forgets a failed transaction. */
  void reset() {
    endTransaction(Step.RESET);
  }

  /** Savepoints and characteristics can also precede the transaction. */
  private void endTransaction(Step step) {
    applyEvent(step);
    releaseResources();
  }

  /** Idempotent. */
  private void releaseResources() {
    hasSharedLocks = false;
    savepoints.clear();
    catalogChecks.endTransaction();
    state.tableLocks.endTransaction();
    if (heldPermits != null) {
      heldPermits.releaseAll();
      heldPermits = null;
    }
    releaseSession();
  }

  private void releaseSession() {
    characteristics = TransactionCharacteristics.OF_SESSION;
    hasOpenedSession = false;
    closeSession();
  }

  void createSavepoint(String name) {
    applyEvent(Step.SAVEPOINT);
    if (phase instanceof Active || !(state.getSettings().isAutocommit || isLost())) {
      savepoints.add(name, transaction == null ? Savepoints.START : transaction.createSavepoint());
    }
  }

  void rollbackToSavepoint(String name) {
    applyEvent(Step.ROLLBACK_TO_SAVEPOINT);
    int id = isLostSavepoint(name) ? Savepoints.START : savepoints.removeAfter(name);
    if (transaction != null) {
      transaction.rollbackTo(id == Savepoints.START ? savepoints.getStartId() : id);
    }
  }

  void releaseSavepoint(String name) {
    applyEvent(Step.RELEASE_SAVEPOINT);
    // Django releases a savepoint after ROLLBACK TO, and treats the errors of both alike.
    if (state.getSettings().isAutocommit || !isLostSavepoint(name)) {
      savepoints.removeFrom(name);
    }
  }

  /** Returns whether {@code name} is taken for a savepoint that an earlier rollback has removed. */
  private boolean isLostSavepoint(String name) {
    return TransactionTransitions.acceptsAnySavepoint(phase, state.getSettings().isAutocommit)
        && !savepoints.contains(name);
  }

  /** Lets a read-only transaction run FOR SHARE, which only primaries can serve. */
  private void prepareSharedLocks() {
    if (session != null && transaction == null) {
      throw SqlError.unsupported(
          "FOR SHARE in a read-only transaction that has read from replicas; lock first, or SET read_mode = 'primary'");
    }
    hasSharedLocks = true;
  }

  private void joinTransaction() {
    applyEvent(Step.READ);
    if (!isOpen() && !state.getSettings().isAutocommit) {
      begin(null);
    }
  }

  private ShardSession openSession(boolean writes, Catalog catalog) {
    // BEGIN is never refused: a client that pipelines statements would run them under autocommit.
    DatabaseException refusal = state.loop.admission.findRefusal(writes);
    SessionSettings settings = state.getSettings();
    Cluster cluster = state.loop.cluster;
    minPosition = Math.max(state.getPosition(), catalog.getPosition());
    if (readCut.isSet()) {
      if (refusal != null) {
        throw refusal;
      }
      return attachSession(readCut.getCut().openSession());
    }
    if (writes || readsPrimaries()) {
      if (refusal != null) {
        throw refusal;
      }
      if (heldPermits == null && (phase.hasMode(Mode.READ_WRITE) || hasSharedLocks)) {
        heldPermits = acquirePermit(state.server.transactionPermits);
      }
      transaction =
          cluster.beginTransaction(
              new TransactionOptions(
                  minPosition,
                  settings.lockWaitTimeoutNanos,
                  characteristics.getIsolation(settings),
                  retryState));
      savepoints.setStartId(transaction.createSavepoint());
      return attachSession(transaction);
    }
    ShardSession cut =
        cluster.openCut(
            new CutOptions(
                minPosition,
                settings.maxStalenessNanos,
                settings.replicaRecency,
                !isOpen(),
                createCutOwner()));
    if (refusal != null) {
      // An answer from the cache costs no more than the refusal.
      cut.restrictToCache(refusal);
    }
    return attachSession(cut);
  }

  private ShardSession attachSession(ShardSession opened) {
    session = opened;
    hasOpenedSession = true;
    ReadLog readLog = state.server.readLog;
    if (readLog != null) {
      int connectionId = state.connection.getId();
      opened.setReadListener((shard, replicaId, position) -> {
        if (isQuery) {
          readLog.recordRead(connectionId, position, shard, replicaId);
        }
      });
    }
    return opened;
  }

  private void closeSession() {
    ShardSession closing = session;
    if (transaction != null) {
      closedTransaction = transaction;
      retryState = transaction.getRetryState();
    }
    session = null;
    transaction = null;
    snapshotCatalog = null;
    isPinned = false;
    hasSnapshot = false;
    if (closing != null) {
      closing.close();
    }
  }

  private BudgetReservation acquirePermit(SharedBudget permits) {
    BudgetReservation reservation = new BudgetReservation(permits, state::getBudgetOwner);
    if (!reservation.tryReserve(1)) {
      throw ClusterError.OVERLOADED.toException(
          "Router is overloaded: it has reached its limit of " + permits.getPurpose());
    }
    return reservation;
  }

  private CutOwner createCutOwner() {
    return new CutOwner(state.getUser(), state.connection.getId());
  }
}
