package io.cellgate.sql.execution;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.catalog.DdlChecks;
import io.cellgate.sql.catalog.DdlExecutor;
import io.cellgate.sql.catalog.NamedLockStore;
import io.cellgate.sql.catalog.NamedLockStore.LockState;
import io.cellgate.sql.catalog.NamedLockStore.Owner;
import io.cellgate.sql.catalog.SchemaJobMonitor;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.program.PageLimits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The router of a named lock's holder crashes during the holder's schema job. */
class ResumedJobFenceTest {
  private static final String LOCK_NAME = "migration";
  private static final Owner FIRST_OWNER = new Owner(1, 1, 1);
  private static final Owner SECOND_OWNER = new Owner(2, 2, 2);

  private final TestDatabase database = new TestDatabase(2, PageLimits.ON_REPLICAS);
  private final NamedLockStore locks = new NamedLockStore(database.cluster, database.loop, 0);

  @BeforeEach
  void abandonJobOfLockHolder() {
    database.run("CREATE TABLE t (id INT PRIMARY KEY, code INT)");
    database.run("INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)");
    acquireLock(FIRST_OWNER);
    DdlExecutor.Fence fence =
        (transaction, callback) ->
            transaction.execute(
                List.of(locks.createFenceRequest(LOCK_NAME, FIRST_OWNER)),
                Callback.of(
                    pages -> {
                      if (pages.getFirst().output().length == 0) {
                        callback.onSuccess(true);
                      } else {
                        callback.onFailure(
                            ClusterError.INTERRUPTED.toException("The lock has another owner"));
                      }
                    },
                    callback::onFailure));
    DdlStatement statement =
        (DdlStatement) Parser.parse("ALTER TABLE t ADD KEY (code)").statement();
    long generation = database.catalogCache.getCatalog().getGeneration();
    new DdlExecutor(database.cluster, database.loop, database.catalogCache)
        .execute(statement, "app", "root", DdlChecks.ALL, fence, Callback.of(_ -> {}, _ -> {}));
    database.loop.runUntil(() -> database.catalogCache.getCatalog().getGeneration() > generation);
    database.loop.discardTasks();
    assertThat(listJobStates()).containsExactly("RUNNING");
  }

  @Test
  @ExpectedToFail(
      value = "K12: the router that resumes a schema job does not know its named lock",
      withExceptions = AssertionError.class)
  void resumedJobDoesNotCompleteUnderNextHolder() {
    database.cluster.advancePosition(NamedLockStore.LEASE.toNanos() + 1);
    acquireLock(SECOND_OWNER);

    SchemaJobMonitor monitor =
        new SchemaJobMonitor(database.cluster, database.loop, database.catalogCache);
    for (int second = 0; second < 20; second++) {
      monitor.checkJobs();
      while (database.loop.runNextTask()) {}
      database.loop.advanceTime(SECONDS.toNanos(1));
    }

    assertThat(listJobStates()).doesNotContain("COMPLETED");
  }

  private void acquireLock(Owner owner) {
    CompletableFuture<LockState> state = new CompletableFuture<>();
    locks.changeLock(
        LOCK_NAME,
        NamedLockStore.Change.ACQUIRE,
        owner,
        Callback.of(state::complete, state::completeExceptionally));
    database.loop.runUntil(state::isDone);
    if (!state.join().isOwnedBy(owner)) {
      throw new IllegalStateException(owner + " did not acquire the lock " + LOCK_NAME);
    }
  }

  private List<String> listJobStates() {
    return database.run("SELECT state FROM information_schema.schema_jobs");
  }
}
