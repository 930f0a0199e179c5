package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.catalog.DdlExecutor;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.testing.TestLoop;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Online index builds, interleaved with other statements one event at a time. */
class IndexBuildTest {
  private static final int ROW_COUNT = 3000;

  private final TestDatabase database = new TestDatabase(2, PageLimits.ON_REPLICAS);
  private final TestLoop builderLoop = new TestLoop();
  private final CompletableFuture<Long> outcome = new CompletableFuture<>();

  @BeforeEach
  void createRows() {
    database.run("CREATE TABLE t (tenant INT, id INT, code INT, PRIMARY KEY (tenant, id))");
    database.run(
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> "(%d, %d, %d)".formatted(id % 8, id, id))
            .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"INDEX i ON t (code)", "UNIQUE INDEX i ON t (code, tenant)"})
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
      runWithRetry(sql);
      builderLoop.runNextTask();
    }
    assertThat(outcome).isCompleted();
    assertThat(writeCount).isGreaterThan(3);
    assertThat(getIndexStates()).containsExactly("i readable");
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

  @Test
  void dropsIndexAfterCancellation() {
    Cancellable statement = startDdl("CREATE INDEX i ON t (code)");
    database.loop.runUntil(() -> !getIndexStates().isEmpty());
    statement.cancel();
    finishDdl();
    assertThat(((DatabaseException) outcome.exceptionNow()).getCode()).isEqualTo(1317);
    assertThat(getIndexStates()).isEmpty();
  }

  private Cancellable startDdl(String sql) {
    return new DdlExecutor(database.cluster, builderLoop, database.catalogCache)
        .execute(
            (DdlStatement) Parser.parse(sql).statement(),
            "app",
            "root",
            Callback.of(outcome::complete, outcome::completeExceptionally));
  }

  private void finishDdl() {
    while (!outcome.isDone()) {
      assertThat(database.loop.runNextTask() || builderLoop.runNextTask()).isTrue();
    }
  }

  /** Plans again after a schema change, as a connection does. */
  private void runWithRetry(String sql) {
    try {
      database.run(sql);
    } catch (DatabaseException e) {
      assertThat(e.getCode()).isEqualTo(1412);
      runWithRetry(sql);
    }
  }

  private List<String> getIndexStates() {
    return database.catalogCache.getCatalog().findTable("app", "t").indexes().stream()
        .skip(1)
        .map(index -> index.name() + (index.readable() ? " readable" : " write-only"))
        .toList();
  }
}
