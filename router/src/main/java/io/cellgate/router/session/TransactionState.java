package io.cellgate.router.session;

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
import io.cellgate.router.variables.SessionSettings;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogReader;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.plan.Footprints;
import io.cellgate.sql.plan.Plan;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The transaction of one connection, and the {@link ShardSession} on which its statements run. That
 * session opens with the first statement that reads a table; under autocommit it ends with it.
 */
public final class TransactionState {
  private enum Kind {
    /** No transaction is open. */
    AUTOCOMMIT,
    READ_WRITE,
    READ_ONLY,
    LONG_SNAPSHOT
  }

  final CatalogChecks catalogChecks;
  final RollbackErrors rollbacks;
  public final ReadCut readCut;

  private final SessionState state;
  private final Savepoints savepoints;
  private Kind kind = Kind.AUTOCOMMIT;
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
  private boolean hasWritten;

  /** Whether a read-only transaction has run FOR SHARE. */
  private boolean hasSharedLocks;

  /** Whether the statement that has begun is a SELECT, whose reads go to the read log. */
  private boolean isQuery;

  /** The error that ended a pinned session, while the client may not know that it ended. */
  private @Nullable DatabaseException lossCause;

  TransactionState(SessionState state) {
    this.state = state;
    this.savepoints = new Savepoints(state.connection.getMemoryBudget());
    this.catalogChecks = new CatalogChecks(state);
    this.rollbacks = new RollbackErrors(state);
    this.readCut = new ReadCut(state);
  }

  static DatabaseException createReadOnlyError() {
    return ClusterError.READ_ONLY_TRANSACTION.toException(
        "Cannot execute statement in a READ ONLY transaction");
  }

  public boolean isOpen() {
    return kind != Kind.AUTOCOMMIT;
  }

  /** Returns whether the open transaction's statements run at a cut that is already chosen. */
  public boolean hasFixedCut() {
    return isPinned && transaction == null;
  }

  boolean isLongSnapshot() {
    return kind == Kind.LONG_SNAPSHOT;
  }

  boolean hasUncommittedWrites() {
    return hasWritten && isOpen();
  }

  /** Returns the position of the open transaction's snapshot, or 0 if it has none yet. */
  long getSnapshotPosition() {
    return session == null ? 0 : session.getPosition();
  }

  /** Returns the session of the open long snapshot for a read of metadata, or else null. */
  @Nullable ShardSession beginSnapshotMetadataRead() {
    isQuery = false;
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
    return switch (kind) {
      // MariaDB Connector/J sends neither COMMIT nor ROLLBACK without the flag.
      case AUTOCOMMIT -> rollbacks.isUnacknowledged() ? StatusFlags.IN_TRANSACTION : 0;
      case READ_WRITE -> StatusFlags.IN_TRANSACTION;
      // An account without write rights runs on replicas, although it did not ask for that.
      case READ_ONLY ->
          StatusFlags.IN_TRANSACTION
              | (characteristics.isReadOnly(state.getSettings())
                  ? StatusFlags.IN_READ_ONLY_TRANSACTION
                  : 0);
      case LONG_SNAPSHOT -> StatusFlags.IN_TRANSACTION | StatusFlags.IN_READ_ONLY_TRANSACTION;
    };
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
    if (isOpen()) {
      return kind != Kind.READ_WRITE;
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
    boolean refusesWrites = isReadOnly == null ? isReadOnly() : isReadOnly;
    kind =
        refusesWrites || readCut.isSet() || !state.hasAccess(AccessLevel.READ_WRITE)
            ? Kind.READ_ONLY
            : Kind.READ_WRITE;
    characteristics =
        new TransactionCharacteristics(
            characteristics.getIsolation(state.getSettings()), refusesWrites);
  }

  /** Returns whether {@code retain_snapshot} makes the open or next transaction a long snapshot. */
  boolean needsLongSnapshot() {
    SessionSettings settings = state.getSettings();
    if (!settings.retainsSnapshot
        || settings.readsPrimaries
        || readCut.isSet()
        || session != null
        || isLost()
        || !state.hasAccess(AccessLevel.READ_ONLY)) {
      return false;
    }
    return isOpen()
        ? kind == Kind.READ_ONLY && !hasSharedLocks
        : !settings.isAutocommit && (isReadOnly() || !state.hasAccess(AccessLevel.READ_WRITE));
  }

  /** {@code isReadOnly} is as in {@link #begin}, and matters only to a chained transaction. */
  void beginLongSnapshot(@Nullable Boolean isReadOnly, Callback<Long> callback) {
    acquirePermit(state.server.longSnapshotPermits);
    begin(isReadOnly);
    kind = Kind.LONG_SNAPSHOT;
    Catalog cached = state.getCatalog();
    minPosition = Math.max(state.getPosition(), cached.getPosition());
    state.loop.cluster.openLongSnapshot(
        new CutOptions(minPosition, state.getSettings().maxStalenessNanos, createCutOwner()),
        Callback.of(
            snapshot -> attachLongSnapshot(snapshot, cached, callback),
            error -> endWithError(error, callback)));
  }

  /** The cut of {@code snapshot} includes {@code cached}, and possibly later DDL. */
  private void attachLongSnapshot(ShardSession snapshot, Catalog cached, Callback<Long> callback) {
    Consumer<Catalog> onCatalog =
        catalog -> {
          attachSession(snapshot);
          snapshotCatalog = catalog;
          isPinned = true;
          state.raisePosition(snapshot.getPosition());
          if (state.connection.isClosed()) {
            clearTransaction();
          }
          callback.onSuccess(state.getPosition());
        };
    Consumer<DatabaseException> onFailure =
        error -> {
          snapshot.close();
          endWithError(error, callback);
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
    if (access == Plan.Access.LOCK && isOpen() && kind != Kind.READ_WRITE) {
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
    hasWritten |= access == Plan.Access.WRITE;
    startStatement(current, Footprints.findFootprint(plan));
    return subset == null ? current : subset;
  }

  /** Returns the batch that must precede a write under a named lock, or null. */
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
    if (access == DictionaryAccess.NONE || isLost() || rollbacks.isUnacknowledged()) {
      return null;
    }
    joinTransaction();
    if (!isOpen()) {
      clearTransaction();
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
    } else {
      clearTransaction();
    }
  }

  /**
   * Undoes the statement that has begun. Returns true if it can run again as if for the first time,
   * in which case the caller does that or calls {@link RollbackErrors#reportFailure}.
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
      closeSession();
      lossCause = error;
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
    if (session != null) {
      session.endStatement();
    }
  }

  /** Delays {@code response} until other connections can take the locks that it reports free. */
  void whenLocksReleased(Runnable response) {
    Transaction releasing = closedTransaction == null ? transaction : closedTransaction;
    closedTransaction = null;
    if (releasing == null) {
      response.run();
    } else {
      releasing.whenLocksReleased(response);
    }
  }

  /** An error such as a duplicate key is a result, so its locks and snapshot must last. */
  private boolean revealsRows(DatabaseException error) {
    return transaction != null
        && transaction.isActive()
        && transaction.getPosition() != 0
        && Arrays.stream(ClusterError.values()).noneMatch(error::hasCode);
  }

  /** Returns whether the open transaction may write, or else the one that a query would open. */
  boolean isReadWrite() {
    return isOpen()
        ? kind == Kind.READ_WRITE
        : !state.getSettings().isAutocommit
            && !isReadOnly()
            && state.hasAccess(AccessLevel.READ_WRITE);
  }

  /**
   * Ends an autocommit statement that has failed, and the open transaction if {@code isRollback}.
   */
  void endAfterFailure(boolean isRollback) {
    if (isOpen() ? isRollback : hasOpenedSession) {
      clearTransaction();
    }
  }

  /** Opens a transaction whose next statement, COMMIT or BEGIN gets 1213. */
  void beginLost(DatabaseException cause) {
    begin(null);
    lossCause = cause;
  }

  boolean isLost() {
    return lossCause != null;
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
    rollbacks.recordCommitAttempt();
    checkNotLost();
    rollbacks.checkCommit();
    if (transaction != null) {
      Consumer<Long> onCommit =
          position -> {
            state.raisePosition(position);
            rollbacks.recordCommit(hasWritten);
            clearTransaction();
            callback.onSuccess(position);
          };
      Consumer<DatabaseException> onFailure =
          error -> {
            // Otherwise RollbackErrors ends the transaction, since it needs to know its kind.
            if (!error.isRollback()) {
              clearTransaction();
            }
            callback.onFailure(error);
          };
      transaction.commit(Callback.of(onCommit, onFailure));
      return;
    }
    clearTransaction();
    callback.onSuccess(state.getPosition());
  }

  /** Commits for BEGIN and SET autocommit, which pass the characteristics on, as in MySQL. */
  public void commitKeepingCharacteristics(Callback<Long> callback) {
    TransactionCharacteristics kept = characteristics;
    commit(
        Callback.of(
            position -> {
              characteristics = kept;
              callback.onSuccess(position);
            },
            callback::onFailure));
  }

  /** Ends the transaction at the client's request, and rolls back what is not committed. */
  void end() {
    rollbacks.clearRollback();
    clearTransaction();
  }

  /** Idempotent. */
  private void clearTransaction() {
    kind = Kind.AUTOCOMMIT;
    characteristics = TransactionCharacteristics.OF_SESSION;
    hasOpenedSession = false;
    hasWritten = false;
    hasSharedLocks = false;
    lossCause = null;
    savepoints.clear();
    catalogChecks.endTransaction();
    if (heldPermits != null) {
      heldPermits.releaseAll();
      heldPermits = null;
    }
    closeSession();
  }

  void createSavepoint(String name) {
    if (isLost()) {
      // TypeORM answers an error with ROLLBACK, and then commits each later nested transaction.
      return;
    }
    if (isOpen() || !state.getSettings().isAutocommit) {
      savepoints.add(name, transaction == null ? Savepoints.START : transaction.createSavepoint());
    }
  }

  void rollbackToSavepoint(String name) {
    checkNotLost();
    if (rollbacks.tryResumeTransaction()) {
      return;
    }
    int id = savepoints.removeAfter(name);
    if (transaction != null) {
      transaction.rollbackTo(id == Savepoints.START ? savepoints.getStartId() : id);
    }
  }

  void releaseSavepoint(String name) {
    checkNotLost();
    savepoints.removeFrom(name);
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
    checkNotLost();
    rollbacks.checkTableAccess();
    if (!isOpen() && !state.getSettings().isAutocommit) {
      begin(null);
    }
  }

  /** Without this error, a client that retried one statement would commit half a transaction. */
  private void checkNotLost() {
    DatabaseException cause = lossCause;
    if (cause != null) {
      throw RollbackErrors.createRepeatedError(cause);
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
      if (heldPermits == null && (kind == Kind.READ_WRITE || hasSharedLocks)) {
        acquirePermit(state.server.transactionPermits);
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

  private void endWithError(DatabaseException error, Callback<Long> callback) {
    clearTransaction();
    callback.onFailure(error);
  }

  private void acquirePermit(SharedBudget permits) {
    BudgetReservation reservation = new BudgetReservation(permits, state::getBudgetOwner);
    if (!reservation.tryReserve(1)) {
      throw ClusterError.OVERLOADED.toException(
          "Router is overloaded: it has reached its limit of " + permits.getPurpose());
    }
    heldPermits = reservation;
  }

  private CutOwner createCutOwner() {
    return new CutOwner(state.getUser(), state.connection.getId());
  }
}
