package io.cellgate.simulation.scenario;

import static io.cellgate.core.KnownBugException.runCheck;
import static io.cellgate.simulation.workload.ScriptedSql.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import io.cellgate.node.NodeLimits;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.workload.ScriptedSql;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Eighteen shards on nodes whose primaries may prepare 12 KiB for one transaction. */
@SharedNodes
final class LargeDropScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 18;
  private static final int TABLE_COUNT = 16;

  private ScriptedSql admin;

  LargeDropScenarioTest() {
    super(createConfig());
  }

  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(SHARD_COUNT);
    return config.withLimits(config.replication(), NodeLimits.createWithHistory(48 << 10));
  }

  @BeforeEach
  void createTables() {
    admin = new ScriptedSql(simulation, getRouter("a").findGateway());
    runDdl("CREATE DATABASE shop");
    for (int index = 0; index <= TABLE_COUNT; index++) {
      runDdl("CREATE TABLE shop.t%d (id BIGINT PRIMARY KEY)".formatted(index));
    }
    // The deletions of one table are within the limit.
    runDdl("DROP TABLE shop.t" + TABLE_COUNT);
  }

  /** The history's full scans would take the catalog's entries for lists. */
  @AfterEach
  @Override
  void checkInvariants() {
    simulation.waitUntilIdle();
  }

  @Test
  @ExpectedToFail(
      value = "X-schema-large-drop: DROP DATABASE is one transaction, which gets error 1197",
      withExceptions = KnownBugException.class)
  void dropsDatabaseWithManyTables() {
    String result = admin.startDdl("DROP DATABASE shop").await();

    runCheck("error 1197", () -> assertThat(result).isEqualTo(OK));
  }

  private void runDdl(String sql) {
    assertThat(admin.startDdl(sql).await()).as(sql).isEqualTo(OK);
    runForMillis(200);
  }
}
