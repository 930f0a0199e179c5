package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.error.ErrorCode;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.testing.MemoryCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What executions send to shards, and how they pause, fail and use memory. */
class ExecutionTest {
  private static final int SHARD_COUNT = 4;
  private static final int ROW_COUNT = 400;

  private final TestDatabase database = new TestDatabase(SHARD_COUNT, new PageLimits(16, 1 << 20));
  private final MemoryCluster cluster = database.cluster;

  @BeforeEach
  void loadRows() {
    database.run("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, note VARCHAR(300))");
    database.run(
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> "(%d, %d, '%0200d')".formatted(id, id % 10, id))
            .collect(Collectors.joining(", ", "INSERT INTO stock VALUES ", "")));
    cluster.startRecording();
  }

  @Test
  void pointReadIsOneGuardedGet() {
    assertThat(database.run("SELECT quantity FROM stock WHERE id = 17")).containsExactly("7");
    assertThat(getBatchSizes()).containsExactly(1);
    assertThat(cluster.getOperations()).containsExactly("requireValue", "get");
  }

  @Test
  void shortKeyListIsThePointReadsOfItsDistinctKeys() {
    database.run("SELECT quantity, id FROM stock WHERE id = 17");
    assertThat(database.run("SELECT quantity, id FROM stock WHERE id IN (17, 18, 17, NULL, 9999)"))
        .hasSize(2);
    assertThat(getBatchSizes()).containsExactly(1, 3);
    ShardRequest pointRead = cluster.getBatches().getFirst().getFirst();
    assertThat(cluster.getBatches().getLast())
        .allSatisfy(request -> assertThat(request.program()).isEqualTo(pointRead.program()))
        .anySatisfy(request -> assertThat(request.arguments()).isEqualTo(pointRead.arguments()));

    database.selectLimit = 1;
    assertThat(database.run("SELECT id FROM stock WHERE id IN (17, 18)")).hasSize(1);
  }

  @Test
  void longerKeyListIsPointReadsOnManyShards() {
    TestDatabase sharded = new TestDatabase(64, PageLimits.ON_REPLICAS);
    sharded.run("CREATE TABLE t (id INT PRIMARY KEY)");
    List<String> ids = IntStream.range(0, 128).mapToObj(String::valueOf).toList();
    sharded.run("INSERT INTO t VALUES (" + String.join("), (", ids) + ")");
    sharded.cluster.startRecording();

    assertThat(sharded.run("SELECT id FROM t WHERE id IN (" + String.join(", ", ids) + ")"))
        .containsExactlyInAnyOrderElementsOf(ids);
    assertThat(sharded.cluster.getBatches().getLast()).hasSize(128);
  }

  @Test
  void otherKeyListsAreOneRequestPerShard() {
    database.run("CREATE TABLE documents (id INT PRIMARY KEY, body TEXT)");
    cluster.startRecording();
    String shortList = " WHERE id IN (1,2,3,4,5,6,7,8,9,10,11,12)";
    String longList =
        IntStream.range(0, 40)
            .mapToObj(String::valueOf)
            .collect(Collectors.joining(",", " WHERE id IN (", ")"));
    assertThat(database.run("SELECT id FROM stock" + longList)).hasSize(40);
    assertThat(cluster.getOperations()).filteredOn("get"::equals).hasSize(40);
    assertThat(database.run("SELECT id FROM stock" + shortList, database.beginTransaction()))
        .hasSize(12);
    assertThat(database.run("SELECT id FROM stock" + shortList + " ORDER BY id DESC"))
        .startsWith("12", "11", "10");
    assertThat(database.run("SELECT body FROM documents" + shortList)).isEmpty();
    assertThat(getBatchSizes()).containsExactly(SHARD_COUNT, SHARD_COUNT, SHARD_COUNT, SHARD_COUNT);
  }

  @Test
  void writesByPrimaryKeyLockBeforeReadingAndCommitInOneRequest() {
    cluster.startRecording();
    database.run("UPDATE stock SET quantity = quantity - 1 WHERE id = 17 AND quantity > 0");
    assertThat(getBatchSizes()).containsExactly(1);
    assertThat(cluster.getOperations())
        .containsExactly("requireValue", "lockingGet", "lockRow", "put");
    cluster.startRecording();
    database.run(
        "INSERT INTO stock VALUES (17, 1, '') ON DUPLICATE KEY UPDATE quantity = quantity + 1");
    assertThat(getBatchSizes()).containsExactly(1);
    assertThat(cluster.getOperations()).containsExactly("requireValue", "getForUpdate", "put");
    assertThat(database.run("SELECT quantity FROM stock WHERE id = 17")).containsExactly("7");
  }

  @Test
  void limitsEndScansEarly() {
    for (String sql :
        List.of(
            "SELECT id FROM stock LIMIT 3",
            "SELECT id FROM stock ORDER BY id DESC LIMIT 3",
            "SELECT id, COUNT(*) FROM stock GROUP BY id LIMIT 3",
            "SELECT MAX(id) FROM stock")) {
      cluster.startRecording();
      database.run(sql);
      assertThat(getBatchSizes()).as(sql).containsExactly(SHARD_COUNT);
    }
    assertThat(cluster.getOperations()).filteredOn("advance"::equals).hasSize(SHARD_COUNT);
  }

  @Test
  void largeExpressionsShortenPages() {
    String sum = String.join(" + ", Collections.nCopies(64, "quantity"));
    database.run("SELECT COUNT(*) FROM stock WHERE quantity IN (" + "1, ".repeat(1000) + "2)");
    int plainBatchCount = getBatchSizes().size();
    cluster.startRecording();
    database.run("SELECT COUNT(*) FROM stock WHERE " + (sum + " > 0 OR ").repeat(8) + "id = 0");
    assertThat(plainBatchCount).isLessThan(10);
    assertThat(getBatchSizes().size()).isGreaterThan(5 * plainBatchCount);
  }

  @Test
  void refusesStatementsThatExpandTooFar() {
    String large = "COALESCE(" + "quantity, ".repeat(1000) + "0)";
    assertFails(
        "SELECT " + large + " AS x FROM stock ORDER BY " + "x, ".repeat(200) + "id",
        ClusterError.UNSUPPORTED);
    assertFails(
        "SELECT id FROM stock WHERE " + "id > 0 AND ".repeat(1024) + "id > 0",
        ClusterError.UNSUPPORTED);
    assertFails(
        "SELECT id FROM stock GROUP BY " + "id, ".repeat(4096) + "id", SqlError.TOO_MANY_COLUMNS);
    assertFails("SELECT " + "stock.*, ".repeat(1400) + "id FROM stock", SqlError.TOO_MANY_COLUMNS);
    String tables =
        IntStream.range(0, 62)
            .mapToObj(index -> "stock t" + index)
            .collect(Collectors.joining(", "));
    assertFails("SELECT 1 FROM " + tables, SqlError.TOO_MANY_TABLES);
  }

  @Test
  void selectLimitAppliesOnlyToQueriesWithoutLimit() {
    database.selectLimit = 2;
    assertThat(database.run("SELECT id FROM stock")).hasSize(2);
    assertThat(database.run("SELECT id FROM stock LIMIT 5")).hasSize(5);
    assertThat(database.run("DELETE FROM stock WHERE quantity = 1 ORDER BY id"))
        .containsExactly("affected 40, matched 40");
  }

  @Test
  void fullSinkPausesFetching() {
    TestStatement statement = startPausedScan();
    assertThat(statement.rows).hasSize(5);
    assertThat(getBatchSizes()).containsExactly(SHARD_COUNT);

    statement.rowCapacity = Integer.MAX_VALUE;
    assertThat(database.finish(statement))
        .isEqualTo(IntStream.range(0, ROW_COUNT).mapToObj(String::valueOf).toList());
  }

  @Test
  void cancellingPausedQueryFailsItAtOnce() {
    TestStatement statement = startPausedScan();
    DatabaseException error = ClusterError.INTERRUPTED.toException("killed");
    statement.execution.cancel(error);
    assertThat(statement.error).isSameAs(error);
  }

  @Test
  void cancellingWriteReportsItsRealOutcome() {
    DatabaseException error = ClusterError.INTERRUPTED.toException("killed");
    TestStatement committing = database.create("DELETE FROM stock WHERE id = 1", null);
    committing.execution.resume();
    committing.execution.cancel(error);
    assertThat(database.finish(committing)).containsExactly("affected 1, matched 1");

    TestStatement paging = database.create("DELETE FROM stock", null);
    paging.execution.resume();
    paging.execution.cancel(error);
    assertThatThrownBy(() -> database.finish(paging)).isSameAs(error);
    assertThat(database.run("SELECT COUNT(*) FROM stock")).containsExactly("399");
  }

  @Test
  void onlyRowsThatCannotSpillNeedQueryMemory() {
    database.resources =
        new QueryResources(PageLimits.ON_REPLICAS, PageLimits.ON_PRIMARIES, 40_000, 1 << 20);
    assertThat(database.run("SELECT * FROM stock ORDER BY id")).hasSize(ROW_COUNT);
    assertThat(database.run("SELECT * FROM stock ORDER BY note DESC LIMIT 5")).hasSize(5);
    assertThat(database.run("SELECT id, MAX(note) FROM stock GROUP BY id")).hasSize(ROW_COUNT);
    assertFails("SELECT COUNT(DISTINCT note) FROM stock", SqlError.QUERY_MEMORY_EXCEEDED);

    database.resources =
        new QueryResources(PageLimits.ON_REPLICAS, PageLimits.ON_PRIMARIES, 1 << 20, 40_000);
    assertFails("SELECT COUNT(DISTINCT note) FROM stock", SqlError.QUERY_MEMORY_EXCEEDED);

    database.resources =
        new QueryResources(PageLimits.ON_REPLICAS, PageLimits.ON_PRIMARIES, 1 << 20, 1 << 20);
    database.resources.createParseMemory(database::getBudgetOwner).setBytes((1 << 20) - 40_000);
    TestStatement query = database.create("SELECT COUNT(DISTINCT note) FROM stock", null);
    query.execution.resume();
    database.loop.runUntil(query::isFinished);
    assertThat(query.error.hasCode(ClusterError.OVERLOADED)).isTrue();
    assertThat(database.resources.getUsedBytes()).isEqualTo((1 << 20) - 40_000);
  }

  @Test
  void transactionReadsItsOwnWritesAndHidesThemUntilCommit() {
    Transaction transaction = database.beginTransaction();
    database.run("UPDATE stock SET quantity = 100 WHERE id < 50", transaction);
    String count = "SELECT COUNT(*) FROM stock WHERE quantity = 100";
    assertThat(database.run(count, transaction)).containsExactly("50");
    assertThat(database.run(count)).containsExactly("0");
  }

  @Test
  void forUpdateLocksExactlyTheMatchingRows() {
    database.run("SELECT id FROM stock WHERE quantity = 3 FOR UPDATE", database.beginTransaction());
    assertThat(cluster.getOperations()).filteredOn("lockRow"::equals).hasSize(40);
  }

  @Test
  void plansOfAnOlderTableVersionFail() {
    List<TestStatement> statements =
        Stream.of(
                "SELECT * FROM stock WHERE id = 1",
                "SELECT COUNT(*) FROM stock",
                "INSERT INTO stock VALUES (-1, 0, '')",
                "DELETE FROM stock WHERE id = 1")
            .map(sql -> database.create(sql, null))
            .toList();
    database.run("CREATE INDEX by_quantity ON stock (quantity)");
    for (TestStatement statement : statements) {
      assertThatThrownBy(() -> database.finish(statement))
          .matches(error -> ((DatabaseException) error).hasCode(ClusterError.SCHEMA_CHANGED));
    }
  }

  @Test
  void writesMaintainIndexesThatAreBeingBackfilled() {
    String sql =
        "ALTER TABLE stock ADD KEY by_quantity (quantity), ADD UNIQUE KEY by_note (id, note)";
    CompletableFuture<Long> ddl = database.startDdl((DdlStatement) Parser.parse(sql).statement());
    for (int id = 0; !ddl.isDone(); id++) {
      try {
        database.run("UPDATE stock SET quantity = quantity + 1, note = 'x' WHERE id = " + id);
        database.run("DELETE FROM stock WHERE id = " + (ROW_COUNT - id));
        database.run("INSERT INTO stock VALUES (%d, 1, NULL)".formatted(-1 - id));
      } catch (DatabaseException e) {
        assertThat(e.getCode())
            .isIn(ClusterError.SCHEMA_CHANGED.getCode(), ClusterError.CONFLICT.getCode());
      }
      database.loop.runNextTask();
    }
    assertThat(ddl).isCompleted();
    database.assertStorageIsConsistent();
  }

  @Test
  void generatesIdsAboveExplicitOnes() {
    database.run("CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, name CHAR(1))");
    StatementResult explicit = runWrite("INSERT INTO items VALUES (5000000, 'a')");
    assertThat(explicit).isEqualTo(new StatementResult(1, 1, 5_000_000, false));

    StatementResult generated =
        runWrite("INSERT INTO items VALUES (NULL, 'b'), (0, 'c'), (DEFAULT, 'd')");
    long firstId = generated.lastInsertId();
    assertThat(generated.idGenerated()).isTrue();
    assertThat(
            database.run(
                "SELECT id - %d, name FROM items WHERE id > 5000000 ORDER BY id"
                    .formatted(firstId)))
        .containsExactly("0 | b", "1 | c", "2 | d");

    database.zeroAutoIncrementKept = true;
    runWrite("INSERT INTO items VALUES (0, 'z')");
    assertThat(database.run("SELECT name FROM items WHERE id = 0")).containsExactly("z");
  }

  @Test
  void updateTimestampChangesOnlyWithTheRow() {
    database.run(
        "CREATE TABLE notes (id INT PRIMARY KEY, text CHAR(1),"
            + " updated DATETIME(2) DEFAULT CURRENT_TIMESTAMP(2) ON UPDATE CURRENT_TIMESTAMP(2))");
    database.run("INSERT INTO notes (id, text) VALUES (1, 'a'), (2, 'b')");
    database.advanceClock(Duration.ofDays(1));
    database.run("UPDATE notes SET text = 'b'");
    assertThat(database.run("SELECT updated FROM notes ORDER BY id"))
        .containsExactly("2030-01-03 03:04:05.67", "2030-01-02 03:04:05.67");
  }

  @Test
  void planWithVariableIsNotCacheable() {
    assertThat(database.create("SELECT id FROM stock WHERE id = 7", null).plan.isCacheable())
        .isTrue();
    TestStatement statement = database.create("SELECT id FROM stock WHERE id = @id", null);
    assertThat(statement.plan.isCacheable()).isFalse();
    assertThat(database.finish(statement)).containsExactly("7");
  }

  private TestStatement startPausedScan() {
    TestStatement statement = database.create("SELECT id FROM stock ORDER BY id", null);
    statement.rowCapacity = 5;
    statement.execution.resume();
    database.loop.runUntil(statement::isFull);
    assertThat(database.loop.runNextTask()).isFalse();
    return statement;
  }

  private StatementResult runWrite(String sql) {
    TestStatement statement = database.create(sql, null);
    database.finish(statement);
    return statement.result;
  }

  @Test
  void statementsThatMultiplyLargeValuesAreRefused() {
    database.run("CREATE TABLE files (id INT PRIMARY KEY, content LONGBLOB)");
    database.run("INSERT INTO files VALUES (1, REPEAT('a', 8000000))");
    String columns = "content, ".repeat(1000) + "id";
    for (String sql :
        List.of(
            "SELECT " + columns + " FROM files WHERE id = 1",
            "SELECT " + columns + " FROM files",
            "SELECT " + columns + " FROM files GROUP BY id",
            "SELECT CONCAT(" + columns + ") FROM files",
            "SELECT " + "CONCAT(content, ".repeat(40) + "''" + ")".repeat(40) + " FROM files",
            "INSERT INTO files VALUES " + "(2, REPEAT('a', 8000000)), ".repeat(1000) + "(2, '')")) {
      assertFails(sql, SqlError.QUERY_MEMORY_EXCEEDED);
    }
  }

  @Test
  void largestRowCanBeUpdatedButNotExtended() {
    database.run("CREATE TABLE files (id INT PRIMARY KEY, body LONGBLOB, preview LONGBLOB)");
    database.run("INSERT INTO files VALUES (1, REPEAT('a', 16000000), REPEAT('a', 4000000))");
    database.run("UPDATE files SET body = CONCAT(body, 'b'), preview = CONCAT(preview, 'b')");
    assertFails("UPDATE files SET preview = body", SqlError.ROW_TOO_LARGE);
  }

  @Test
  void largeValuesAndExpensiveSearchesShortenPages() {
    for (String filter :
        List.of(
            "LENGTH(REPEAT(note, 40000)) > 0",
            "REPEAT(note, 50) NOT LIKE CONCAT('%', REPEAT('x', 5000))")) {
      cluster.startRecording();
      assertThat(database.run("SELECT COUNT(*) FROM stock WHERE id < 60 AND " + filter))
          .containsExactly("60");
      assertThat(getBatchSizes()).as(filter).hasSizeGreaterThan(4);
    }
  }

  private void assertFails(String sql, ErrorCode expected) {
    assertThatThrownBy(() -> database.run(sql), sql)
        .matches(error -> error instanceof DatabaseException e && e.hasCode(expected));
  }

  private List<Integer> getBatchSizes() {
    return cluster.getBatches().stream().map(List::size).toList();
  }
}
