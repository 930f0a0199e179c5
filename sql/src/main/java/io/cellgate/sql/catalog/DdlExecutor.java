package io.cellgate.sql.catalog;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.ast.DdlStatement;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs DDL. Each change is one transaction over all shards, and a lock on shard 0 serializes them.
 * A new index takes two, around its backfill; between them it is maintained but not read.
 */
public final class DdlExecutor {
  private static final int LOCK_SHARD = 0;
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

  public DdlExecutor(Cluster cluster, EventLoop loop, CatalogCache cache) {
    this.cluster = cluster;
    this.loop = loop;
    this.cache = cache;
  }

  /** Runs {@code statement}, updates the cache, and returns the position for the caller's token. */
  public Cancellable execute(
      DdlStatement statement,
      @Nullable String currentDatabase,
      String currentUser,
      Callback<Long> callback) {
    DdlOperation operation = new DdlOperation(cluster, loop);
    changeCatalog(
        operation,
        RETRYABLE_ERRORS,
        editor ->
            new StatementEditor(editor, currentDatabase, currentUser).applyStatement(statement),
        Callback.of(
            commit ->
                commit
                    .result()
                    .ifPresentOrElse(
                        build -> buildIndexes(operation, build, commit.position(), callback),
                        () -> callback.onSuccess(commit.position())),
            callback::onFailure));
    return operation::cancel;
  }

  private void buildIndexes(
      DdlOperation operation, IndexBuild build, long position, Callback<Long> callback) {
    Consumer<DatabaseException> abort =
        error -> dropIndexes(build, () -> callback.onFailure(error));
    Consumer<Long> complete =
        backfillPosition ->
            changeCatalog(
                operation,
                TRANSIENT_ERRORS,
                backfillPosition,
                editor -> editor.completeBuild(build),
                Callback.of(commit -> callback.onSuccess(commit.position()), abort));
    new IndexBackfill(operation, build, position, Callback.of(complete, abort)).start();
  }

  /** If this fails too, the indexes stay unreadable until a later statement replaces them. */
  private void dropIndexes(IndexBuild build, Runnable onCompletion) {
    changeCatalog(
        new DdlOperation(cluster, loop),
        RETRYABLE_ERRORS,
        editor -> editor.abortBuild(build),
        Callback.of(_ -> onCompletion.run(), _ -> onCompletion.run()));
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
            CatalogReader.readCatalog(
                transaction,
                LOCK_SHARD,
                true,
                cache.getCatalog(),
                Callback.of(
                    locked -> commitEdit(transaction, locked, edit, attempt), attempt::onFailure)),
        callback);
  }

  private <T> void commitEdit(
      Transaction transaction,
      Catalog locked,
      Function<CatalogEditor, T> edit,
      Callback<Commit<T>> callback) {
    cache.publishCatalog(locked);
    CatalogEditor editor = new CatalogEditor(locked);
    T result;
    try {
      result = edit.apply(editor);
    } catch (DatabaseException error) {
      callback.onFailure(error);
      return;
    }
    CatalogChange change = new CatalogChange(locked, editor.getObjects());
    if (change.isEmpty()) {
      callback.onSuccess(new Commit<>(result, locked.getPosition()));
      return;
    }
    transaction.executeAndCommit(
        change.createRequests(cluster.getShardCount()),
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
