package io.cellgate.sql.execution;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache;
import io.cellgate.sql.catalog.DdlChecks;
import io.cellgate.sql.catalog.DdlExecutor;
import io.cellgate.sql.catalog.NamedLockStore;
import io.cellgate.sql.catalog.NamedLockStore.Change;
import io.cellgate.sql.catalog.NamedLockStore.LockState;
import io.cellgate.sql.catalog.NamedLockStore.Owner;
import io.cellgate.sql.catalog.SchemaJobMonitor;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.program.PageLimits;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The router of a named lock's holder crashes during the holder's schema job. */
class ResumedJobFenceTest {
  private static final String LOCK_NAME = "migration";
  private static final Owner FIRST_OWNER = new Owner(1, 1, 1);
  private static final Owner SECOND_OWNER = new Owner(2, 2, 2);

  private final TestDatabase database = new TestDatabase(2, PageLimits.ON_REPLICAS);
  private NamedLockStore locks =
      new NamedLockStore(database.cluster, database.loop, database.catalogCache, 0);

  private List<NavigableMap<byte[], byte[]>> entriesBeforeJob;

  @BeforeEach
  void abandonJobOfLockHolder() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, code INT)");
    database.run("INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)");
    assertThat(changeLock(Change.ACQUIRE, FIRST_OWNER)).isTrue();
    entriesBeforeJob = Stream.of(0, 1).map(database.cluster::getEntries).toList();
    long generation = database.catalogCache.getCatalog().getGeneration();
    var _ = startUnderLock("ALTER TABLE t ADD KEY (code)");
    database.loop.runUntil(() -> database.catalogCache.getCatalog().getGeneration() > generation);
    database.loop.discardTasks();
    assertThat(listJobStates()).containsExactly("RUNNING");
  }

  @ParameterizedTest
  @NullSource
  @EnumSource(names = {"RENEW", "RELEASE", "RELEASE_IN_TRANSACTION"})
  void resumedJobDoesNotCompleteUnderNextHolder(Change changeDuringJob) {
    if (changeDuringJob != null) {
      assertThat(changeLock(changeDuringJob, FIRST_OWNER))
          .isEqualTo(changeDuringJob == Change.RENEW);
    }
    database.cluster.advancePosition(NamedLockStore.LEASE.toNanos() + 1);
    assertThat(changeLock(Change.ACQUIRE, SECOND_OWNER)).isFalse();

    SchemaJobMonitor monitor =
        new SchemaJobMonitor(database.cluster, database.loop, database.catalogCache);
    for (int second = 0; second < 20; second++) {
      monitor.checkJobs();
      while (database.loop.runNextTask()) {}
      database.loop.advanceTime(SECONDS.toNanos(1));
    }

    assertThat(listJobStates()).containsExactly("COMPLETED");
    assertThat(changeLock(Change.ACQUIRE, SECOND_OWNER)).isTrue();
  }

  @Test
  void lockExpiresOnceTheJobsTableIsDropped() {
    database.cluster.advancePosition(NamedLockStore.LEASE.toNanos() + 1);
    database.run("DROP TABLE t");

    assertThat(changeLock(Change.ACQUIRE, SECOND_OWNER)).isTrue();
  }

  @Test
  void laterJobDoesNotReplaceTheRunningOne() {
    database.run("CREATE TABLE other (id INT PRIMARY KEY, code INT)");
    CompletableFuture<Boolean> laterJob = startUnderLock("ALTER TABLE other ADD KEY (code)");
    database.loop.runUntil(laterJob::isDone);
    assertThat(laterJob).isCompleted();
    assertThat(listJobStates()).containsExactlyInAnyOrder("RUNNING", "COMPLETED");

    assertThat(changeLock(Change.RELEASE, FIRST_OWNER)).isFalse();

    assertThat(changeLock(Change.ACQUIRE, SECOND_OWNER)).isFalse();
  }

  private CompletableFuture<Boolean> startUnderLock(String sql) {
    DdlExecutor.Fence fence =
        new DdlExecutor.Fence() {
          @Override
          public void fenceTransaction(Transaction transaction, Callback<Boolean> callback) {
            transaction.execute(
                List.of(locks.createFenceRequest(LOCK_NAME, FIRST_OWNER)),
                Callback.of(_ -> callback.onSuccess(true), callback::onFailure));
          }

          @Override
          public void recordJob(
              Transaction transaction, NamedLockStore.StartedJob job, Callback<Boolean> callback) {
            locks.recordJob(transaction, Map.of(LOCK_NAME, FIRST_OWNER), job, callback);
          }
        };
    DdlStatement statement = (DdlStatement) Parser.parse(sql).statement();
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    new DdlExecutor(database.cluster, database.loop, database.catalogCache)
        .execute(
            statement,
            "app",
            "root",
            DdlChecks.ALL,
            fence,
            Callback.of(_ -> result.complete(true), result::completeExceptionally));
    return result;
  }

  /** The lock's job and that job's catalog generation are one commit on the lock's shard. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void lockExpiresAfterAShardHasLostTheStartOfTheJob(int shard) {
    database.cluster.replaceEntries(shard, entriesBeforeJob.get(shard));
    database.cluster.advancePosition(NamedLockStore.LEASE.toNanos() + 1);
    // A restarted router has no catalog of its own.
    CatalogCache cache = new CatalogCache();
    CompletableFuture<Catalog> repair = new CompletableFuture<>();
    new DdlExecutor(database.cluster, database.loop, cache)
        .repairCatalog(Callback.of(repair::complete, repair::completeExceptionally));
    database.loop.runUntil(repair::isDone);
    while (database.loop.runNextTask()) {}
    locks = new NamedLockStore(database.cluster, database.loop, cache, 0);

    assertThat(changeLock(Change.ACQUIRE, SECOND_OWNER)).isTrue();
  }

  /** Returns whether {@code owner} then holds the lock. */
  private boolean changeLock(Change change, Owner owner) {
    CompletableFuture<LockState> state = new CompletableFuture<>();
    locks.changeLock(
        LOCK_NAME, change, owner, Callback.of(state::complete, state::completeExceptionally));
    database.loop.runUntil(state::isDone);
    return state.join().isOwnedBy(owner);
  }

  private List<String> listJobStates() {
    return database.run("SELECT state FROM information_schema.schema_jobs");
  }
}
