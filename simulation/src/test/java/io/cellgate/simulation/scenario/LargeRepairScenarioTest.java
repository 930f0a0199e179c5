package io.cellgate.simulation.scenario;

import static io.cellgate.core.KnownBugException.runCheck;
import static io.cellgate.simulation.workload.ScriptedSql.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import io.cellgate.node.NodeLimits;
import io.cellgate.replication.EntryId;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.workload.ScriptedSql;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shard 1 loses schema changes, on nodes whose primaries may prepare 48 KiB for a transaction. */
@OneReplicaPerNode
final class LargeRepairScenarioTest extends Scenario {
  private static final int SURVIVOR_INDEX = 3;

  LargeRepairScenarioTest() {
    super(createConfig());
  }

  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(2);
    return config.withLimits(config.replication(), NodeLimits.createWithHistory(48 << 10));
  }

  /** The history's full scans would take the catalog's entries for lists. */
  @AfterEach
  @Override
  void checkInvariants() {
    simulation.waitUntilIdle();
  }

  @Test
  void repairRestoresFewLostTables() {
    assertThat(repairLostTables(16)).isEqualTo(OK);
  }

  @Test
  @ExpectedToFail(
      value = "K91: the catalog repair is one transaction, which gets error 1197",
      withExceptions = KnownBugException.class)
  void repairRestoresManyLostTables() {
    String result = repairLostTables(64);

    runCheck("error 1197", () -> assertThat(result).isEqualTo(OK));
  }

  private String repairLostTables(int tableCount) {
    ScriptedSql admin = new ScriptedSql(simulation, getRouter("a").findGateway());
    isolateFromPeers(getReplica(1, SURVIVOR_INDEX));
    for (int index = 0; index < tableCount; index++) {
      String sql =
          "CREATE TABLE t%d (id INT PRIMARY KEY) COMMENT '%s'".formatted(index, "x".repeat(1000));
      assertThat(admin.startDdl(sql).await()).isEqualTo(OK);
      runForMillis(200);
    }
    for (int index : List.of(0, 1, 2, 4)) {
      getNode(1, index).losePower();
      getNode(1, index).wipeData();
    }
    heal();
    runForMillis(1000);
    cluster
        .getReplicas(1)
        .forEach(replica -> replica.execute(node -> node.acceptDataLoss(EntryId.NONE, 1)));
    runForMillis(5000);
    return admin.startCatalogRepair().await();
  }
}
