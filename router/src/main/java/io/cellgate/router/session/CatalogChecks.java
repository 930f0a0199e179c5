package io.cellgate.router.session;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.error.ErrorCode;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.mysql.ProtocolError;
import io.cellgate.router.variables.SessionSettings;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogReader;
import io.cellgate.sql.catalog.TableGuard;
import io.cellgate.sql.plan.Plan;
import io.cellgate.sql.program.GuardedTable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes the catalog part of one connection's cut where no shard does. A shard checks the table
 * versions of each program that it runs; every other outcome rests on the router's cached catalog,
 * which must be read again before the client sees that outcome.
 *
 * <p>The reads use sessions of their own. So they take no snapshot for the open transaction, as a
 * statement that reads no row takes none in InnoDB.
 */
final class CatalogChecks {
  /** After these, a statement that suits a change acknowledged just now must work at once. */
  private static final List<ErrorCode> MISSING_CHANGE_ERRORS =
      List.of(
          ClusterError.SCHEMA_CHANGED,
          SqlError.UNKNOWN_DATABASE,
          SqlError.UNKNOWN_TABLE,
          SqlError.UNKNOWN_COLUMN,
          SqlError.TABLE_LOCKED,
          SqlError.INVALID_VIEW,
          SqlError.UNKNOWN_INDEX);

  private final SessionState state;

  /** The versions of the tables that the open transaction has used, or null if there are none. */
  private @Nullable Map<TableName, TableGuard> usedTables;

  /** Joins the token when the open transaction ends, since its snapshot may be older. */
  private long deferredPosition;

  CatalogChecks(SessionState state) {
    this.state = state;
  }

  /** Returns whether a different catalog could change the outcome of {@code statement}. */
  static boolean dependsOnCatalog(Statement statement) {
    return !(statement instanceof Select select)
        || !select.extensions().nested().tables().isEmpty()
        || !(select.from() == null || select.from() instanceof TableSource.Inline);
  }

  /** Returns whether {@code error} is about the statement, and not about the cluster or session. */
  static boolean isStatementError(DatabaseException error) {
    return error.hasCode(ClusterError.UNSUPPORTED)
        || Arrays.stream(ClusterError.values()).noneMatch(error::hasCode);
  }

  /**
   * Returns a catalog that includes the token, and is as fresh as the rows of {@code statement}
   * would be.
   */
  void readCatalog(Statement statement, Callback<Catalog> callback) {
    if (needsPrimary(statement)) {
      readFromPrimary(_ -> false, callback);
    } else {
      readFromReplicas(callback);
    }
  }

  /** Like {@link #readCatalog}, and includes every acknowledged change while a primary answers. */
  void readNewestCatalog(Callback<Catalog> callback) {
    readFromPrimary(_ -> !readsNewestRows(), callback);
  }

  /**
   * Like {@link #readCatalog}, after {@code statement} has failed with {@code error} on the catalog
   * of {@code generation}. The error stands if the result has the same generation.
   */
  void readCatalogAfterError(
      Statement statement, DatabaseException error, long generation, Callback<Catalog> callback) {
    if (MISSING_CHANGE_ERRORS.stream().anyMatch(error::hasCode)) {
      readFromPrimary(catalog -> catalog.getGeneration() != generation, callback);
    } else {
      readCatalog(statement, callback);
    }
  }

  /**
   * A write has no result columns, and a shard checks each execution, so replicas suffice for it.
   */
  void readCatalogToPrepare(Statement statement, Callback<Catalog> callback) {
    if (!dependsOnCatalog(statement)) {
      callback.onSuccess(state.transaction.getCatalog());
    } else if (statement instanceof Select) {
      readCatalog(statement, callback);
    } else {
      readFromReplicas(Callback.of(callback::onSuccess, _ -> readCatalog(statement, callback)));
    }
  }

  /** Returns the position of a cut that is as fresh as a read of this connection would be now. */
  void chooseCut(Callback<Long> callback) {
    // A strong read checks only the keys that it reads, so the cut itself must have no staleness.
    SessionSettings settings = state.getSettings();
    CatalogReader.findCutPosition(
        state.loop.cluster,
        readsNewestRows()
            ? new CutOptions(state.getPosition(), 0, CutOptions.Recency.STRONG, false)
            : new CutOptions(
                state.getPosition(), settings.maxStalenessNanos, settings.replicaRecency, false),
        callback);
  }

  boolean hasUncheckedToken() {
    return !state.server.catalogs.includesPosition(state.getRequestedPosition());
  }

  /** Makes the router's cached accounts include the token that the client has presented. */
  void readAccountsAtToken(Callback<Catalog> callback) {
    state.server.catalogs.refreshFromReplicas(
        state.loop.cluster, state.loop.loop, createCutOptions(), callback);
  }

  /** Returns a catalog that decides whether the database {@code name} exists. */
  void readCatalogForDatabase(String name, boolean isLogin, Callback<Catalog> callback) {
    Consumer<Catalog> confirmAbsence =
        catalog -> {
          if (catalog.hasDatabase(name)) {
            callback.onSuccess(catalog);
          } else {
            readFromPrimary(newer -> newer.hasDatabase(name), callback);
          }
        };
    Catalog cached = state.transaction.getCatalog();
    boolean needsCheck =
        cached.hasDatabase(name) && !cached.isVirtual(name) && !state.transaction.hasFixedCatalog();
    if (needsCheck && !state.server.catalogs.isRecent(state.loop.cluster, state.loop.loop)) {
      checkCachedDatabase(name, isLogin, cached, callback);
    } else if (cached.getPosition() >= state.getPosition()) {
      confirmAbsence.accept(cached);
    } else {
      Consumer<DatabaseException> useCached =
          error -> {
            if (!cached.hasDatabase(name)) {
              callback.onFailure(error);
            } else if (needsCheck && hasUncheckedToken()) {
              checkCachedDatabase(name, isLogin, cached, callback);
            } else {
              callback.onSuccess(cached);
            }
          };
      readFromReplicas(Callback.of(confirmAbsence, useCached));
    }
  }

  /** Returns {@code cached}, which may be outdated, if its database {@code name} still exists. */
  private void checkCachedDatabase(
      String name, boolean isLogin, Catalog cached, Callback<Catalog> callback) {
    Consumer<Boolean> onResult =
        exists -> {
          if (exists) {
            callback.onSuccess(cached);
          } else {
            callback.onFailure(
                SqlError.UNKNOWN_DATABASE.toException("Unknown database '" + name + "'"));
          }
        };
    Consumer<DatabaseException> onFailure =
        error -> {
          String current = state.getDatabase();
          if (isLogin && state.hasAccess(AccessLevel.ADMIN)) {
            // An administrator must be able to inspect a router that is cut off.
            callback.onSuccess(cached);
          } else if (current == null || current.equals(name)) {
            callback.onFailure(error);
          } else {
            // A pool discards the error of its USE, and would lend the connection with another
            // database.
            state.connection.closeWithError(
                ProtocolError.SERVER_SHUTDOWN.toException(
                    "This router cannot check database '%s' now (%d: %s); connect again"
                        .formatted(name, error.getCode(), error.getMessage())));
          }
        };
    state.server.catalogs.checkDatabase(
        state.loop.cluster,
        state.loop.loop,
        createCutOptions(),
        name,
        Callback.of(onResult, onFailure));
  }

  /**
   * Returns a primary's catalog, or else that of the replicas if {@code isSufficient} accepts it.
   */
  private void readFromPrimary(Predicate<Catalog> isSufficient, Callback<Catalog> callback) {
    if (state.transaction.hasFixedCatalog()) {
      callback.onSuccess(state.transaction.getCatalog());
    } else {
      state.server.catalogs.refresh(
          state.loop.cluster,
          state.loop.loop,
          createCutOptions(),
          isSufficient,
          coverByToken(callback));
    }
  }

  private void readFromReplicas(Callback<Catalog> callback) {
    if (state.transaction.hasFixedCatalog()) {
      callback.onSuccess(state.transaction.getCatalog());
    } else {
      state.server.catalogs.refreshFromReplicas(
          state.loop.cluster, state.loop.loop, createCutOptions(), coverByToken(callback));
    }
  }

  /**
   * Throws error 1412 if the open transaction has used another version of a table of {@code plan}.
   * MySQL would have made the DDL wait, so no level lets a transaction see both versions.
   */
  void checkUsedTables(Plan plan) {
    if (usedTables == null) {
      return;
    }
    for (GuardedTable table : plan.tables()) {
      TableGuard used = usedTables.get(getName(table));
      if (used != null && !used.isSameVersion(table.guard())) {
        throw ClusterError.SCHEMA_CHANGED.toException(
            "Table '%s' has changed since this transaction used it; retry the transaction"
                .formatted(table.definition().name()));
      }
    }
  }

  void recordUsedTables(Plan plan) {
    if (state.transaction.isOpen()) {
      if (usedTables == null) {
        usedTables = new HashMap<>();
      }
      for (GuardedTable table : plan.tables()) {
        usedTables.put(getName(table), table.guard());
      }
    }
  }

  void deferPosition(long position) {
    deferredPosition = Math.max(deferredPosition, position);
  }

  /** Returns whether the open transaction has used the table that is stored as {@code name}. */
  boolean hasUsedTable(TableName name) {
    return usedTables != null && usedTables.containsKey(name);
  }

  void endTransaction() {
    state.temporaryTables.releaseDroppedTables(_ -> false);
    usedTables = null;
    state.raisePosition(deferredPosition);
    deferredPosition = 0;
  }

  private boolean needsPrimary(Statement statement) {
    return readsNewestRows()
        || !(statement instanceof Select select && select.getLockClauses().isEmpty());
  }

  private boolean readsNewestRows() {
    return state.transaction.readsPrimaries()
        || state.getSettings().replicaRecency == CutOptions.Recency.STRONG;
  }

  private CutOptions createCutOptions() {
    return new CutOptions(state.getPosition(), state.getSettings().maxStalenessNanos);
  }

  /** What the client learns from a catalog must also hold wherever it presents its token. */
  private Callback<Catalog> coverByToken(Callback<Catalog> callback) {
    return Callback.of(
        catalog -> {
          if (state.transaction.isOpen()) {
            deferPosition(catalog.getPosition());
          } else {
            state.raisePosition(catalog.getPosition());
          }
          callback.onSuccess(catalog);
        },
        callback::onFailure);
  }

  /** Returns the stored name, since a temporary table can have the name of a permanent one. */
  private TableName getName(GuardedTable table) {
    TableName name = new TableName(table.definition().database(), table.definition().name());
    TableName storedName = state.temporaryTables.findStoredName(name);
    return storedName != null && state.getCatalog().isTemporary(table.definition().id())
        ? storedName
        : name;
  }
}
