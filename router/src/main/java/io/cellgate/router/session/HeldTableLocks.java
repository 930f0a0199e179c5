package io.cellgate.router.session;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.DdlExecutor;
import io.cellgate.sql.catalog.TableLock;
import io.cellgate.sql.plan.Plan;
import io.cellgate.sql.program.GuardedTable;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tables that one connection has locked with LOCK TABLES, and its view of others' locks. */
final class HeldTableLocks {
  private static final long RENEWAL_INTERVAL_NANOS = TableLock.LEASE.toNanos() / 3;

  private final SessionState state;
  private List<TableName> tables = List.of();
  private long ownerId;
  private long renewalNanos;
  private boolean isRemovingExpiredLocks;

  HeldTableLocks(SessionState state) {
    this.state = state;
  }

  boolean isEmpty() {
    return tables.isEmpty();
  }

  /** Locks {@code names}, whose default is {@code database}. The connection holds no lock. */
  void acquire(List<TableName> names, @Nullable String database, Callback<Long> callback) {
    List<TableName> qualifiedNames =
        names.stream()
            .map(name ->
                new TableName(Catalog.resolveDatabaseName(name.database(), database), name.name()))
            .toList();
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
            changeLocks(List.of(), false, Callback.of(_ -> {}, _ -> {}));
          }
          callback.onFailure(error);
        };
    changeLocks(qualifiedNames, false, Callback.of(onLocked, onFailure));
  }

  boolean isRenewalDue() {
    return !tables.isEmpty() && state.loop.loop.nanoTime() - renewalNanos >= 0;
  }

  void renew(Callback<Long> callback) {
    changeLocks(tables, true, callback);
  }

  void release(Callback<Long> callback) {
    if (tables.isEmpty()) {
      callback.onSuccess(0L);
      return;
    }
    tables = List.of();
    changeLocks(tables, false, callback);
  }

  /** If this fails, the locks expire. */
  void releaseInBackground() {
    if (!tables.isEmpty()) {
      release(Callback.of(_ -> {}, _ -> {}));
    }
  }

  /** Throws unless the locks in {@code catalog} let this connection run {@code plan}. */
  void checkPlan(Plan plan, Catalog catalog) {
    if (tables.isEmpty() && !catalog.hasLocks()) {
      return;
    }
    for (GuardedTable table : plan.tables()) {
      TableLock lock = catalog.findLock(table.definition().id());
      if (!tables.isEmpty()) {
        if (lock == null || lock.ownerId() != ownerId) {
          throw TableLock.createNotLockedError(table.definition().name());
        }
      } else if (lock != null) {
        // A standby follows the locks of its source, whose positions it does not share.
        if (!catalog.isReadOnly()) {
          removeIfExpired(lock);
        }
        throw TableLock.createLockedError(table.definition().name());
      }
    }
  }

  /** The owner's router may have crashed. */
  private void removeIfExpired(TableLock lock) {
    if (!isRemovingExpiredLocks && lock.expiryPosition() <= state.loop.cluster.chooseCut(0)) {
      isRemovingExpiredLocks = true;
      Runnable onEnd = () -> isRemovingExpiredLocks = false;
      changeLocks(List.of(), false, Callback.of(_ -> onEnd.run(), _ -> onEnd.run()));
    }
  }

  private void changeLocks(List<TableName> names, boolean isRenewal, Callback<Long> callback) {
    renewalNanos = state.loop.loop.nanoTime() + RENEWAL_INTERVAL_NANOS;
    new DdlExecutor(state.loop.cluster, state.loop.loop, state.server.catalogs)
        .execute(
            new DdlStatement.ChangeTableLocks(ownerId, names, isRenewal),
            null,
            state.getUser(),
            Callback.of(result -> callback.onSuccess(result.position()), callback::onFailure));
  }
}
