package io.cellgate.sql.catalog;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.schema.IndexDefinition;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs DDL. Each change is one transaction over all shards, and a lock on shard 0 serializes them.
 * A new index takes two, around its backfill; between them it is maintained but not read.
 */
public final class DdlExecutor {
  static final int LOCK_SHARD = 0;

  private static final Logger LOGGER = LoggerFactory.getLogger(DdlExecutor.class);
  private static final List<ClusterError> RETRYABLE_ERRORS = List.of(ClusterError.CONFLICT);

  /** Completing or dropping a new index is idempotent, and is worth waiting for a failover. */
  static final List<ClusterError> TRANSIENT_ERRORS =
      List.of(
          ClusterError.CONFLICT,
          ClusterError.LOCK_WAIT_TIMEOUT,
          ClusterError.OVERLOADED,
          ClusterError.NO_PRIMARY,
          ClusterError.NOT_FRESH,
          ClusterError.OUTCOME_UNKNOWN);

  private final Cluster cluster;
  private final EventLoop loop;
  private final CatalogCache cache;

  /** What an edit returned, and the position of a cut that includes the edit. */
  private record Commit<T>(T result, long position) {}

  /** {@code build} is null unless the statement has added indexes to a table. */
  private record StatementEdit(@Nullable IndexBuild build, long affectedRows, Warnings warnings) {}

  public DdlExecutor(Cluster cluster, EventLoop loop, CatalogCache cache) {
    this.cluster = cluster;
    this.loop = loop;
    this.cache = cache;
  }

  /** Runs {@code statement} and updates the cache. */
  public Cancellable execute(
      DdlStatement statement,
      @Nullable String currentDatabase,
      String currentUser,
      Callback<DdlResult> callback) {
    return execute(statement, currentDatabase, currentUser, true, callback);
  }

  /** Unless {@code checksTableSizes}, CREATE TABLE accepts rows and keys above MySQL's limits. */
  public Cancellable execute(
      DdlStatement statement,
      @Nullable String currentDatabase,
      String currentUser,
      boolean checksTableSizes,
      Callback<DdlResult> callback) {
    DdlOperation operation = new DdlOperation(cluster, loop);
    LocalDateTime statementTime = LocalDateTime.now(ZoneOffset.UTC);
    Function<CatalogEditor, StatementEditor> createEditor =
        editor ->
            new StatementEditor(
                editor, currentDatabase, currentUser, statementTime, checksTableSizes);
    Consumer<Commit<StatementEdit>> onCommit =
        commit -> {
          StatementEdit edit = commit.result();
          Callback<Long> respond =
              Callback.of(
                  position ->
                      callback.onSuccess(
                          new DdlResult(position, edit.affectedRows(), edit.warnings())),
                  callback::onFailure);
          IndexBuild build = edit.build();
          if (build == null) {
            respond.onSuccess(commit.position());
            return;
          }
          buildIndexes(
              operation,
              build,
              commit.position(),
              editor -> createEditor.apply(editor).completeStatement(statement, build),
              respond);
        };
    Consumer<Consumer<DatabaseException>> applyStatement =
        onFailure ->
            changeCatalog(
                operation,
                RETRYABLE_ERRORS,
                editor -> applyStatement(createEditor.apply(editor), statement),
                Callback.of(onCommit, onFailure));
    applyStatement.accept(error -> {
      if (error.hasCode(ClusterError.SCHEMA_CHANGED)) {
        repairCatalog(
            Callback.of(_ -> applyStatement.accept(callback::onFailure), callback::onFailure));
      } else {
        callback.onFailure(error);
      }
    });
    return operation::cancel;
  }

  /**
   * Gives all shards and the cache one catalog again, if a forced recovery has made them differ,
   * and returns it. Indexes whose entries were lost are then built again in the background.
   */
  public void repairCatalog(Callback<Catalog> callback) {
    Consumer<CatalogRepair.Result> onRepaired =
        result -> {
          Catalog catalog = cache.publishCatalog(result.catalog());
          result.builds().forEach(build -> rebuildIndexes(build, catalog.getPosition(), () -> {}));
          callback.onSuccess(catalog);
        };
    new DdlOperation(cluster, loop)
        .<CatalogRepair.Result>runTransaction(
            cache.getCatalog().getPosition(),
            Sessions.LOCK_WAIT_TIMEOUT_NANOS,
            RETRYABLE_ERRORS,
            (transaction, attempt) ->
                new CatalogRepair(transaction, cluster.getShardCount(), cache.getCatalog(), attempt)
                    .start(),
            Callback.of(onRepaired, callback::onFailure));
  }

  /** An index that fails stays unreadable, so that SHOW INDEX tells the operator about it. */
  void rebuildIndexes(IndexBuild build, long position, Runnable onCompletion) {
    List<String> names = build.indexes().stream().map(IndexDefinition::name).toList();
    completeIndexes(
        new DdlOperation(cluster, loop),
        build,
        List.of(),
        position,
        editor -> editor.completeBuild(build),
        Callback.of(
            _ -> {
              LOGGER.info("Rebuilt indexes {} of table id {}", names, build.tableId());
              onCompletion.run();
            },
            error -> {
              LOGGER.error(
                  "Cannot rebuild indexes {} of table id {}; delete any duplicates, and create them again: {}",
                  names,
                  build.tableId(),
                  error.getMessage());
              onCompletion.run();
            }));
  }

  private static StatementEdit applyStatement(StatementEditor editor, DdlStatement statement) {
    Warnings warnings = new Warnings().setStrict(true);
    Optional<IndexBuild> build = warnings.callCollecting(() -> editor.applyStatement(statement));
    return new StatementEdit(build.orElse(null), editor.getAffectedRows(), warnings);
  }

  private void buildIndexes(
      DdlOperation operation,
      IndexBuild build,
      long position,
      Function<CatalogEditor, IndexBuild> completeBuild,
      Callback<Long> callback) {
    completeIndexes(
        operation,
        build,
        List.of(),
        position,
        completeBuild,
        Callback.of(callback::onSuccess, error -> abortBuild(build, error, callback)));
  }

  private void completeIndexes(
      DdlOperation operation,
      IndexBuild build,
      List<byte[]> checkpoints,
      long position,
      Function<CatalogEditor, IndexBuild> completeBuild,
      Callback<Long> callback) {
    int dataLossCount = cache.getDataLossCount();
    Function<CatalogEditor, IndexBuild> markReadable =
        editor -> {
          if (cache.getDataLossCount() != dataLossCount) {
            throw ClusterError.INTERRUPTED.toException(
                "A forced recovery may have discarded entries of the new index; repeat the statement");
          }
          return completeBuild.apply(editor);
        };
    Consumer<Long> complete =
        backfillPosition ->
            changeCatalog(
                operation,
                TRANSIENT_ERRORS,
                backfillPosition,
                markReadable,
                Callback.of(commit -> callback.onSuccess(commit.position()), callback::onFailure));
    CatalogTable table = cache.getCatalog().findTableById(build.tableId());
    boolean writesGlobalEntries =
        table != null
            && build.indexes().stream().anyMatch(index -> index.isGlobal(table.definition()));
    new IndexBackfill(
            operation,
            build,
            writesGlobalEntries,
            position,
            Callback.of(complete, callback::onFailure))
        .start(checkpoints);
  }

  /** Continues a build that its router has left. Only a duplicate makes this drop the index. */
  void resumeBuild(IndexBuild build, List<byte[]> checkpoints, Callback<Long> callback) {
    completeIndexes(
        new DdlOperation(cluster, loop),
        build,
        checkpoints,
        cache.getCatalog().getPosition(),
        editor -> editor.completeBuild(build),
        Callback.of(
            callback::onSuccess,
            error -> {
              if (error.hasCode(SqlError.DUPLICATE_KEY)) {
                abortBuild(build, error, callback);
              } else {
                callback.onFailure(error);
              }
            }));
  }

  /** Drops the indexes and fails with {@code cause}, unless another router has completed them. */
  void abortBuild(IndexBuild build, DatabaseException cause, Callback<Long> callback) {
    DatabaseException unknownOutcome =
        ClusterError.OUTCOME_UNKNOWN.toException(
            "The index build failed with error %d and could not be undone, so a router will resume it: %s"
                .formatted(cause.getCode(), cause.getMessage()));
    changeCatalog(
        new DdlOperation(cluster, loop),
        RETRYABLE_ERRORS,
        editor -> editor.abortBuild(build),
        Callback.of(
            commit -> {
              if (commit.result()) {
                callback.onFailure(cause);
              } else {
                callback.onSuccess(commit.position());
              }
            },
            _ -> callback.onFailure(build.isResumable() ? unknownOutcome : cause)));
  }

  private <T> void changeCatalog(
      DdlOperation operation,
      List<ClusterError> retryableErrors,
      Function<CatalogEditor, T> edit,
      Callback<Commit<T>> callback) {
    changeCatalog(operation, retryableErrors, 0, edit, callback);
  }

  private <T> void changeCatalog(
      DdlOperation operation,
      List<ClusterError> retryableErrors,
      long minPosition,
      Function<CatalogEditor, T> edit,
      Callback<Commit<T>> callback) {
    operation.runTransaction(
        minPosition,
        Sessions.LOCK_WAIT_TIMEOUT_NANOS,
        retryableErrors,
        (transaction, attempt) ->
            CatalogReader.readStoredCatalog(
                transaction,
                LOCK_SHARD,
                true,
                cache.getCatalog(),
                Callback.of(
                    stored -> commitEdit(transaction, stored, edit, attempt), attempt::onFailure)),
        callback);
  }

  private <T> void commitEdit(
      Transaction transaction,
      CatalogReader.Result stored,
      Function<CatalogEditor, T> edit,
      Callback<Commit<T>> callback) {
    if (stored.hasLostChanges()) {
      callback.onFailure(CatalogRepair.createMismatchError());
      return;
    }
    Catalog locked = stored.newest();
    cache.publishCatalog(locked);
    CatalogEditor editor = new CatalogEditor(locked, transaction.getPosition());
    T result;
    try {
      result = edit.apply(editor);
    } catch (DatabaseException error) {
      callback.onFailure(error);
      return;
    }
    CatalogChange change = new CatalogChange(locked, editor);
    if (change.isEmpty()) {
      callback.onSuccess(new Commit<>(result, locked.getPosition()));
      return;
    }
    transaction.executeAndCommit(
        change.createRequests(IntStream.range(0, cluster.getShardCount())),
        Callback.of(
            _ -> {
              cache.publishCatalog(
                  new Catalog(
                      editor.getGeneration(), transaction.getPosition(), editor.getObjects()));
              callback.onSuccess(new Commit<>(result, transaction.getPosition()));
            },
            callback::onFailure));
  }
}
