package io.cellgate.cli.transactions;

import static io.cellgate.cli.transactions.Client.await;
import static io.cellgate.core.KnownBugException.runCheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.core.KnownBugException;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.type.SqlType;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A locking statement reads one cut, which has all that the previous holders committed. */
class StatementCutIT extends AbstractTransactionIT {
  private static final String ONLY_LOCKED_REASON =
      "F24: a statement of several pages waits for a row that is locked and not yet written";

  @ParameterizedTest
  @ValueSource(strings = {"t.id = 10", "t.id < 15"})
  void unlockedTableIsReadAfterTheLockWait(String condition) throws Exception {
    first.execute("CREATE TABLE refund (id INT PRIMARY KEY, amount INT)");
    String query =
        "SELECT COALESCE(amount, 0) FROM t LEFT JOIN refund ON refund.id = t.id WHERE %s FOR UPDATE OF t"
            .formatted(condition);
    assertThat(first.run("BEGIN", query)).isEqualTo("0");
    Future<String> amount = second.startBlocked("BEGIN", query);
    first.execute("INSERT INTO refund VALUES (10, 80)", "COMMIT");

    assertThat(await(amount)).isEqualTo("80");
    assertThat(second.run("SELECT SUM(amount) FROM refund")).isEqualTo("80");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n FROM orders WHERE seller_id = 7",
        "SELECT n FROM orders WHERE code = 5",
        "SELECT orders.n FROM t JOIN orders ON orders.id + 9 = t.id"
      })
  void serializableAutocommitQueryOfSeveralBatchesTakesNoLock(String query) throws Exception {
    createOrders();
    second.execute("BEGIN", "UPDATE orders SET n = 1 WHERE id = 1");
    first.execute(
        "SET innodb_lock_wait_timeout = 1",
        "SET read_mode = 'primary'",
        "SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE");

    assertThat(first.run(query)).isEqualTo("0");
  }

  @Test
  void lockingJoinKeepsNoLockOnARowThatDoesNotMatch() throws Exception {
    createOrders();
    first.begin(READ_COMMITTED);
    first.execute(
        "SELECT * FROM orders JOIN t ON orders.id + 9 = t.id WHERE orders.id = 1 AND orders.n = 3 FOR UPDATE");

    assertThat(second.run("SELECT n FROM orders WHERE id = 1 FOR UPDATE NOWAIT")).isEqualTo("0");
  }

  /** The join has several batches, and waits in the last while it holds its ranges. */
  @Test
  void skipLockedInAJoinLocksNoRowThatDoesNotMatch() throws Exception {
    createOrders();
    first.execute("INSERT INTO orders VALUES (2, 8, 6, 4)");
    third.execute("BEGIN", "SELECT id FROM t WHERE id = 10 FOR UPDATE");
    first.begin(READ_COMMITTED);
    Future<String> join =
        first.startBlocked(
            "SELECT t.id FROM orders STRAIGHT_JOIN t ON t.id = orders.id + 9 WHERE orders.n = 0 FOR UPDATE OF orders SKIP LOCKED FOR UPDATE OF t");

    assertThat(second.run("SELECT n FROM orders WHERE id = 2 FOR UPDATE NOWAIT")).isEqualTo("4");
    third.execute("COMMIT");
    assertThat(await(join)).isEqualTo("10");
  }

  /** The lock's previous holder changes only the table that the join reads without locks. */
  @Test
  void joinOfSeveralBatchesReadsAnUnlockedTableAfterTheLockWait() throws Exception {
    createOrders();
    first.execute("BEGIN", "SELECT id FROM t WHERE id = 10 FOR UPDATE");
    second.begin(READ_COMMITTED);
    Future<String> join =
        second.startBlocked(
            "SELECT orders.n FROM t STRAIGHT_JOIN orders ON orders.id = t.id - 9 WHERE t.id = 10 FOR UPDATE OF t");
    first.execute("UPDATE orders SET n = 80 WHERE id = 1", "COMMIT");

    assertThat(await(join)).isEqualTo("80");
  }

  @Test
  @ExpectedToFail(
      value = "R15: the subquery of ON DUPLICATE KEY UPDATE also runs if there is no duplicate",
      withExceptions = KnownBugException.class)
  void upsertWithoutADuplicateIgnoresTheErrorOfItsSubquery() throws Exception {
    runCheck(
        "but was: .*1242",
        () ->
            assertThat(
                    first.run(
                        "INSERT INTO t VALUES (1, 0, 0) ON DUPLICATE KEY UPDATE v = (SELECT 1 UNION SELECT 2)"))
                .isEqualTo("1"));
  }

  /** The router raises the first error, and a node the second. */
  @ParameterizedTest
  @CsvSource({
    "SELECT (SELECT id FROM t WHERE id > 100), error 1242",
    "SELECT id * 9223372036854775807 FROM t WHERE id = 120, error 1690"
  })
  void failedFirstReadFixesTheCutOnReplicas(String query, String expectedError) throws Exception {
    try (Client writer = connect("a")) {
      first.execute("SET read_mode = DEFAULT", "START TRANSACTION READ ONLY");
      assertThat(first.run(query)).isEqualTo(expectedError);
      writer.execute("DELETE FROM t WHERE id = 120");

      assertThat(first.run("SELECT id FROM t WHERE id > 100 ORDER BY id")).isEqualTo("110,120");
    }
  }

  private void createOrders() throws SQLException {
    first.execute(
        "CREATE TABLE orders (id INT PRIMARY KEY, seller_id INT, code INT UNIQUE, n INT, KEY (seller_id) GLOBAL)",
        "INSERT INTO orders VALUES (1, 7, 5, 0)");
  }

  @Test
  void updateOfSeveralPagesSeesAWholeTransactionAndKeepsNoRangeLock() throws Exception {
    List<Long> ids = listIds(0, 6000);
    createItems(ids.subList(1, ids.size() - 2));
    long blockedId = ids.get(ids.size() - 10);
    third.execute("BEGIN", "UPDATE items SET n = 0 WHERE id = " + blockedId);
    first.begin(READ_COMMITTED);
    Future<String> update =
        first.startBlocked("UPDATE items SET n = 1 WHERE flag = 1 OR id = " + blockedId);
    Future<String> insert =
        second.start(
            "INSERT INTO items VALUES (%d, 1, 0), (%d, 1, 0)"
                .formatted(ids.getFirst(), ids.getLast()));
    // Time for the insert to commit, if nothing blocks it.
    Thread.sleep(500);
    third.execute("COMMIT");

    // If the two statements deadlock, the insert is the younger one, and its router repeats it.
    assertThat(await(update)).isIn("1", "3");
    assertThat(await(insert)).isEqualTo("2");
  }

  @Test
  void responseOfAStatementOfSeveralPagesFollowsTheReleaseOfItsRanges() throws Exception {
    List<Long> ids = listIds(0, 6000);
    createItems(ids);
    for (int round = 0; round < 3; round++) {
      third.begin(READ_COMMITTED);
      third.execute("UPDATE items SET n = 1 WHERE flag = 1");

      assertThat(
              first.run("SELECT n FROM items WHERE id = " + ids.getFirst() + " FOR UPDATE NOWAIT"))
          .isEqualTo("0");
      third.execute("COMMIT");
    }
  }

  @Test
  void updateOfSeveralPagesPassesALockedRowThatDoesNotMatch() throws Exception {
    List<Long> ids = listIds(0, 6000);
    createItems(ids);
    second.execute("BEGIN", "UPDATE items SET n = 2 WHERE id = " + ids.getFirst());
    first.execute("SET innodb_lock_wait_timeout = 1");
    first.begin(READ_COMMITTED);

    assertThat(first.run("UPDATE items SET n = 1 WHERE flag = 1")).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"INSERT INTO items VALUES (%1$d, 0, 0)", "DELETE FROM items WHERE id = %2$d"})
  void updateOfSeveralPagesPassesOtherWritesOfRowsThatDoNotMatch(String statement)
      throws Exception {
    assertUpdatePasses(statement);
  }

  @Test
  @ExpectedToFail(value = ONLY_LOCKED_REASON, withExceptions = KnownBugException.class)
  void updateOfSeveralPagesPassesARowThatIsOnlyLocked() throws Exception {
    runCheck(
        "expected: \"1\" but was: .*1205",
        () -> assertUpdatePasses("SELECT n FROM items WHERE id = %2$d FOR UPDATE"));
  }

  @Test
  @ExpectedToFail(value = ONLY_LOCKED_REASON, withExceptions = KnownBugException.class)
  void updateOfSeveralPagesPassesARangeThatIsOnlyLocked() throws Exception {
    runCheck(
        "expected: \"1\" but was: .*1205",
        () -> assertUpdatePasses("SELECT n FROM items WHERE id < %2$d + 100 FOR UPDATE"));
  }

  @Test
  @ExpectedToFail(value = ONLY_LOCKED_REASON, withExceptions = KnownBugException.class)
  void updateOfSeveralPagesPassesARowThatIsOnlyLockedForShare() throws Exception {
    runCheck(
        "expected: \"1\" but was: .*1205",
        () -> assertUpdatePasses("SELECT n FROM items WHERE id = %2$d FOR SHARE"));
  }

  @Test
  void transferThatLocksInKeyOrderDoesNotDeadlockWithAnUpdateOfSeveralPages() throws Exception {
    List<Long> ids = listIds(0, 6000);
    createItems(ids);
    first.execute("UPDATE items SET flag = 1 WHERE id = " + ids.getLast());
    first.begin(READ_COMMITTED);
    first.execute("UPDATE t SET v = 1 WHERE id = 10");
    String condition = "id IN (%d, %d)".formatted(ids.get(5), ids.getLast());
    second.execute("BEGIN", "SELECT n FROM items WHERE " + condition + " FOR UPDATE");
    Future<String> update = first.startBlocked("UPDATE items SET n = 1 WHERE flag = 1");
    waitUntilLocked(ids.getFirst());

    assertThat(second.run("UPDATE items SET n = 2 WHERE " + condition)).isEqualTo("2");
    second.execute("COMMIT");
    assertThat(await(update)).isEqualTo("1");
  }

  @Test
  void updateOfSeveralPagesWaitsBehindAnotherThatRepeatsItsPage() throws Exception {
    first.execute(
        "CREATE TABLE items (owner INT, id BIGINT, flag INT, n INT, PRIMARY KEY (owner, id))",
        LongStream.range(0, 6000)
            .mapToObj("(1, %d, 0, 0)"::formatted)
            .collect(Collectors.joining(",", "INSERT INTO items VALUES ", "")));
    first.execute(
        "UPDATE items SET flag = 1 WHERE id = 0", "UPDATE items SET flag = 2 WHERE id = 5999");
    third.execute("BEGIN", "UPDATE items SET flag = 1 WHERE owner = 1 AND id = 500");
    first.begin(READ_COMMITTED);
    first.execute("UPDATE t SET v = 1 WHERE id = 10");
    second.begin(READ_COMMITTED);
    second.execute("UPDATE t SET v = 1 WHERE id = 20");
    Future<String> firstUpdate =
        first.startBlocked("UPDATE items SET n = 1 WHERE flag = 1 AND owner = 1");
    waitUntilLocked("owner = 1 AND id = 499");
    Future<String> secondUpdate =
        second.startBlocked("UPDATE items SET n = 1 WHERE flag = 2 AND owner = 1");
    third.execute("COMMIT");

    assertThat(await(firstUpdate)).isEqualTo("2");
    first.execute("COMMIT");
    assertThat(await(secondUpdate)).isEqualTo("1");
  }

  private void assertUpdatePasses(String statement) throws SQLException {
    List<Long> ids = listIds(0, 6000);
    createItems(ids.subList(1, ids.size()));
    first.execute("UPDATE items SET flag = 1 WHERE id = " + ids.getLast());
    second.execute("BEGIN", statement.formatted(ids.getFirst(), ids.get(1)));
    first.execute("SET innodb_lock_wait_timeout = 1");
    first.begin(READ_COMMITTED);

    assertThat(first.run("UPDATE items SET n = 1 WHERE flag = 1")).isEqualTo("1");
  }

  /** The other transaction's first row matches only after its rollback to the savepoint. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO items VALUES (%1$d, 1, 0)",
        "UPDATE items SET flag = 1 WHERE id = %2$d"
      })
  void updateOfSeveralPagesWaitsForARowThatItsHolderCanMakeMatch(String statement)
      throws Exception {
    List<Long> ids = listIds(0, 6000);
    createItems(ids.subList(1, ids.size()));
    second.execute(
        "BEGIN",
        statement.formatted(ids.getFirst(), ids.get(1)),
        "SAVEPOINT matching",
        "UPDATE items SET flag = 0 WHERE id IN (%d, %d)".formatted(ids.getFirst(), ids.get(1)));
    third.execute("BEGIN", "UPDATE items SET flag = 1 WHERE id = " + ids.getLast());
    first.begin(READ_COMMITTED);
    Future<String> update = first.startBlocked("UPDATE items SET n = 1 WHERE flag = 1");
    second.execute("ROLLBACK TO matching", "COMMIT");
    third.execute("COMMIT");

    assertThat(await(update)).isEqualTo("2");
  }

  @Test
  void holderCannotChangeAPassedRowBeforeTheUpdateEnds() throws Exception {
    List<Long> ids = listIds(0, 6000);
    createItems(ids);
    second.execute("BEGIN", "UPDATE items SET n = 2 WHERE id = " + ids.getFirst());
    third.execute("BEGIN", "UPDATE items SET flag = 1 WHERE id = " + ids.getLast());
    first.begin(READ_COMMITTED);
    Future<String> update = first.startBlocked("UPDATE items SET n = 1 WHERE flag = 1");
    waitUntilLocked(ids.get(ids.size() - 2));
    Future<String> change =
        second.startBlocked("UPDATE items SET flag = 1 WHERE id = " + ids.getFirst());
    third.execute("COMMIT");

    assertThat(await(update)).isEqualTo("1");
    assertThat(await(change)).isEqualTo("1");
  }

  /** The filter is slow, so that the other transaction commits between two parts of the page. */
  @Test
  void updateOfOnePageSeesAWholeTransaction() throws Exception {
    List<Long> firstIds = listIds(0, 3000);
    List<Long> secondIds = listIds(1, 3000);
    createItems(firstIds);
    insertItems(secondIds);
    for (int round = 1; round <= 5; round++) {
      second.execute(
          "BEGIN",
          "UPDATE items SET flag = %d WHERE id IN (%d, %d)"
              .formatted(round, firstIds.getFirst(), secondIds.getLast()));
      first.begin(READ_COMMITTED);
      Future<String> update =
          first.start(
              "UPDATE items SET n = n + 1 WHERE LENGTH(SHA2(REPEAT(id, 1000), 512)) * flag = "
                  + 128 * round);
      Thread.sleep(10L * round);
      second.execute("COMMIT");

      assertThat(await(update)).isIn("0", "2");
      first.execute("COMMIT");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK", "SELECT id FROM t FOR UPDATE"})
  void responseThatEndsATransactionFollowsTheReleaseOfItsLocks(String lastStatement)
      throws Exception {
    for (int id = 10; id <= 120; id += 10) {
      if (lastStatement.equals("ROLLBACK")) {
        third.execute("BEGIN", "SELECT id FROM t FOR UPDATE");
      }
      third.execute(lastStatement);

      assertThat(first.run("SELECT id FROM t WHERE id = " + id + " FOR UPDATE NOWAIT"))
          .isEqualTo(String.valueOf(id));
    }
  }

  private void waitUntilLocked(long id) throws SQLException {
    waitUntilLocked("id = " + id);
  }

  private void waitUntilLocked(String condition) throws SQLException {
    try (Client probe = connect("a")) {
      String query = "SELECT n FROM items WHERE " + condition + " FOR UPDATE NOWAIT";
      Waiting.waitUntil("a lock on " + condition, () -> probe.run(query).equals("error 3572"));
    }
  }

  private void createItems(List<Long> ids) throws SQLException {
    first.execute("CREATE TABLE items (id BIGINT PRIMARY KEY, flag INT, n INT)");
    insertItems(ids);
  }

  private void insertItems(List<Long> ids) throws SQLException {
    first.execute(
        ids.stream()
            .map("(%d, 0, 0)"::formatted)
            .collect(Collectors.joining(",", "INSERT INTO items VALUES ", "")));
  }

  private static List<Long> listIds(int shard, int count) {
    int shardCount = TestCluster.getShared().getConfig().getTopology().getShardCount();
    return LongStream.iterate(1, id -> id + 1)
        .filter(id -> ShardHash.getShard(SqlType.BIGINT, id, shardCount) == shard)
        .limit(count)
        .boxed()
        .toList();
  }
}
