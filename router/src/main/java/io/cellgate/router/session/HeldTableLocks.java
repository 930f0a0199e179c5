package io.cellgate.router.session;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.DdlStatement.ChangeTableLocks.Action;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.DdlExecutor;
import io.cellgate.sql.catalog.EmptyTableScan;
import io.cellgate.sql.catalog.TableLock;
import io.cellgate.sql.plan.Plan;
import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tables that one connection has locked with LOCK TABLES, and its view of others' locks. */
final class HeldTableLocks {
  private static final long RENEWAL_INTERVAL_NANOS = TableLock.LEASE.toNanos() / 3;
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /**
   * A dump without autocommit loads a table in one transaction, which can exceed any limit. The
   * lock hides the table, so its rows are stored in parts. See journal/dump-table-locks.md.
   */
  private enum LoadPhase {
    NONE,
    /**
     * Emptying the table cannot undo the open transaction: the table had rows before it, or a
     * foreign key has reached another table.
     */
    UNDIVIDED,
    /** The lock is {@link TableLock#isLoading}, or a request for that has been sent. */
    LOADING,
    /** The transaction has not committed, and its lock is being released. */
    ROLLED_BACK
  }

  private final SessionState state;
  private LoadPhase loadPhase = LoadPhase.NONE;
  private List<TableName> tables = List.of();
  private long ownerId;
  private long renewalNanos;
  private boolean isRemovingExpiredLocks;

  /** The catalog of the latest plan, or null if it has no locks. */
  private @Nullable Catalog catalogWithLocks;

  HeldTableLocks(SessionState state) {
    this.state = state;
  }

  boolean isEmpty() {
    return tables.isEmpty();
  }

  /** See {@link SessionState#isMovable}. */
  boolean isMovable() {
    return tables.isEmpty() && !isRemovingExpiredLocks;
  }

  long getOwnerId() {
    return ownerId;
  }

  /**
   * Locks {@code names}, whose default is {@code database}, and answers the statement. It waits for
   * other connections' locks. This connection holds no lock.
   */
  void acquire(List<TableName> names, @Nullable String database, Responder responder) {
    List<TableName> qualifiedNames =
        names.stream()
            .map(name ->
                new TableName(Catalog.resolveDatabaseName(name.database(), database), name.name()))
            .toList();
    long timeoutNanos = state.getSettings().getTableLockTimeoutNanos();
    tryAcquire(qualifiedNames, state.loop.loop.nanoTime() + timeoutNanos, responder);
  }

  private void tryAcquire(List<TableName> qualifiedNames, long deadlineNanos, Responder responder) {
    Callback<Long> callback = responder.continueWith(_ -> responder.sendOk());
    ownerId = state.loop.loop.getRandom().nextLong();
    Consumer<Long> onLocked =
        position -> {
          tables = qualifiedNames;
          if (state.connection.isClosed()) {
            releaseInBackground();
          }
          callback.onSuccess(position);
        };
    Consumer<DatabaseException> onFailure =
        error -> {
          if (error.hasCode(ClusterError.OUTCOME_UNKNOWN)) {
            changeLocks(List.of(), Action.ACQUIRE, Callback.of(_ -> {}, _ -> {}));
          }
          if (error.hasCode(SqlError.TABLE_LOCKED)) {
            waitForRelease(qualifiedNames, deadlineNanos, responder);
          } else {
            callback.onFailure(error);
          }
        };
    changeLocks(qualifiedNames, Action.ACQUIRE, Callback.of(onLocked, onFailure));
  }

  /** Polls the cached catalog, since each attempt is a DDL transaction on every shard. */
  private void waitForRelease(
      List<TableName> qualifiedNames, long deadlineNanos, Responder responder) {
    Callback<Boolean> poll =
        responder.continueUnlessAbandoned(_ -> {
          if (state.loop.loop.nanoTime() - deadlineNanos >= 0) {
            throw ClusterError.LOCK_WAIT_TIMEOUT.toException(
                "Lock wait timeout exceeded: another connection has locked the table for longer than lock_wait_timeout");
          } else if (qualifiedNames.stream().anyMatch(this::hasUnexpiredLock)) {
            waitForRelease(qualifiedNames, deadlineNanos, responder);
          } else {
            tryAcquire(qualifiedNames, deadlineNanos, responder);
          }
        });
    state.loop.loop.schedule(POLL_INTERVAL_NANOS, () -> poll.onSuccess(true));
  }

  private boolean hasUnexpiredLock(TableName name) {
    Catalog catalog = state.getCatalog();
    TableDefinition table = catalog.findTable(requireNonNull(name.database()), name.name());
    TableLock lock = table == null ? null : catalog.findLock(table.id());
    return lock != null && lock.expiryPosition() > state.loop.cluster.chooseCut(0);
  }

  boolean isRenewalDue() {
    return !tables.isEmpty() && state.loop.loop.nanoTime() - renewalNanos >= 0;
  }

  void renew(Callback<Long> callback) {
    changeLocks(tables, Action.RENEW, callback);
  }

  void release(Callback<Long> callback) {
    if (tables.isEmpty()) {
      callback.onSuccess(0L);
      return;
    }
    tables = List.of();
    loadPhase = LoadPhase.NONE;
    changeLocks(tables, Action.ACQUIRE, callback);
  }

  /** If this fails, the locks expire. */
  void releaseInBackground() {
    if (!tables.isEmpty()) {
      release(Callback.of(_ -> {}, _ -> {}));
    }
  }

  /** Returns whether {@link #storePart} must precede the next INSERT of a dump. */
  boolean needsPart() {
    return tables.size() == 1
        && (loadPhase == LoadPhase.NONE || loadPhase == LoadPhase.LOADING)
        && state.transaction.canCommitPart()
        && state.namedLocks.isEmpty();
  }

  /** Stores the open transaction's writes, if its rollback can still undo them afterwards. */
  void storePart(Responder responder, Runnable next) {
    Callback<Long> resume = responder.continueWith(_ -> next.run());
    Callback<Long> resumeOrRollBack =
        Callback.of(
            resume::onSuccess,
            error ->
                resume.onFailure(
                    ClusterError.CONFLICT.toException(
                        "Transaction was rolled back, because its earlier rows could not be stored (%d: %s)"
                            .formatted(error.getCode(), error.getMessage()))));
    if (loadPhase == LoadPhase.LOADING) {
      state.transaction.commitPart(resumeOrRollBack);
      return;
    }
    Catalog catalog = state.getCatalog();
    long tableId =
        catalog.listLockedTables().stream()
            .map(TableDefinition::id)
            .filter(id -> requireNonNull(catalog.findLock(id)).ownerId() == ownerId)
            .findFirst()
            .orElseThrow(() -> TableLock.createNotLockedError(tables.getFirst().name()));
    Consumer<Boolean> beginLoad =
        isEmpty -> {
          loadPhase = isEmpty ? LoadPhase.LOADING : LoadPhase.UNDIVIDED;
          if (isEmpty) {
            changeLocks(tables, Action.BEGIN_LOAD, resumeOrRollBack);
          } else {
            next.run();
          }
        };
    EmptyTableScan.start(
        state.loop.cluster,
        catalog,
        tableId,
        Math.max(state.getPosition(), catalog.getPosition()),
        responder.continueUnlessAbandoned(beginLoad));
  }

  boolean isLoading() {
    return loadPhase == LoadPhase.LOADING;
  }

  /** Commits the transaction that {@link #isLoading}, once its last part is stored. */
  void commitLoad(Callback<Long> callback) {
    changeLocks(
        tables,
        Action.COMMIT_LOAD,
        Callback.of(
            position -> {
              loadPhase = LoadPhase.NONE;
              callback.onSuccess(position);
            },
            error ->
                callback.onFailure(
                    ClusterError.OUTCOME_UNKNOWN.toException(
                        "The table has all rows of the transaction or none (%d: %s)"
                            .formatted(error.getCode(), error.getMessage())))));
  }

  /** Discards the parts of a transaction that has ended without {@link #commitLoad}. */
  void endTransaction() {
    if (loadPhase == LoadPhase.UNDIVIDED) {
      loadPhase = LoadPhase.NONE;
    } else if (loadPhase == LoadPhase.LOADING) {
      loadPhase = LoadPhase.ROLLED_BACK;
      changeLocks(List.of(), Action.ACQUIRE, Callback.of(_ -> {}, _ -> {}));
    }
  }

  /** Throws unless the locks in {@code catalog} let this connection run {@code plan}. */
  void checkPlan(Plan plan, Catalog catalog) {
    catalogWithLocks = catalog.hasLocks() ? catalog : null;
    if (tables.isEmpty() && !catalog.hasLocks()) {
      return;
    }
    for (GuardedTable table : plan.tables()) {
      TableLock lock = catalog.findLock(table.definition().id());
      if (!tables.isEmpty()) {
        if (lock == null || lock.ownerId() != ownerId || loadPhase == LoadPhase.ROLLED_BACK) {
          throw TableLock.createNotLockedError(table.definition().name());
        }
      } else if (lock != null) {
        // A standby follows the locks of its source, whose positions it does not share.
        if (!catalog.isReadOnly()) {
          removeIfExpired(lock);
        }
        throw lock.createLockedError(table.definition().name());
      }
    }
  }

  /**
   * Throws error 1027 if another connection has locked {@code table}, which a foreign key of the
   * latest plan must access. No row lock protects the stored parts of a load. Every lock counts,
   * since {@link TableLock#isLoading} changes without the table's version.
   */
  void checkRelatedTable(TableDefinition table) {
    TableLock lock = catalogWithLocks == null ? null : catalogWithLocks.findLock(table.id());
    if (lock != null && (tables.isEmpty() || lock.ownerId() != ownerId)) {
      // The removal would also release this connection's own locks.
      if (tables.isEmpty()) {
        removeIfExpired(lock);
      }
      throw lock.createLockedError(table.name());
    }
    if (lock == null && !tables.isEmpty()) {
      preventFurtherParts(table);
    }
  }

  /** A part would commit a cascade into {@code table}, which no rollback could undo. */
  private void preventFurtherParts(TableDefinition table) {
    if (loadPhase == LoadPhase.LOADING) {
      throw SqlError.unsupported(
          "a foreign key check or cascade on table '%s' while a dump's transaction loads a locked table; COMMIT first"
              .formatted(table.name()));
    }
    if (loadPhase == LoadPhase.NONE) {
      loadPhase = LoadPhase.UNDIVIDED;
    }
  }

  /** The owner's router may have crashed. */
  private void removeIfExpired(TableLock lock) {
    if (!isRemovingExpiredLocks && lock.expiryPosition() <= state.loop.cluster.chooseCut(0)) {
      isRemovingExpiredLocks = true;
      Runnable onEnd = () -> isRemovingExpiredLocks = false;
      changeLocks(List.of(), Action.ACQUIRE, Callback.of(_ -> onEnd.run(), _ -> onEnd.run()));
    }
  }

  private void changeLocks(List<TableName> names, Action action, Callback<Long> callback) {
    renewalNanos = state.loop.loop.nanoTime() + RENEWAL_INTERVAL_NANOS;
    new DdlExecutor(state.loop.cluster, state.loop.loop, state.server.catalogs)
        .execute(
            new DdlStatement.ChangeTableLocks(ownerId, names, action),
            null,
            state.getUser(),
            Callback.of(result -> callback.onSuccess(result.position()), callback::onFailure));
  }
}
