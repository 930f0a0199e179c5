package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.ScriptedSql.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.workload.ScriptedSql;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which rows a statement leaves locked. */
final class LockScopeScenarioTest extends Scenario {
  private static final String ID_LIST =
      IntStream.rangeClosed(1, 20).mapToObj(Integer::toString).collect(Collectors.joining(", "));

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
