package io.cellgate.cli.transactions;

import static io.cellgate.cli.transactions.Client.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which statements block each other, on several shards and routers. */
class LockingIT extends AbstractTransactionIT {
  private static final String NOWAIT_ERROR = "error 3572";
  private static final String UNLOCKED_IDS = "SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED";

  @Test
  void sharedLocksExcludeOnlyWriters() throws Exception {
    first.execute("BEGIN", "SELECT * FROM t WHERE id = 10 FOR SHARE");
    second.execute("BEGIN", "SELECT * FROM t WHERE id <= 20 LOCK IN SHARE MODE");
    assertThat(third.run("SELECT id FROM t WHERE k = 1 FOR SHARE NOWAIT")).isEqualTo("10");
    assertThat(third.run("SELECT id FROM t WHERE k = 2 FOR UPDATE NOWAIT")).isEqualTo(NOWAIT_ERROR);
    Future<String> update = third.startBlocked("UPDATE t SET v = 1 WHERE id = 10");
    second.execute("COMMIT");
    first.execute("UPDATE t SET v = 2 WHERE id = 10", "COMMIT");

    assertThat(await(update)).isEqualTo("1");
    assertThat(third.run("SELECT v FROM t WHERE id = 10")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM t WHERE id BETWEEN 10 AND 20 FOR UPDATE",
        "SELECT * FROM t WHERE id = 15 FOR SHARE",
        "SELECT * FROM t WHERE id < 25 ORDER BY id DESC LIMIT 2 FOR UPDATE",
        "UPDATE t SET v = 1 WHERE k = 1",
        "DELETE FROM t WHERE id < 50 AND v = 7"
      })
  void onlyRepeatableReadLocksAScannedRangeAgainstInserts(String statement) throws Exception {
    first.begin(REPEATABLE_READ);
    first.execute(statement);
    assertThat(third.run("INSERT INTO t VALUES (55, 5, 0)")).isEqualTo("1");
    Future<String> insert = second.startBlocked("INSERT INTO t VALUES (15, 1, 0)");
    first.execute("COMMIT");
    assertThat(await(insert)).isEqualTo("1");

    first.execute("DELETE FROM t WHERE id = 15");
    first.begin(READ_COMMITTED);
    first.execute(statement);
    assertThat(second.run("INSERT INTO t VALUES (15, 1, 0)")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {READ_COMMITTED, REPEATABLE_READ})
  void rejectedInsertKeepsASharedLockOnTheDuplicate(String level) throws Exception {
    first.begin(level);
    assertThat(first.run("INSERT INTO t VALUES (10, 0, 0)")).isEqualTo("error 1062");

    assertThat(second.run("INSERT IGNORE INTO t VALUES (10, 0, 0)")).isEqualTo("0");
    assertThat(second.run("SELECT id FROM t WHERE id = 10 FOR UPDATE NOWAIT"))
        .isEqualTo(NOWAIT_ERROR);
  }

  @Test
  void locksOnAnAbsentKeyAreCompatibleAndTheirInsertsDeadlock() throws Exception {
    first.execute("BEGIN", "SELECT * FROM t WHERE id = 15 FOR UPDATE");
    second.execute("BEGIN", "SELECT * FROM t WHERE id = 15 FOR UPDATE NOWAIT");
    Future<String> insert = first.startBlocked("INSERT INTO t VALUES (15, 0, 0)");

    assertThat(List.of(second.run("INSERT INTO t VALUES (15, 0, 0)"), await(insert)))
        .containsExactlyInAnyOrder("1", "error 1213");
  }

  @ParameterizedTest
  @CsvSource({
    READ_COMMITTED + ", id < 20",
    REPEATABLE_READ + ", id < 20",
    READ_COMMITTED + ", k = 1"
  })
  void lockingStatementWaitsForAnUncommittedInsert(String level, String condition)
      throws Exception {
    first.execute("BEGIN", "INSERT INTO t VALUES (15, 1, 0)");
    second.begin(level);
    String query = "SELECT id FROM t WHERE " + condition + " ORDER BY id FOR UPDATE";
    assertThat(second.run(query + " NOWAIT")).isEqualTo(NOWAIT_ERROR);
    assertThat(second.run(query + " SKIP LOCKED")).isEqualTo("10");
    Future<String> ids = second.startBlocked(query);
    first.execute("COMMIT");

    assertThat(await(ids)).isEqualTo("10,15");
  }

  @Test
  void readCommittedKeepsLocksOnlyOnRowsThatMatchAfterAWait() throws Exception {
    first.execute("DELETE FROM t WHERE id > 40", "BEGIN", "UPDATE t SET v = 1 WHERE id = 10");
    second.begin(READ_COMMITTED);
    assertThat(second.run("UPDATE t SET v = 2 WHERE k + 0 = 2")).isEqualTo("1");
    Future<String> delete = second.startBlocked("DELETE FROM t WHERE id <= 30 AND v = 0");
    first.execute("COMMIT");

    assertThat(await(delete)).isEqualTo("1");
    assertThat(third.run(UNLOCKED_IDS)).isEqualTo("10,40");
  }

  @ParameterizedTest
  @CsvSource({
    REPEATABLE_READ + ", v = 0 ORDER BY id, 10;20, 30;40, 50;60",
    REPEATABLE_READ + ", k > 0 ORDER BY k DESC, 120;110, 100;90, 80;70",
    READ_COMMITTED + ", v = 0 ORDER BY id DESC, 120;110, 100;90, 80;70",
    READ_COMMITTED + ", k > 0, 10;20, 30;40, 50;60"
  })
  void limitOverSeveralShardsLocksOnlyTheRowsThatItReturns(
      String level, String clauses, String firstIds, String secondIds, String thirdIds)
      throws Exception {
    List<String> results = new ArrayList<>();
    for (Client client : List.of(first, second, third)) {
      client.begin(level);
      String query = "SELECT id FROM t WHERE " + clauses + " LIMIT 2 FOR UPDATE SKIP LOCKED";
      results.add(client.run(query).replace(',', ';'));
    }
    assertThat(results).containsExactly(firstIds, secondIds, thirdIds);
  }

  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "LEFT JOIN"})
  void joinInTheRouterSkipsLockedRowsAndLocksOnlyItsResult(String join) throws Exception {
    first.execute("CREATE TABLE u (id INT PRIMARY KEY)", "INSERT INTO u SELECT k FROM t");
    String query =
        "SELECT t.id FROM t "
            + join
            + " u ON u.id = t.k ORDER BY t.id LIMIT 2 FOR UPDATE SKIP LOCKED";
    first.execute("BEGIN");
    assertThat(first.run(query)).isEqualTo("10,20");
    second.execute("BEGIN");
    assertThat(second.run(query)).isEqualTo("30,40");
    second.execute("SELECT * FROM u WHERE id BETWEEN 5 AND 11 FOR UPDATE");
    assertThat(third.run(query)).isEqualTo(join.equals("JOIN") ? "120" : "50,60");
  }

  @Test
  void limitOnOrderedViewWithInSubqueryLocksOnlyItsResult() throws Exception {
    first.execute(
        "CREATE TABLE u (id INT PRIMARY KEY)",
        "INSERT INTO u SELECT k FROM t",
        "CREATE VIEW ordered_t AS SELECT * FROM t ORDER BY id");
    String query =
        "SELECT id FROM ordered_t WHERE k IN (SELECT id FROM u) LIMIT 1 FOR UPDATE SKIP LOCKED";
    first.execute("BEGIN");
    assertThat(first.run(query)).isEqualTo("10");
    second.execute("BEGIN");
    assertThat(second.run(query)).isEqualTo("20");
    assertThat(third.run(UNLOCKED_IDS)).isEqualTo("30,40,50,60,70,80,90,100,110,120");
  }

  @Test
  void limitOnOrderedViewWithOuterOrderLocksOnlyItsResult() throws Exception {
    assertLimitOnOrderedViewLocksOneRow("k IN (SELECT id FROM u) ORDER BY id");
  }

  @Test
  void limitOnOrderedViewWithExistsLocksOnlyItsResult() throws Exception {
    assertLimitOnOrderedViewLocksOneRow("EXISTS (SELECT 1 FROM u WHERE u.id = ordered_t.k)");
  }

  private void assertLimitOnOrderedViewLocksOneRow(String condition) throws Exception {
    first.execute(
        "CREATE TABLE u (id INT PRIMARY KEY)",
        "INSERT INTO u SELECT k FROM t",
        "CREATE VIEW ordered_t AS SELECT * FROM t ORDER BY id",
        "BEGIN",
        "SELECT id FROM ordered_t WHERE " + condition + " LIMIT 1 FOR UPDATE SKIP LOCKED");

    assertThat(third.run(UNLOCKED_IDS)).isEqualTo("20,30,40,50,60,70,80,90,100,110,120");
  }

  @Test
  void nowaitAndSkipLockedSeeNoLocksOfAnAcknowledgedCommit() throws Exception {
    for (int round = 1; round <= 10; round++) {
      first.execute("UPDATE t SET v = " + round);
      String policy = round % 2 == 0 ? "NOWAIT" : "SKIP LOCKED";
      assertThat(second.run("SELECT COUNT(*) FROM t WHERE v = " + round + " FOR SHARE " + policy))
          .isEqualTo("12");
      first.execute("SELECT * FROM t FOR UPDATE");
    }
  }

  @Test
  void eachLockingClauseAppliesToItsOwnTables() throws Exception {
    first.execute("CREATE TABLE u (id INT PRIMARY KEY)", "INSERT INTO u VALUES (10)");
    String join = "SELECT t.id FROM t JOIN u ON u.id = t.id WHERE t.id = 10 ";
    assertThat(first.run(join + "FOR UPDATE OF x")).isEqualTo("error 3568");
    assertThat(first.run(join + "FOR UPDATE FOR SHARE OF u")).isEqualTo("error 3569");
    first.execute("BEGIN", join + "FOR UPDATE OF u");

    assertThat(second.run(join + "FOR UPDATE OF t NOWAIT")).isEqualTo("10");
    assertThat(second.run(join + "FOR UPDATE OF t FOR SHARE OF u NOWAIT")).isEqualTo(NOWAIT_ERROR);
    assertThat(
            second.run(
                "SELECT u.id FROM t LEFT JOIN u USING (id) WHERE t.id = 10 FOR SHARE SKIP LOCKED"))
        .isEqualTo("null");
  }

  @Test
  void interruptedLockWaitUndoesOnlyItsStatement() throws Exception {
    first.execute("BEGIN", "UPDATE t SET v = 1 WHERE id = 10");
    second.execute("BEGIN", "UPDATE t SET v = 2 WHERE id = 20");
    assertThat(second.run("SELECT /*+ MAX_EXECUTION_TIME(100) */ * FROM t FOR UPDATE"))
        .isEqualTo("error 3024");
    assertThat(second.run("SET innodb_lock_wait_timeout = 1", "UPDATE t SET v = 3"))
        .isEqualTo("error 1205");

    assertThat(second.run("COMMIT", "SELECT SUM(v) FROM t")).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource({REPEATABLE_READ + ", k = 0", REPEATABLE_READ + ", v = 0", READ_COMMITTED + ", k = 0"})
  void jobQueueGivesEachJobToOneWorker(String level, String isReady) throws Exception {
    first.execute("UPDATE t SET k = 0", "UPDATE t SET v = 0");
    Callable<List<String>> worker =
        () -> {
          List<String> ids = new ArrayList<>();
          try (Client client = connect("b")) {
            while (true) {
              client.begin(level);
              String id =
                  client.run(
                      "SELECT id FROM t WHERE "
                          + isReady
                          + " ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED");
              if (id.isEmpty()) {
                client.execute("COMMIT");
                return ids;
              }
              client.execute("UPDATE t SET k = 1, v = 1 WHERE id = " + id, "COMMIT");
              ids.add(id);
            }
          }
        };
    List<String> ids = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<List<String>> result : executor.invokeAll(List.of(worker, worker, worker))) {
        ids.addAll(result.get());
      }
    }
    assertThat(ids)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, 12).mapToObj(row -> String.valueOf(10 * row)).toList());
  }
}
