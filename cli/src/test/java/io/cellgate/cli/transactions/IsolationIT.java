package io.cellgate.cli.transactions;

import static io.cellgate.cli.transactions.Client.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What each isolation level lets a transaction see, on several shards and routers. */
class IsolationIT extends AbstractTransactionIT {
  @ParameterizedTest
  @ValueSource(strings = {READ_COMMITTED, REPEATABLE_READ})
  void unlockedTableOfALockingReadHasThePreviousLockHoldersInsert(String level) throws Exception {
    first.execute("CREATE TABLE refunds (id INT PRIMARY KEY, payment INT, amount INT)");
    String sum = "SELECT (SELECT SUM(amount) FROM refunds WHERE payment = t.id) FROM t WHERE ";
    String join = "SELECT amount FROM t LEFT JOIN refunds r ON %s WHERE t.id = 10 FOR UPDATE OF t";
    for (String guard :
        List.of(
            sum + "id = 10 FOR UPDATE",
            sum + "id BETWEEN 5 AND 15 FOR UPDATE",
            join.formatted("r.id = t.id"),
            join.formatted("r.payment = t.id"))) {
      first.begin(level);
      second.begin(level);
      first.execute(guard);
      Future<String> secondSum = second.startBlocked(guard);
      first.execute("INSERT INTO refunds VALUES (10, 10, 80)", "COMMIT");

      assertThat(await(secondSum)).as(guard).isEqualTo("80");
      second.execute("DELETE FROM refunds", "COMMIT");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE})
  void refundGuardSeesThePreviousLockHoldersInsert(String level) throws Exception {
    first.execute(
        "CREATE TABLE colocated (payment INT, id INT, amount INT, PRIMARY KEY (payment, id))",
        "CREATE TABLE scattered (payment INT, id INT PRIMARY KEY, amount INT)");
    int payment = 0;
    for (String table : List.of("colocated", "scattered")) {
      for (String lock :
          List.of("SELECT v FROM t WHERE id = %d FOR UPDATE", "UPDATE t SET v = v WHERE id = %d")) {
        for (String clause : List.of("", " FOR UPDATE")) {
          payment += 10;
          String sum =
              "SELECT COALESCE(SUM(amount), 0) FROM %s WHERE payment = %d%s"
                  .formatted(table, payment, clause);
          first.begin(level);
          second.begin(level);
          first.execute(lock.formatted(payment));
          Future<String> secondSum = second.start(lock.formatted(payment), sum);
          assertThat(first.run(sum)).isEqualTo("0");
          first.execute(
              "INSERT INTO %s VALUES (%d, %d, 80)".formatted(table, payment, payment + 1),
              "COMMIT");

          assertThat(await(secondSum)).as(sum).isEqualTo("80");
          second.execute("COMMIT");
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {READ_COMMITTED, REPEATABLE_READ})
  void lockingStatementsActOnRowsInsertedAfterTheSnapshot(String level) throws Exception {
    for (String statement :
        List.of(
            "UPDATE t SET v = 2 WHERE id > 200",
            "UPDATE t SET v = 2 WHERE k = 99",
            "UPDATE t SET k = k + 1 WHERE k > 90",
            "UPDATE t SET v = 2 WHERE v = 1 ORDER BY id LIMIT 5",
            "DELETE FROM t WHERE v = 1",
            "SELECT COUNT(*) FROM t WHERE k = 99 FOR SHARE")) {
      first.begin(level);
      first.execute("SELECT v FROM t WHERE id = 10");
      second.execute("INSERT INTO t VALUES (201, 99, 1), (202, 99, 1), (203, 99, 1)");

      assertThat(first.run(statement)).as(statement).isEqualTo("3");
      first.execute("DELETE FROM t WHERE id > 200", "COMMIT");
    }
  }

  @Test
  void repeatableReadKeepsItsSnapshotOnShardsThatItHasNotRead() throws Exception {
    try (Client sameRouter = connect("a")) {
      for (int round = 0; round < 6; round++) {
        first.execute("BEGIN", "SELECT v FROM t WHERE id = 10");
        (round % 2 == 0 ? second : sameRouter).execute("UPDATE t SET v = v + 1");
        assertThat(first.run("SELECT MIN(v), MAX(v) FROM t")).isEqualTo(round + " " + round);
        first.execute("COMMIT");
      }
      first.execute("BEGIN", "SELECT v FROM t WHERE id = 10");
      sameRouter.execute("UPDATE t SET v = 0 WHERE id > 10");
      assertThat(first.run("SELECT MIN(v) FROM t")).isEqualTo("6");
    }
  }

  @Test
  void repeatableReadTakesItsSnapshotAtTheFirstReadWithoutLocks() throws Exception {
    first.execute("BEGIN", "UPDATE t SET v = 1 WHERE id = 10");
    second.execute("UPDATE t SET v = 1 WHERE id IN (20, 30, 40)");
    assertThat(first.run("SELECT SUM(v) FROM t")).isEqualTo("4");
    second.execute("UPDATE t SET v = 1 WHERE id = 50");
    assertThat(first.run("SELECT SUM(v) FROM t")).isEqualTo("4");
  }

  @Test
  void repeatableReadLosesNoUpdate() throws Exception {
    first.execute("BEGIN", "SELECT v FROM t WHERE id = 10");
    second.execute("UPDATE t SET v = 5 WHERE id = 10");
    assertThat(first.run("UPDATE t SET v = 1 WHERE id = 10")).isEqualTo("error 1213");
  }

  @Test
  void snapshotDoesNotMovePastAChangeOfATableThatItRead() throws Exception {
    first.execute(
        "CREATE TABLE truncated (id INT PRIMARY KEY)", "INSERT INTO truncated VALUES (1)");
    first.execute("BEGIN", "SELECT COUNT(*) FROM truncated");
    second.execute("TRUNCATE TABLE truncated", "UPDATE t SET v = 5 WHERE id = 10");
    assertThat(first.run("UPDATE t SET v = v + 1 WHERE id = 10")).isEqualTo("error 1213");
  }

  @Test
  void readCommittedTakesASnapshotForEachStatement() throws Exception {
    first.begin(READ_COMMITTED);
    assertThat(first.run("SELECT SUM(v) FROM t")).isEqualTo("0");
    second.execute("BEGIN", "UPDATE t SET v = 1");
    assertThat(first.run("SELECT SUM(v) FROM t")).isEqualTo("0");
    second.execute("COMMIT");
    assertThat(first.run("SELECT SUM(v) FROM t")).isEqualTo("12");
    assertThat(first.run("UPDATE t SET v = v + 1", "COMMIT", "SELECT SUM(v) FROM t"))
        .isEqualTo("24");
  }

  @Test
  void serializablePreventsWriteSkewOnRowsAndOnRanges() throws Exception {
    for (List<String> writes :
        List.of(
            List.of("UPDATE t SET v = 1 WHERE id = 10", "UPDATE t SET v = 1 WHERE id = 20"),
            List.of("INSERT INTO t VALUES (1, 1, 1)", "INSERT INTO t VALUES (2, 2, 1)"))) {
      for (Client client : List.of(first, second)) {
        client.begin(SERIALIZABLE);
        assertThat(client.run("SELECT SUM(v) FROM t WHERE k <= 2")).isEqualTo("0");
      }
      Future<String> firstWrite = first.start(writes.getFirst(), "COMMIT");
      Future<String> secondWrite = second.start(writes.getLast(), "COMMIT");

      assertThat(List.of(await(firstWrite), await(secondWrite)))
          .containsExactlyInAnyOrder("0", "error 1213");
      assertThat(third.run("UPDATE t SET v = 0 WHERE v = 1")).isEqualTo("1");
    }
  }

  @Test
  void serializableAutocommitQueryTakesNoLocks() throws Exception {
    first.execute("BEGIN", "UPDATE t SET v = 1");
    second.execute("SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE");
    assertThat(second.run("SELECT SUM(v) FROM t")).isEqualTo("0");
  }

  @Test
  void readersBesideWritersGetNoConflictAndSeeWholeWrites() throws Exception {
    AtomicBoolean stopped = new AtomicBoolean();
    List<CompletableFuture<Void>> writers = new ArrayList<>();
    for (Client writer : List.of(second, third)) {
      int parity = writers.size();
      Runnable task =
          () -> {
            for (int id = 201 + parity; !stopped.get(); id += 4) {
              writer.run("UPDATE t SET v = v + 1 WHERE id <= 120");
              writer.run("INSERT INTO t VALUES (%d, 0, 1), (%d, 0, -1)".formatted(id, id + 2));
            }
          };
      writers.add(CompletableFuture.runAsync(task, Thread.ofVirtual()::start));
    }
    try {
      for (int round = 0; round < 25; round++) {
        String value = first.run("START TRANSACTION READ ONLY", "SELECT v FROM t WHERE id = 10");
        for (int id = 20; id <= 50; id += 10) {
          assertThat(first.run("SELECT v FROM t WHERE id = " + id)).isEqualTo(value);
        }
        assertThat(value).doesNotContain("error");
        first.execute("COMMIT");
        first.begin(READ_COMMITTED);
        assertThat(first.run("SELECT COALESCE(SUM(v), 0) FROM t WHERE id > 200 FOR SHARE"))
            .isIn("0", "error 1213");
        first.execute("COMMIT");
      }
    } finally {
      stopped.set(true);
      writers.forEach(CompletableFuture::join);
    }
  }
}
