package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.ScriptedSql.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.NodeLimits;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.workload.ScriptedSql;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A commit whose guards make it a large request, on a node whose budget for those is full. */
final class RefusedCommitScenarioTest extends Scenario {
  private static final int BUDGET_BYTES = 1 << 20;
  private static final int TABLE_COUNT = 300;

  RefusedCommitScenarioTest() {
    super(createConfig());
  }

  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(1);
    return config.withLimits(config.replication(), NodeLimits.createWithHistory(BUDGET_BYTES));
  }

  /** The history's full scans would take the rows of these tables for lists. */
  @AfterEach
  @Override
  void checkInvariants() {
    simulation.waitUntilIdle();
  }

  @Test
  void refusedCommitReleasesItsLocks() {
    ScriptedSql holder = new ScriptedSql(simulation, getRouter("a").findGateway());
    ScriptedSql waiter = new ScriptedSql(simulation, getRouter("b").findGateway());
    for (int index = 0; index < TABLE_COUNT; index++) {
      String ddl = "CREATE TABLE t" + index + " (id BIGINT PRIMARY KEY, body TEXT)";
      assertThat(holder.startDdl(ddl).await()).isEqualTo(OK);
    }
    holder.refreshCatalog();
    waiter.refreshCatalog();
    holder.beginTransaction(REPEATABLE_READ);
    for (int index = 0; index < TABLE_COUNT; index++) {
      assertThat(holder.runStatement("SELECT id FROM t" + index)).isEqualTo(OK);
    }
    assertThat(holder.runStatement("INSERT INTO t0 VALUES (1, '')")).isEqualTo(OK);
    waiter.beginTransaction(REPEATABLE_READ);
    waiter.startStatement(
        "DELETE FROM t0 WHERE id = 1 AND body <> '" + "x".repeat(BUDGET_BYTES) + "'");
    runForMillis(500);

    assertThat(holder.startCommit().await()).isEqualTo("error 9002");

    assertThat(waiter.await()).isEqualTo(OK);
    assertThat(waiter.startCommit().await()).isEqualTo(OK);
  }
}
