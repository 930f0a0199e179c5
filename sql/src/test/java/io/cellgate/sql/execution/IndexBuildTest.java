package io.cellgate.sql.execution;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.catalog.BackfillRequests;
import io.cellgate.sql.catalog.DdlExecutor;
import io.cellgate.sql.catalog.SchemaJobMonitor;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.testing.TestLoop;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Online index builds, interleaved with other statements one event at a time. */
class IndexBuildTest {
  private static final int ROW_COUNT = 3000;

  private TestDatabase database = new TestDatabase(2, PageLimits.ON_REPLICAS);
  private final TestLoop builderLoop = new TestLoop();
  private final CompletableFuture<Long> outcome = new CompletableFuture<>();

  @BeforeEach
  void createRows() {
    createTable(ROW_COUNT, 8);
  }

  private void createTable(int rowCount, int tenantCount) {
    database.run("CREATE TABLE t (tenant INT, id INT, code INT, PRIMARY KEY (tenant, id))");
    database.run(
        IntStream.range(0, rowCount)
            .mapToObj(id -> "(%d, %d, %d)".formatted(id % tenantCount, id, id))
            .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INDEX i ON t (code)",
        "UNIQUE INDEX i ON t (code, tenant)",
        "INDEX i ON t (code) GLOBAL",
        "UNIQUE INDEX i ON t (code)"
      })
  void indexesRowsThatChangeDuringBuild(String index) {
    startDdl("CREATE " + index);
    RandomGenerator random = new SplittableRandom(1);
    int writeCount = 0;
    for (; !outcome.isDone(); writeCount++) {
      int id = random.nextInt(ROW_COUNT);
      int fresh = ROW_COUNT + writeCount;
      String row = "WHERE tenant = " + id % 8 + " AND id = " + id;
      String sql =
          switch (random.nextInt(4)) {
            case 0 -> "UPDATE t SET code = " + fresh + " " + row;
            case 1 -> "UPDATE t SET id = -" + fresh + " " + row;
            case 2 -> "DELETE FROM t " + row;
            default -> "INSERT INTO t VALUES (%d, %d, %d)".formatted(id % 8, fresh, fresh);
          };
      database.runWithRetry(sql);
      builderLoop.runNextTask();
    }
    assertThat(outcome).isCompleted();
    assertThat(writeCount).isGreaterThan(3);
    assertThat(getIndexStates()).containsExactly("i readable");
    database.assertStorageIsConsistent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForPermitsUntilItIsCancelled(boolean isCancelled) {
    List<Runnable> permits = new ArrayList<>();
    database.cluster.jobPermitHandler = permits::add;
    Cancellable statement = startDdl("CREATE INDEX i ON t (code)");
    while (database.loop.runNextTask() || builderLoop.runNextTask()) {
      assertThat(outcome).isNotDone();
    }
    assertThat(permits).as("a scan and four batches on each shard").hasSize(10);

    database.cluster.jobPermitHandler = Runnable::run;
    if (isCancelled) {
      statement.cancel();
    } else {
      permits.forEach(Runnable::run);
    }
    finishDdl();
    assertThat(outcome.isCompletedExceptionally()).isEqualTo(isCancelled);
    database.assertStorageIsConsistent();
  }

  @Test
  void dropsUniqueIndexOverDuplicates() {
    database.run("INSERT INTO t VALUES (7, 9999, 2999)");
    assertThatThrownBy(() -> database.run("CREATE UNIQUE INDEX i ON t (tenant, code)"))
        .hasMessage("Duplicate entry '7-2999' for key 't.i'");
    assertThat(getIndexStates()).isEmpty();
  }

  @Test
  void replacesIndexThatAnotherStatementIsBuilding() {
    startDdl("CREATE INDEX i ON t (code)");
    database.loop.runUntil(() -> !getIndexStates().isEmpty());
    assertThat(getIndexStates()).containsExactly("i write-only");
    assertThat(database.run("SELECT id FROM t WHERE code = 5")).containsExactly("5");
    database.run("CREATE INDEX i ON t (code, id)");
    finishDdl();
    assertThat(outcome.exceptionNow()).hasMessageContaining("dropped or replaced index 'i'");
    assertThat(getIndexStates()).containsExactly("i readable");
    database.assertStorageIsConsistent();
  }

  @Test
  void continuesAcrossOtherAlterations() {
    startDdl("CREATE INDEX i ON t (code)");
    database.loop.runUntil(() -> !getIndexStates().isEmpty());
    database.run("ALTER TABLE t ADD COLUMN extra INT NOT NULL DEFAULT 4, ADD INDEX j (extra)");
    finishDdl();
    assertThat(getIndexStates()).containsExactly("i readable", "j readable");
    database.assertStorageIsConsistent();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (0, -1, -1)",
        "INSERT IGNORE INTO t VALUES (0, -1, -1)",
        "REPLACE INTO t VALUES (0, -1, -1)",
        "INSERT INTO t VALUES (0, -1, -1) ON DUPLICATE KEY UPDATE code = -2",
        "UPDATE t SET code = -1 WHERE tenant = 0 AND id = 8"
      })
  void failsBuildInsteadOfWriteThatCreatesDuplicate(String write) {
    startDdl("CREATE UNIQUE INDEX i ON t (tenant, code)");
    database.loop.runUntil(() -> !getIndexStates().isEmpty());
    database.run("UPDATE t SET code = -1 WHERE tenant = 0 AND id = 0");

    assertThat(database.run(write)).containsExactly("affected 1, matched 1");
    finishDdl();

    assertThat(outcome.exceptionNow()).hasMessage("Duplicate entry '0--1' for key 't.i'");
    assertThat(database.run("SELECT COUNT(*) FROM t WHERE code = -1")).containsExactly("2");
    assertThat(getIndexStates()).isEmpty();
  }

  /** A duplicate of a row that the backfill has passed is seen only by its writer. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"tenant, code | 0 | 0-0", "code | 1 | 0", "code | 2 | 0"})
  void neverCompletesUniqueIndexOverDuplicateWrittenAtAnyStep(
      String columns, int tenant, String entry) {
    database.run("DELETE FROM t WHERE id > 20");
    for (int stepCount = 0; ; stepCount++) {
      CompletableFuture<Long> build =
          database.startDdl(
              (DdlStatement)
                  Parser.parse("CREATE UNIQUE INDEX i ON t (" + columns + ")").statement());
      for (int step = 0; step < stepCount; step++) {
        database.loop.runNextTask();
      }
      try {
        database.runWithRetry("INSERT INTO t VALUES (" + tenant + ", -1, 0)");
      } catch (DatabaseException e) {
        assertThat(e.getCode()).isEqualTo(1062);
        assertThat(getIndexStates()).containsExactly("i readable");
        assertThat(stepCount).isGreaterThan(3);
        return;
      }
      database.loop.runUntil(build::isDone);
      assertThat(build.exceptionNow()).hasMessage("Duplicate entry '" + entry + "' for key 't.i'");
      database.run("DELETE FROM t WHERE id = -1");
    }
  }

  @Test
  void ignoresDuplicateThatIsRolledBack() {
    startDdl("CREATE UNIQUE INDEX i ON t (tenant, code)");
    database.loop.runUntil(() -> !getIndexStates().isEmpty());
    Transaction transaction = database.beginTransaction();
    database.run("INSERT INTO t VALUES (0, -1, -1), (0, -2, -1)", transaction);
    transaction.close();
    finishDdl();

    assertThat(outcome).isCompleted();
    database.assertStorageIsConsistent();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "ENUM('new', 'paid') | ENUM('new', 'paid', 'void') | 'void'",
        "INT UNSIGNED        | BIGINT UNSIGNED             | 18446744073709551615",
        "DECIMAL(4, 2)       | DECIMAL(40, 2)              | 12345678901234567890123456789.12",
        "VARCHAR(2)          | VARCHAR(20)                 | 'a longer text'"
      })
  void indexesValuesOfTypeThatIsWidenedDuringBuild(String type, String widerType, String value) {
    database.run("ALTER TABLE t ADD state " + type);
    startDdl("CREATE INDEX i ON t (state)");
    database.loop.runUntil(() -> !getIndexStates().isEmpty());
    database.run("ALTER TABLE t MODIFY state " + widerType);
    database.run("UPDATE t SET state = " + value + " WHERE id >= " + (ROW_COUNT - 8));
    finishDdl();

    assertThat(getIndexStates()).containsExactly("i readable");
    database.assertStorageIsConsistent();
  }

  @Test
  void indexesEnumMemberThatIsAddedAfterTheFirstEntries() {
    // Enough batches that the build outlasts the two statements.
    int lastId = 10 * ROW_COUNT;
    database.run(
        IntStream.rangeClosed(ROW_COUNT, lastId)
            .mapToObj(id -> "(7, %d, %d)".formatted(id, id))
            .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
    database.run("ALTER TABLE t ADD state ENUM('new', 'paid')");
    startDdl("CREATE INDEX i ON t (state)");
    database.loop.runUntil(() -> !getIndexStates().isEmpty());
    int initialKeyCount = database.cluster.getEntries(1).size();
    while (database.cluster.getEntries(1).size() == initialKeyCount) {
      assertThat(database.loop.runNextTask() || builderLoop.runNextTask()).isTrue();
    }
    database.runWithRetry("ALTER TABLE t MODIFY state ENUM('new', 'paid', 'void')");
    database.runWithRetry("UPDATE t SET state = 'void' WHERE tenant = 7 AND id = " + lastId);
    assertThat(getIndexStates()).containsExactly("i write-only");
    finishDdl();

    assertThat(getIndexStates()).containsExactly("i readable");
    database.assertStorageIsConsistent();
  }

  @Test
  void keepsOnlyFinishedKeyOfAutoIncrementColumn() {
    database.run("DROP TABLE t");
    database.run("CREATE TABLE t (tenant INT PRIMARY KEY, id INT AUTO_INCREMENT, KEY old (id))");
    database.run("INSERT INTO t (tenant) VALUES (1)");
    startDdl("CREATE INDEX i ON t (id)");
    database.loop.runUntil(() -> getIndexStates().size() == 2);

    assertThatThrownBy(() -> database.run("DROP INDEX old ON t"))
        .hasMessageContaining("must be part of a key");
  }

  @Test
  void appliesNoClauseOfCancelledStatement() {
    List<String> definition = database.run("SHOW CREATE TABLE t");
    Cancellable statement =
        startDdl("ALTER TABLE t ADD extra INT, ADD INDEX i (extra), COMMENT 'new', RENAME TO u");
    database.loop.runUntil(() -> !getIndexStates().isEmpty());
    assertThat(database.run("SHOW CREATE TABLE t")).isEqualTo(definition);
    assertThat(database.run("SHOW INDEX FROM t").getLast()).contains("extra", "NO");
    statement.cancel();
    finishDdl();

    assertThat(((DatabaseException) outcome.exceptionNow()).getCode()).isEqualTo(1317);
    assertThat(database.run("SHOW CREATE TABLE t")).isEqualTo(definition);
    assertThat(getIndexStates()).isEmpty();
  }

  @Test
  void keepsDroppedIndexUntilItsReplacementIsComplete() {
    database.run("CREATE UNIQUE INDEX i ON t (tenant, code)");
    startDdl("ALTER TABLE t DROP KEY i, ADD KEY i (code)");
    database.loop.runUntil(() -> getIndexStates().size() == 2);
    assertThatThrownBy(() -> database.run("INSERT INTO t VALUES (0, -1, 0)"))
        .hasMessage("Duplicate entry '0-0' for key 't.i'");
    finishDdl();

    database.run("INSERT INTO t VALUES (0, -1, 0)");
    assertThat(getIndexStates()).containsExactly("i readable");
    database.assertStorageIsConsistent();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DATETIME(6) DEFAULT CURRENT_TIMESTAMP(6)",
        "VARBINARY(4) DEFAULT 'x'",
        "ENUM('a', 'b') NOT NULL",
        "INT"
      })
  void indexesAddedColumnOfRowsThatArriveDuringBuild(String type) {
    startDdl("ALTER TABLE t ADD added " + type + ", ADD INDEX i (added, code)");
    database.loop.runUntil(() -> !getIndexStates().isEmpty());
    database.run("ALTER TABLE t ADD other INT");
    database.run("INSERT INTO t VALUES (0, -1, -1, 5)");
    database.run("UPDATE t SET code = -2 WHERE tenant = 1 AND id = 1");
    finishDdl();

    assertThat(getIndexStates()).containsExactly("i readable");
    assertThat(database.run("SELECT COUNT(*) FROM t FORCE INDEX (i) GROUP BY added"))
        .containsExactly(Integer.toString(ROW_COUNT + 1));
    database.assertStorageIsConsistent();
  }

  @Test
  void dropOfAbandonedReplacementKeepsTheLiveKey() {
    abandonReplacement();
    assertThat(getIndexStates()).containsExactly("i readable", "i_staged write-only");
    database.run("DROP INDEX i_staged ON t");

    assertThat(getIndexStates()).containsExactly("i readable");
    assertThatThrownBy(() -> database.run("INSERT INTO t VALUES (0, -1, 0)"))
        .hasMessage("Duplicate entry '0-0' for key 't.i'");
  }

  @Test
  void repeatedStatementRemovesAbandonedReplacement() {
    abandonReplacement();
    database.run("ALTER TABLE t DROP KEY i, ADD KEY i (code)");

    assertThat(getIndexStates()).containsExactly("i readable");
    database.assertStorageIsConsistent();
  }

  @Test
  void oneStatementDropsAbandonedIndexAndAddsAnother() {
    abandonReplacement();
    database.run("ALTER TABLE t DROP KEY i_staged, DROP KEY i, ADD KEY i (code)");

    assertThat(getIndexStates()).containsExactly("i readable");
    database.assertStorageIsConsistent();
  }

  @Test
  void oneStatementReplacesAbandonedIndexOfItsName() {
    abandonReplacement();
    database.run("ALTER TABLE t DROP KEY i_staged, ADD KEY i_staged (code, tenant)");

    assertThat(getIndexStates()).containsExactly("i readable", "i_staged readable");
    database.assertStorageIsConsistent();
  }

  private void abandonReplacement() {
    database.run("CREATE UNIQUE INDEX i ON t (tenant, code)");
    startDdl("ALTER TABLE t DROP KEY i, ADD KEY i (code)");
    database.loop.runUntil(() -> getIndexStates().size() == 2);
    database.loop.discardTasks();
  }

  @Test
  void fillsAddedColumnsWithOneTimestamp() {
    String type = "DATETIME(6) DEFAULT CURRENT_TIMESTAMP(6)";
    database.run(
        "ALTER TABLE t ADD created " + type + ", ADD updated " + type + ", ADD INDEX (updated)");

    assertThat(database.run("SELECT COUNT(*) FROM t WHERE created <> updated"))
        .containsExactly("0");
    database.assertStorageIsConsistent();
  }

  @Test
  void repeatedStatementReplacesTheIndexOfAnAbandonedOne() {
    String alter = "ALTER TABLE t ADD extra INT DEFAULT 3, ADD INDEX (extra)";
    startDdl(alter);
    database.loop.runUntil(() -> !getIndexStates().isEmpty());
    database.loop.discardTasks();
    database.run(alter);

    assertThat(getIndexStates()).containsExactly("extra readable");
    database.assertStorageIsConsistent();
  }

  @Test
  void concurrentStatementsAddTheirColumnOnce() {
    String alter = "ALTER TABLE t ADD extra INT DEFAULT 3, ADD INDEX (extra)";
    startDdl(alter);
    database.loop.runUntil(() -> !getIndexStates().isEmpty());
    CompletableFuture<Long> second =
        database.startDdl((DdlStatement) Parser.parse(alter).statement());
    finishDdl();
    database.loop.runUntil(second::isDone);

    assertThat(outcome.isCompletedExceptionally()).isNotEqualTo(second.isCompletedExceptionally());
    assertThat(getIndexStates()).containsExactly("extra readable");
    database.assertStorageIsConsistent();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t RENAME COLUMN code TO old_code, ADD code INT",
        "RENAME TABLE t TO old_t, other TO t"
      })
  void failsWhenItsNamesMoveDuringBuild(String change) {
    database.run("CREATE TABLE other LIKE t");
    startDdl("ALTER TABLE t ADD INDEX i (code), COMMENT 'new'");
    database.loop.runUntil(() -> !getIndexStates().isEmpty());
    database.run(change);
    finishDdl();

    assertThat(outcome.exceptionNow()).hasMessageContaining("Another statement changed table");
    assertThat(database.catalogCache.getCatalog().getTables("app"))
        .allMatch(table -> table.comment().isEmpty() && table.indexes().size() == 1);
  }

  @Test
  void enforcesOldUniqueKeyUntilItsReplacementIsComplete() {
    database.run("CREATE UNIQUE INDEX i ON t (tenant, code)");
    startDdl("ALTER TABLE t DROP KEY i, ADD UNIQUE KEY i (code, tenant, id)");
    database.loop.runUntil(() -> getIndexStates().size() == 2);
    assertThatThrownBy(() -> database.run("INSERT INTO t VALUES (0, -1, 0)"))
        .hasMessage("Duplicate entry '0-0' for key 't.i'");
    finishDdl();

    assertThat(database.run("INSERT INTO t VALUES (0, -1, 0)"))
        .containsExactly("affected 1, matched 1");
    assertThat(getIndexStates()).containsExactly("i readable");
    database.assertStorageIsConsistent();
  }

  @Test
  void indexesAddedColumnOfRowsAndColumnsThatArriveDuringBuild() {
    startDdl(
        "ALTER TABLE t ADD added DATETIME(6) DEFAULT CURRENT_TIMESTAMP(6), ADD INDEX i (added, code)");
    database.loop.runUntil(() -> !getIndexStates().isEmpty());
    database.run("ALTER TABLE t ADD other INT");
    database.run("INSERT INTO t VALUES (0, -1, -1, 5)");
    finishDdl();

    assertThat(
            database.run(
                "SELECT COUNT(*), COUNT(DISTINCT added) FROM t FORCE INDEX (i) WHERE added > '2000-01-01'"))
        .containsExactly((ROW_COUNT + 1) + " | 1");
    database.assertStorageIsConsistent();
  }

  @Test
  void refusesHintThatNamesUnfinishedIndex() {
    startDdl("CREATE INDEX i ON t (code)");
    database.loop.runUntil(() -> !getIndexStates().isEmpty());

    assertThatThrownBy(() -> database.run("SELECT id FROM t FORCE INDEX (i)"))
        .hasMessage("Key 'i' doesn't exist in table 't'");
  }

  @Test
  void dropsIndexAfterForcedRecovery() {
    startDdl("CREATE INDEX i ON t (code)");
    database.loop.runUntil(() -> !getIndexStates().isEmpty());
    database.catalogCache.recordDataLoss();
    finishDdl();

    assertThat(outcome.exceptionNow()).hasMessageContaining("forced recovery");
    assertThat(getIndexStates()).isEmpty();
  }

  @Test
  void dropsIndexAfterCancellation() {
    Cancellable statement = startDdl("CREATE INDEX i ON t (code)");
    database.loop.runUntil(() -> !getIndexStates().isEmpty());
    statement.cancel();
    finishDdl();
    assertThat(((DatabaseException) outcome.exceptionNow()).getCode()).isEqualTo(1317);
    assertThat(getIndexStates()).isEmpty();
  }

  /** A row that is not queued when a range lock is released waits for the next writer too. */
  @Test
  void queuesWholePageOfEachShardUnderRangeLock() {
    assertThat(countWaitersOfBuildUnderRangeLock("")).isEqualTo(2 * 1024);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " GLOBAL"})
  void boundsWaitingTransactionsOfAllShardsUnderRangeLock(String option) {
    int shardCount = 16;
    database = new TestDatabase(shardCount, PageLimits.ON_REPLICAS);
    createTable(shardCount * 1024, 1024);

    assertThat(countWaitersOfBuildUnderRangeLock(option)).isBetween(4096, 4096 + 4 * shardCount);
  }

  /** Completes a build, and returns how many transactions were waiting at the lock release. */
  private int countWaitersOfBuildUnderRangeLock(String option) {
    CompletableFuture<Void> lockRelease = new CompletableFuture<>();
    startDdl(createClusterWithLockedRows(lockRelease), "CREATE INDEX i ON t (code)" + option);
    for (int taskCount = 0; taskCount < 100_000; taskCount++) {
      database.loop.runNextTask();
      builderLoop.runNextTask();
    }
    assertThat(outcome).isNotDone();
    int waiterCount = lockRelease.getNumberOfDependents();

    lockRelease.complete(null);
    finishDdl();

    assertThat(getIndexStates()).containsExactly("i readable");
    database.assertStorageIsConsistent();
    return waiterCount;
  }

  /** Until {@code lockRelease}, backfill writes wait, or fail if their timeout is below 1 s. */
  private Cluster createClusterWithLockedRows(CompletableFuture<Void> lockRelease) {
    return createProxy(
        Cluster.class,
        (_, method, arguments) ->
            method.getName().equals("beginTransaction")
                ? beginBlockedTransaction((TransactionOptions) arguments[0], lockRelease)
                : method.invoke(database.cluster, arguments));
  }

  @SuppressWarnings("unchecked") // The arguments are those of Transaction.executeAndCommit.
  private Transaction beginBlockedTransaction(
      TransactionOptions options, CompletableFuture<Void> lockRelease) {
    Transaction transaction = database.cluster.beginTransaction(options);
    return createProxy(
        Transaction.class,
        (_, method, arguments) -> {
          if (lockRelease.isDone() || !method.getName().startsWith("execute")) {
            return method.invoke(transaction, arguments);
          }
          List<ShardRequest> requests = (List<ShardRequest>) arguments[0];
          Callback<List<Page>> callback = (Callback<List<Page>>) arguments[1];
          Runnable sendRequests =
              method.getName().equals("execute")
                  ? () -> transaction.execute(requests, callback)
                  : () -> transaction.executeAndCommit(requests, callback);
          if (!BackfillRequests.isWriteRequest(requests.getFirst())) {
            sendRequests.run();
          } else if (options.lockWaitTimeoutNanos() < TimeUnit.SECONDS.toNanos(1)) {
            builderLoop.execute(() ->
                callback.onFailure(ClusterError.LOCK_WAIT_TIMEOUT.toException("Row is locked")));
          } else {
            var _ = lockRelease.thenRun(sendRequests);
          }
          return null;
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  @Test
  void resumesAbandonedBuildAtItsCheckpoints() {
    database.run(
        IntStream.range(ROW_COUNT, 4 * ROW_COUNT)
            .mapToObj(id -> "(%d, %d, %d)".formatted(id % 8, id, id))
            .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
    database.cluster.startRecording();
    startDdl("CREATE UNIQUE INDEX i ON t (code)");
    database.loop.runUntil(() -> countRowLocks() > 8 * ROW_COUNT);
    database.loop.discardTasks();
    database.cluster.startRecording();

    runMonitorUntil(() -> getIndexStates().equals(List.of("i readable")));

    assertThat(outcome).isNotDone();
    assertThat(countRowLocks())
        .as("locks; a whole build takes three per row")
        .isLessThan(9L * ROW_COUNT);
    database.assertStorageIsConsistent();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ADD extra INT, ADD INDEX i (extra)",
        "ADD extra INT, ADD INDEX i (code)",
        "ADD INDEX i (code), ADD INDEX j (id)"
      })
  void completesAbandonedStatementWithOtherClauses(String clauses) {
    database.run("CREATE TABLE expected LIKE t");
    database.run("ALTER TABLE expected " + clauses);
    startDdl("ALTER TABLE t " + clauses);
    database.loop.runUntil(() -> !getIndexStates().isEmpty());
    database.loop.discardTasks();
    runMonitorUntil(() -> getIndexStates().contains("i readable"));
    assertThat(database.run("SHOW CREATE TABLE t").getFirst())
        .isEqualTo(database.run("SHOW CREATE TABLE expected").getFirst().replace("expected", "t"));
    database.assertStorageIsConsistent();
  }

  private long countRowLocks() {
    return Collections.frequency(database.cluster.getOperations(), "getForUpdate");
  }

  private void runMonitorUntil(BooleanSupplier condition) {
    SchemaJobMonitor monitor =
        new SchemaJobMonitor(database.cluster, database.loop, database.catalogCache);
    for (int second = 0; !condition.getAsBoolean(); second++) {
      assertThat(second).isLessThan(300);
      monitor.checkJobs();
      while (database.loop.runNextTask()) {}
      database.loop.advanceTime(SECONDS.toNanos(1));
    }
  }

  private Cancellable startDdl(String sql) {
    return startDdl(database.cluster, sql);
  }

  private Cancellable startDdl(Cluster cluster, String sql) {
    return new DdlExecutor(cluster, builderLoop, database.catalogCache)
        .execute(
            (DdlStatement) Parser.parse(sql).statement(),
            "app",
            "root",
            Callback.of(
                result -> outcome.complete(result.position()), outcome::completeExceptionally));
  }

  private void finishDdl() {
    while (!outcome.isDone()) {
      assertThat(database.loop.runNextTask() || builderLoop.runNextTask()).isTrue();
    }
  }

  private List<String> getIndexStates() {
    return database.catalogCache.getCatalog().findTable("app", "t").indexes().stream()
        .skip(1)
        .map(index -> index.name() + (index.readable() ? " readable" : " write-only"))
        .toList();
  }
}
