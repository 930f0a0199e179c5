package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.schema.IndexDefinition;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs DDL. Each change is one transaction over all shards, and a lock on shard 0 serializes them.
 * A change that reads every row takes two, around its {@link SchemaJob}.
 */
public final class DdlExecutor {
  static final int LOCK_SHARD = 0;

  private static final Logger LOGGER = LoggerFactory.getLogger(DdlExecutor.class);
  private static final List<ClusterError> RETRYABLE_ERRORS = List.of(ClusterError.CONFLICT);

  /** A statement or a read of the catalog can be waiting for a repair. */
  private static final int MAX_COPY_PAGES_PER_REPAIR = 64;

  /** Completing a job is idempotent, and is worth waiting for a failover. */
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

  /** Runs first in each transaction in which a statement changes the catalog, and can fail it. */
  @FunctionalInterface
  public interface Fence {
    Fence NONE = (_, callback) -> callback.onSuccess(true);

    void fenceTransaction(Transaction transaction, Callback<Boolean> callback);

    /** Runs later in the fenced {@code transaction}, if that starts {@code job}. */
    default void recordJob(
        Transaction transaction, NamedLockStore.StartedJob job, Callback<Boolean> callback) {
      callback.onSuccess(true);
    }
  }

  /** What an edit returned, and the position of a cut that includes the edit. */
  private record Commit<T>(T result, long position) {}

  /** {@code job} is null unless the statement must read the rows of a table. */
  private record StatementEdit(@Nullable SchemaJob job, long affectedRows, Warnings warnings) {}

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
    return execute(statement, currentDatabase, currentUser, DdlChecks.ALL, callback);
  }

  public Cancellable execute(
      DdlStatement statement,
      @Nullable String currentDatabase,
      String currentUser,
      DdlChecks checks,
      Callback<DdlResult> callback) {
    return execute(statement, currentDatabase, currentUser, checks, Fence.NONE, callback);
  }

  public Cancellable execute(
      DdlStatement statement,
      @Nullable String currentDatabase,
      String currentUser,
      DdlChecks checks,
      Fence fence,
      Callback<DdlResult> callback) {
    DdlOperation operation = new DdlOperation(cluster, loop, fence);
    LocalDateTime statementTime = LocalDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MICROS);
    Function<CatalogEditor, StatementEditor> createEditor =
        editor -> new StatementEditor(editor, currentDatabase, currentUser, statementTime, checks);
    Consumer<Commit<StatementEdit>> onCommit =
        commit -> {
          StatementEdit edit = commit.result();
          Callback<Long> respond =
              Callback.of(
                  position ->
                      callback.onSuccess(
                          new DdlResult(position, edit.affectedRows(), edit.warnings())),
                  callback::onFailure);
          SchemaJob job = edit.job();
          if (job == null) {
            respond.onSuccess(commit.position());
            return;
          }
          runJob(
              operation,
              job,
              List.of(),
              commit.position(),
              editor ->
                  createEditor
                      .apply(editor)
                      .completeStatement((DdlStatement.AlterTable) statement, job),
              Callback.of(
                  respond::onSuccess,
                  error -> {
                    if (CopyBarrier.isTimeout(error)) {
                      respond.onFailure(error);
                    } else {
                      failJob(job, error, respond);
                    }
                  }));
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
   * Commits {@code edit} together with {@code requests}, which run first, and updates the cache.
   */
  void editCatalog(
      List<ShardRequest> requests, Consumer<CatalogEditor> edit, Callback<Catalog> callback) {
    Fence fence =
        requests.isEmpty()
            ? Fence.NONE
            : (transaction, fenced) ->
                transaction.execute(
                    requests, Callback.of(_ -> fenced.onSuccess(true), fenced::onFailure));
    changeCatalog(
        new DdlOperation(cluster, loop, fence),
        RETRYABLE_ERRORS,
        editor -> {
          edit.accept(editor);
          return true;
        },
        Callback.of(_ -> callback.onSuccess(cache.getCatalog()), callback::onFailure));
  }

  /**
   * Gives all shards and the cache one catalog again, if a forced recovery has made them differ,
   * and returns it. Indexes whose entries were lost are then built again in the background.
   */
  public void repairCatalog(Callback<Catalog> callback) {
    repairCatalog(/* hasRepeatedCopies= */ false, callback);
  }

  private void repairCatalog(boolean hasRepeatedCopies, Callback<Catalog> callback) {
    Consumer<CatalogRepair.Result> onRepaired =
        result -> {
          if (!result.lostCopies().isEmpty()) {
            repeatLostCopies(result.lostCopies(), MAX_COPY_PAGES_PER_REPAIR, callback);
            return;
          }
          Catalog catalog = cache.publishCatalog(result.catalog());
          result.jobs().forEach(job -> rebuildIndexes(job, catalog.getPosition(), () -> {}));
          callback.onSuccess(catalog);
        };
    new DdlOperation(cluster, loop)
        .<CatalogRepair.Result>runTransaction(
            cache.getCatalog().getPosition(),
            Sessions.LOCK_WAIT_TIMEOUT_NANOS,
            RETRYABLE_ERRORS,
            (transaction, attempt) ->
                new CatalogRepair(
                        transaction,
                        cluster.getShardCount(),
                        cache.getCatalog(),
                        hasRepeatedCopies,
                        attempt)
                    .start(),
            Callback.of(onRepaired, callback::onFailure));
  }

  /** Then repairs the catalog. Fails after {@code pageCount} pages; the next repair continues. */
  private void repeatLostCopies(List<LostCopy> copies, int pageCount, Callback<Catalog> callback) {
    if (copies.isEmpty()) {
      repairCatalog(/* hasRepeatedCopies= */ true, callback);
      return;
    }
    LostCopy copy = copies.getFirst();
    if (pageCount == 0) {
      callback.onFailure(
          ClusterError.SCHEMA_CHANGED.toException(
              "Shard %d has lost a key change of table '%s' in a forced recovery, and is still copying its rows; retry the statement"
                  .formatted(copy.shard(), copy.target().name())));
      return;
    }
    ShardRequest request = copy.createRequest(cluster.getShardCount());
    new DdlOperation(cluster, loop)
        .<byte[]>runTransaction(
            cache.getCatalog().getPosition(),
            Sessions.LOCK_WAIT_TIMEOUT_NANOS,
            RETRYABLE_ERRORS,
            (transaction, attempt) -> Sessions.executeAndCommit(transaction, request, attempt),
            Callback.of(
                output -> {
                  if (new ByteReader(output).readBoolean()) {
                    repeatLostCopies(copies.subList(1, copies.size()), pageCount, callback);
                  } else {
                    repeatLostCopies(copies, pageCount - 1, callback);
                  }
                },
                callback::onFailure));
  }

  /** An index that fails stays unreadable, so that SHOW INDEX tells the operator about it. */
  void rebuildIndexes(SchemaJob job, long position, Runnable onCompletion) {
    List<String> names =
        Optional.ofNullable(cache.getCatalog().findTableById(job.tableId())).stream()
            .flatMap(table -> table.definition().indexes().stream())
            .filter(job::includes)
            .map(IndexDefinition::name)
            .toList();
    runJob(
        new DdlOperation(cluster, loop),
        job,
        List.of(),
        position,
        editor -> editor.completeIndexes(job),
        Callback.of(
            _ -> {
              LOGGER.info("Rebuilt indexes {} of table id {}", names, job.tableId());
              onCompletion.run();
            },
            error -> {
              LOGGER.error(
                  "Cannot rebuild indexes {} of table id {}; delete any duplicates, and create them again: {}",
                  names,
                  job.tableId(),
                  error.getMessage());
              onCompletion.run();
            }));
  }

  private static StatementEdit applyStatement(StatementEditor editor, DdlStatement statement) {
    Warnings warnings = new Warnings().setStrict(true);
    Optional<SchemaJob> job = warnings.callCollecting(() -> editor.applyStatement(statement));
    return new StatementEdit(job.orElse(null), editor.getAffectedRows(), warnings);
  }

  private void runJob(
      DdlOperation operation,
      SchemaJob job,
      List<JobCheckpoint> checkpoints,
      long position,
      Function<CatalogEditor, SchemaJob> completeJob,
      Callback<Long> callback) {
    int dataLossCount = cache.getDataLossCount();
    Function<CatalogEditor, SchemaJob> completeUnlessLost =
        editor -> {
          if (cache.getDataLossCount() != dataLossCount) {
            throw CatalogRepair.createDataLossError();
          }
          return completeJob.apply(editor);
        };
    Consumer<Long> complete =
        backfillPosition ->
            changeCatalog(
                operation,
                TRANSIENT_ERRORS,
                backfillPosition,
                completeUnlessLost,
                Callback.of(commit -> callback.onSuccess(commit.position()), callback::onFailure));
    BooleanSupplier isRunning =
        () -> !operation.isCancelled() && cache.getCatalog().getRunningJobs().contains(job);
    Consumer<IndexBackfill.Result> onBackfilled =
        result -> {
          if (job.copiesRows() && result.hasRows()) {
            new CopyBarrier(cluster, loop, result.position(), isRunning)
                .waitForReplicas(Callback.of(complete, callback::onFailure));
          } else {
            complete.accept(result.position());
          }
        };
    CatalogTable table = cache.getCatalog().findTableById(job.tableId());
    boolean writesGlobalEntries =
        job.checksParents()
            || job.copiesRows()
            || (table != null
                && table.definition().getGlobalIndexes().stream().anyMatch(job::includes));
    new IndexBackfill(
            operation,
            job,
            writesGlobalEntries,
            position,
            Callback.of(onBackfilled, callback::onFailure))
        .start(checkpoints);
  }

  /** Continues a job that its router has left. An outage leaves the job for another attempt. */
  void resumeJob(StatementJob statement, List<JobCheckpoint> checkpoints, Callback<Long> callback) {
    SchemaJob job = statement.job();
    runJob(
        new DdlOperation(cluster, loop),
        job,
        checkpoints,
        cache.getCatalog().getPosition(),
        editor ->
            new StatementEditor(
                    editor, statement.currentDatabase(), "", statement.startTime(), DdlChecks.ALL)
                .completeStatement(statement.parseStatement(), job),
        Callback.of(
            callback::onSuccess,
            error -> {
              if (error.hasCode(ClusterError.SCHEMA_CHANGED)
                  || error.hasCode(SqlError.READ_ONLY_SERVER)
                  || (TRANSIENT_ERRORS.stream().anyMatch(error::hasCode)
                      && !DdlOperation.hasLostPrimaries(error))) {
                callback.onFailure(error);
              } else {
                failJob(job, error, callback);
              }
            }));
  }

  /** Undoes {@code job} and fails with {@code cause}, unless another router has completed it. */
  void failJob(SchemaJob job, DatabaseException cause, Callback<Long> callback) {
    DatabaseException unknownOutcome =
        ClusterError.OUTCOME_UNKNOWN.toException(
            "The schema job failed with error %d and could not be undone, so a router will resume it: %s"
                .formatted(cause.getCode(), cause.getMessage()));
    changeCatalog(
        new DdlOperation(cluster, loop),
        RETRYABLE_ERRORS,
        editor -> editor.failJob(job, cause),
        Callback.of(
            commit -> {
              if (commit.result()) {
                callback.onFailure(cause);
              } else {
                callback.onSuccess(commit.position());
              }
            },
            _ -> callback.onFailure(unknownOutcome)));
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
        (transaction, attempt) -> {
          Callback<CatalogReader.Result> commit =
              Callback.of(
                  stored -> commitEdit(transaction, operation.getFence(), stored, edit, attempt),
                  attempt::onFailure);
          Consumer<Boolean> readCatalog =
              _ ->
                  CatalogReader.readStoredCatalog(
                      transaction, LOCK_SHARD, true, cache.getCatalog(), commit);
          operation
              .getFence()
              .fenceTransaction(transaction, Callback.of(readCatalog, attempt::onFailure));
        },
        callback);
  }

  private <T> void commitEdit(
      Transaction transaction,
      Fence fence,
      CatalogReader.Result stored,
      Function<CatalogEditor, T> edit,
      Callback<Commit<T>> callback) {
    if (stored.hasLostChanges()) {
      callback.onFailure(CatalogRepair.createMismatchError());
      return;
    }
    Catalog locked = stored.newest();
    cache.publishCatalog(locked);
    CatalogEditor editor =
        new CatalogEditor(
            locked, locked.getGeneration(), transaction.getPosition(), cluster.getShardCount());
    T result;
    CatalogChange change;
    try {
      result = edit.apply(editor);
      change = new CatalogChange(locked, editor);
      change.setLoggedDdl(editor.describeForBinlog());
    } catch (DatabaseException error) {
      callback.onFailure(error);
      return;
    } catch (RuntimeException exception) {
      // An edit changes only its own copy. A stored job would stop each router that resumes it.
      LOGGER.error("A catalog edit failed with an unexpected exception", exception);
      callback.onFailure(ClusterError.INTERNAL.toException("Internal error: " + exception));
      return;
    }
    if (change.isEmpty()) {
      callback.onSuccess(new Commit<>(result, locked.getPosition()));
      return;
    }
    Runnable commit =
        () ->
            moveCounters(
                transaction,
                editor.findMovedCounters().entrySet().iterator(),
                change,
                Callback.of(
                    _ -> commitChange(transaction, editor, change, result, callback),
                    callback::onFailure));
    if (result instanceof StatementEdit(SchemaJob job, _, _) && job != null) {
      fence.recordJob(
          transaction,
          new NamedLockStore.StartedJob(job.tableId(), job.id(), editor.getGeneration()),
          Callback.of(_ -> commit.run(), callback::onFailure));
    } else {
      commit.run();
    }
  }

  /**
   * Locks and reads the counter of each source table, and gives it to the copy in {@code change}.
   */
  private void moveCounters(
      Transaction transaction,
      Iterator<Map.Entry<Long, CatalogTable>> sourcesByCopyId,
      CatalogChange change,
      Callback<CatalogChange> callback) {
    if (!sourcesByCopyId.hasNext()) {
      callback.onSuccess(change);
      return;
    }
    Map.Entry<Long, CatalogTable> source = sourcesByCopyId.next();
    transaction.execute(
        List.of(
            IdCounter.createReserveRequest(
                source.getValue(),
                cluster.getShardCount(),
                IdCounter.Reservation.NONE,
                IdCounter.NOT_SCANNED)),
        Callback.of(
            pages -> {
              change.setCounter(
                  source.getKey(), IdCounter.decode(pages.getFirst().output()).highestReserved());
              moveCounters(transaction, sourcesByCopyId, change, callback);
            },
            callback::onFailure));
  }

  private <T> void commitChange(
      Transaction transaction,
      CatalogEditor editor,
      CatalogChange change,
      T result,
      Callback<Commit<T>> callback) {
    List<ShardRequest> requests =
        new ArrayList<>(change.createRequests(IntStream.range(0, cluster.getShardCount())));
    if (editor.replacesTableByCopy()) {
      requests.addAll(CatalogRepair.createDataLossGuards(cluster.getShardCount()));
    }
    transaction.executeAndCommit(
        requests,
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
