package io.cellgate.simulation.scenario;

import static io.cellgate.core.KnownBugException.runCheck;
import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.ScriptedSql.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.workload.ScriptedSql;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which rows a statement leaves locked. */
final class LockScopeScenarioTest extends Scenario {
  private static final String ID_LIST =
      IntStream.rangeClosed(1, 20).mapToObj(Integer::toString).collect(Collectors.joining(", "));

  private static final int JOB_COUNT = 8;

  private ScriptedSql holder;
  private ScriptedSql other;

  LockScopeScenarioTest() {
    super(ClusterConfig.createDefault(3));
  }

  @BeforeEach
  void connectClients() {
    holder = new ScriptedSql(simulation, getRouter("a").findGateway());
    other = new ScriptedSql(simulation, getRouter("a").findGateway());
  }

  /** The history's full scans would take the rows of these tables for lists. */
  @AfterEach
  @Override
  void checkInvariants() {
    holder.closeTransaction();
    other.closeTransaction();
    simulation.waitUntilIdle();
  }

  @Test
  void lockedParentBlocksItsChildren() {
    runDdl(
        "CREATE TABLE orders (id INT PRIMARY KEY, buyer_id INT, code INT UNIQUE, number INT, state INT, UNIQUE (buyer_id, number)) PARTITION BY KEY (buyer_id)");
    runDdl(
        "CREATE TABLE items (id INT PRIMARY KEY, order_id INT, code INT, buyer_id INT, number INT, FOREIGN KEY (order_id) REFERENCES orders (id), FOREIGN KEY (code) REFERENCES orders (code), FOREIGN KEY (buyer_id, number) REFERENCES orders (buyer_id, number))");
    commit("INSERT INTO orders VALUES (1, 7, 1, 1, 0)");
    String byId = "INSERT INTO items (id, order_id) VALUES (1, 1)";
    String byCode = "INSERT INTO items (id, code) VALUES (1, 1)";
    String byNumber = "INSERT INTO items (id, buyer_id, number) VALUES (1, 7, 1)";

    for (IsolationLevel level : List.of(READ_COMMITTED, REPEATABLE_READ)) {
      assertBlocks(level, "SELECT id FROM orders WHERE id = 1 FOR UPDATE NOWAIT", byId);
      assertBlocks(level, "SELECT id FROM orders WHERE id = 1 FOR UPDATE SKIP LOCKED", byId);
      assertBlocks(level, "UPDATE orders SET state = 1 WHERE id IN (%s)".formatted(ID_LIST), byId);
      assertBlocks(level, "UPDATE orders SET state = 1 WHERE state = 0", byId);
      assertBlocks(level, "SELECT id FROM orders WHERE code = 1 FOR UPDATE NOWAIT", byCode);
      assertBlocks(
          level, "SELECT id FROM orders WHERE buyer_id = 7 AND number = 1 FOR UPDATE", byNumber);
      assertBlocks(
          level, "UPDATE orders SET state = 1 WHERE buyer_id = 7 AND number = 1", byNumber);
      assertResult(
          level, byId, "SELECT id FROM orders WHERE id = 1 FOR UPDATE NOWAIT", "error 3572");
      // InnoDB's child locks only the entry of a secondary index.
      assertResult(level, "UPDATE orders SET state = 1 WHERE id = 1", byCode, OK);
    }
  }

  @Test
  void limitThroughAGlobalIndexKeepsOnlyItsRows() throws InterruptedException {
    createJobs();

    for (IsolationLevel level : List.of(READ_COMMITTED, REPEATABLE_READ)) {
      assertLockedJobs(
          level, "SELECT id FROM jobs WHERE queue = 1 ORDER BY id LIMIT 2 FOR UPDATE", 1, 2);
      assertLockedJobs(
          level,
          "SELECT id FROM jobs WHERE queue = 1 ORDER BY id DESC LIMIT 1 FOR UPDATE",
          JOB_COUNT);
    }
  }

  @Test
  void filterThroughAGlobalIndexKeepsOnlyItsRows() throws InterruptedException {
    createJobs();

    assertLockedJobs(
        READ_COMMITTED, "SELECT id FROM jobs WHERE queue = 1 AND tag IN (2, 5) FOR UPDATE", 2, 5);
    assertLockedJobs(READ_COMMITTED, "SELECT id FROM jobs WHERE code = 2 AND tag = 3 FOR UPDATE");
    assertLockedJobs(READ_COMMITTED, "UPDATE jobs SET tag = 0 WHERE queue = 1 AND tag = 3", 3);
    assertLockedJobs(READ_COMMITTED, "DELETE FROM jobs WHERE queue = 1 AND tag = 3", 3);
  }

  @Test
  void limitOfAJoinKeepsOnlyItsOuterRows() throws InterruptedException {
    createJobs();
    runDdl("CREATE TABLE details (id INT PRIMARY KEY)");
    commit("INSERT INTO details VALUES (1), (2), (3), (4), (5), (6), (7), (8)");

    assertLockedJobs(
        READ_COMMITTED,
        "SELECT j.id FROM jobs j LEFT JOIN details d ON d.id = j.id ORDER BY j.id LIMIT 2 FOR UPDATE SKIP LOCKED",
        1,
        2);
  }

  @Test
  @ExpectedToFail(
      value = "R89: a sorted row does not tell its entry",
      withExceptions = KnownBugException.class)
  void sortThroughAGlobalIndexKeepsOnlyMatchingRows() throws InterruptedException {
    createJobs();

    runCheck(
        "locked after .* but some elements were not expected",
        () ->
            assertLockedJobs(
                READ_COMMITTED,
                "SELECT id FROM jobs WHERE queue = 1 AND tag < 3 ORDER BY tag FOR UPDATE",
                1,
                2));
  }

  @Test
  void limitOfAJoinKeepsOnlyItsInnerRows() throws InterruptedException {
    createJobs();
    runDdl("CREATE TABLE details (id INT PRIMARY KEY)");
    commit("INSERT INTO details VALUES (1), (2), (3), (4), (5), (6), (7), (8)");

    for (IsolationLevel level : List.of(READ_COMMITTED, REPEATABLE_READ)) {
      assertLockedJobs(
          level,
          "SELECT j.id FROM details d LEFT JOIN jobs j ON d.id = j.id ORDER BY d.id LIMIT 2 FOR UPDATE",
          1,
          2);
    }
  }

  @Test
  @ExpectedToFail(
      value = "W6: a join in the router keeps the inner rows of its surplus locked",
      withExceptions = KnownBugException.class)
  void limitOfAJoinAcrossShardsKeepsOnlyItsInnerRows() throws InterruptedException {
    createJobs();
    runDdl("CREATE TABLE details (id INT PRIMARY KEY)");
    commit("INSERT INTO details VALUES (1), (2), (3), (4), (5), (6), (7), (8)");

    runCheck(
        "locked after .* but some elements were not expected",
        () ->
            assertLockedJobs(
                READ_COMMITTED,
                "SELECT j.id FROM details d LEFT JOIN jobs j ON d.id = j.code ORDER BY d.id LIMIT 2 FOR UPDATE",
                1,
                2));
  }

  /** Sale 3 locks the buyer, and is surplus once the page runs again after its wait for sale 4. */
  @Test
  void limitOfAJoinKeepsAnInnerRowThatASurplusRowLockedFirst() {
    runDdl("CREATE TABLE buyers (id INT PRIMARY KEY, score INT)");
    runDdl(
        "CREATE TABLE sales (buyer_id INT, id INT, PRIMARY KEY (buyer_id, id), KEY by_id (id)) PARTITION BY KEY (buyer_id)");
    commit("INSERT INTO buyers VALUES (1, 0)");
    commit("INSERT INTO sales VALUES (1, 3), (1, 4)");
    other.beginTransaction(READ_COMMITTED);
    assertThat(other.runStatement("DELETE FROM sales WHERE buyer_id = 1 AND id = 4")).isEqualTo(OK);
    holder.beginTransaction(READ_COMMITTED);
    holder.startStatement(
        "SELECT s.id FROM sales s FORCE INDEX (by_id) LEFT JOIN buyers b ON b.id = s.buyer_id ORDER BY s.id LIMIT 1, 1 FOR UPDATE");
    runForMillis(300);
    assertThat(other.runStatement("INSERT INTO sales VALUES (1, 1), (1, 2)")).isEqualTo(OK);
    assertThat(other.startCommit().await()).isEqualTo(OK);
    assertThat(holder.await()).isEqualTo(OK);

    other.beginTransaction(READ_COMMITTED);
    assertThat(other.runStatement("UPDATE buyers SET score = 1 WHERE id = 1"))
        .isEqualTo("error 1205");
  }

  @Test
  void updateWaitsOnlyForRowsThatMatch() {
    createJobs();
    String holderSql = "UPDATE jobs SET tag = 0 WHERE id = 1";

    assertResult(READ_COMMITTED, holderSql, "UPDATE jobs SET code = 100 WHERE tag = 5", OK);
    assertResult(READ_COMMITTED, holderSql, "UPDATE jobs SET tag = 100 WHERE tag = 5 LIMIT 1", OK);
    assertBlocks(READ_COMMITTED, holderSql, "UPDATE jobs SET code = 100 WHERE tag = 1");
  }

  private void createJobs() {
    runDdl(
        "CREATE TABLE jobs (id INT PRIMARY KEY, queue INT, code INT UNIQUE, tag INT, KEY (queue) GLOBAL)");
    commit(
        IntStream.rangeClosed(1, JOB_COUNT)
            .mapToObj(id -> "(%d, 1, %d, %d)".formatted(id, id, id))
            .collect(Collectors.joining(", ", "INSERT INTO jobs VALUES ", "")));
  }

  /** Deleting a job needs the locks of its row and of all its entries. */
  private void assertLockedJobs(IsolationLevel level, String sql, Integer... expectedIds)
      throws InterruptedException {
    holder.beginTransaction(level);
    assertThat(holder.runInSteps(scheduler, sql, _ -> {})).isEqualTo(OK);
    // This ends the previous statement.
    assertThat(holder.runStatement("SELECT id FROM jobs WHERE id = 0")).isEqualTo(OK);
    List<Integer> lockedIds = new ArrayList<>();
    for (int id = 1; id <= JOB_COUNT; id++) {
      other.beginTransaction(READ_COMMITTED);
      if (!other.runStatement("DELETE FROM jobs WHERE id = " + id).equals(OK)) {
        lockedIds.add(id);
      }
      other.closeTransaction();
    }
    holder.closeTransaction();
    runForMillis(500);
    assertThat(lockedIds).as("locked after %s at %s", sql, level).containsExactly(expectedIds);
  }

  private void assertBlocks(IsolationLevel level, String holderSql, String otherSql) {
    assertResult(level, holderSql, otherSql, "error 1205");
  }

  /** Runs {@code otherSql} after {@code holderSql} in another transaction, and rolls both back. */
  private void assertResult(
      IsolationLevel level, String holderSql, String otherSql, String expectedResult) {
    holder.beginTransaction(level);
    assertThat(holder.runStatement(holderSql)).as(holderSql).isEqualTo(OK);
    other.beginTransaction(level);
    assertThat(other.runStatement(otherSql))
        .as("%s after %s at %s", otherSql, holderSql, level)
        .isEqualTo(expectedResult);
    holder.closeTransaction();
    other.closeTransaction();
    runForMillis(500);
  }

  private void commit(String sql) {
    holder.beginTransaction(READ_COMMITTED);
    assertThat(holder.runStatement(sql)).isEqualTo(OK);
    assertThat(holder.startCommit().await()).isEqualTo(OK);
    runForMillis(500);
  }

  private void runDdl(String sql) {
    assertThat(holder.startDdl(sql).await()).isEqualTo(OK);
    holder.refreshCatalog();
    other.refreshCatalog();
  }
}
