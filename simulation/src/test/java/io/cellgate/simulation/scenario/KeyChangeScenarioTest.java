package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.workload.ScriptedSql.OK;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.fault.CommitStep;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.simulation.workload.ScriptedSql;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Router a changes the shard key of {@code items}, whose rows must outlast each fault. */
final class KeyChangeScenarioTest extends Scenario {
  private static final int ROW_COUNT = 60;
  private static final String CHANGE_KEY = "ALTER TABLE items PARTITION BY KEY (order_id)";

  private ScriptedSql admin;
  private ScriptedSql client;

  KeyChangeScenarioTest() {
    super(ClusterConfig.createDefault(2));
  }

  @BeforeEach
  void createTable() {
    admin = new ScriptedSql(simulation, getRouter("a").findGateway());
    client = new ScriptedSql(simulation, getRouter("b").findGateway());
    assertThat(admin.startDdl("CREATE TABLE items (id INT PRIMARY KEY, order_id INT)").await())
        .isEqualTo(OK);
    commitWrite(
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> "(%d, %d)".formatted(id, id + 1000))
            .collect(joining(", ", "INSERT INTO items VALUES ", "")));
    runForMillis(1000);
  }

  /** The history's full scans would take the rows of this table for lists. */
  @AfterEach
  @Override
  void checkInvariants() {
    heal();
    simulation.waitUntilIdle();
  }

  @Test
  @OneReplicaPerNode
  void forcedRecoveryFromAReplicaThatMissedTheCopyKeepsEveryRow() {
    isolateFromPeers(getReplica(1, 3));
    admin.startDdl(CHANGE_KEY);
    runForMillis(3000);

    forceRecoveryFromReplica(3);
    assertThat(client.startCatalogRepair().await()).isEqualTo(OK);

    assertEveryRowExists();
    assertThat(client.fetchTable("items").shardKeyColumn()).isZero();
  }

  @Test
  @OneReplicaPerNode
  void forcedRecoveryFromAReplicaThatMissedTheCompletionKeepsEveryRow() {
    HostedReplica survivor = getReplica(1, 3);
    Member lastNode = getNode(0, 4);
    lastNode.crash();
    admin.startDdl(CHANGE_KEY);
    runForMillis(3000);
    // The survivor has confirmed the copy, and the job waits only for the crashed node.
    isolateFromPeers(survivor);
    lastNode.start();
    assertThat(admin.await()).isEqualTo(OK);
    assertThat(admin.startDdl("CREATE INDEX by_order ON items (order_id)").await()).isEqualTo(OK);

    forceRecoveryFromReplica(3);
    assertThat(client.startCatalogRepair().await()).isEqualTo(OK);
    runForMillis(3000);

    assertEveryRowExists();
    assertThat(countRows("SELECT id FROM items FORCE INDEX (by_order) WHERE order_id > 0"))
        .isEqualTo(ROW_COUNT);
    assertThat(client.fetchTable("items").shardKeyColumn()).isOne();
  }

  /** These connections miss the recovery, like a router that has not repaired the catalog yet. */
  @Test
  @OneReplicaPerNode
  void jobFailsIfAForcedRecoveryPrecedesItsCompletion() {
    client.refreshCatalog();
    client.beginTransaction(READ_COMMITTED);
    assertThat(client.runStatement("SELECT id FROM items WHERE id >= 0 FOR UPDATE")).isEqualTo(OK);
    admin.startDdl(CHANGE_KEY);
    runForMillis(1000);
    isolateFromPeers(getReplica(1, 3));
    client.closeTransaction();
    runForMillis(3000);

    forceRecoveryFromReplica(3);

    assertThat(admin.await()).isEqualTo("error 1317");
    assertEveryRowExists();
  }

  @Test
  void jobOutlastsItsStatementAndCompletesWhenASiteReturns() {
    addFault(cluster.isolate(cluster.getMembers("c")));
    runForMillis(3000);
    admin.startDdl(CHANGE_KEY);
    runForMillis(45_000);
    assertThat(admin.findResult()).isEqualTo("error 9004");
    commitWrite("UPDATE items SET order_id = order_id + 1");

    heal();
    resumeJobs();

    assertEveryRowExists();
    assertThat(countRows("SELECT id FROM items WHERE order_id = id + 1001")).isEqualTo(ROW_COUNT);
  }

  @Test
  void cancellationEndsTheWaitForAReplica() {
    getNode(1, 3).crash();
    admin.startDdl(CHANGE_KEY);
    runForMillis(3000);
    client.refreshCatalog();
    int jobId = client.fetchTable("items").pending().jobId();
    assertThat(client.startDdl("ALTER TABLE items CANCEL JOB " + jobId).await()).isEqualTo(OK);
    runForMillis(1000);
    admin.checkJobs();
    runForMillis(2000);

    assertThat(admin.findResult()).isEqualTo("error 1317");
    assertEveryRowExists();
  }

  @Test
  void emptyTableNeedsOnlyAQuorum() {
    assertThat(admin.startDdl("TRUNCATE items").await()).isEqualTo(OK);
    getNode(1, 3).crash();

    assertThat(admin.startDdl(CHANGE_KEY).await()).isEqualTo(OK);
  }

  /** The first PREPAREs store the job, and the later ones copy rows. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void anotherRouterCompletesTheJobOfAKilledOne(int prepareCount) {
    injectFaultAt(CommitStep.PREPARE, prepareCount, SimulatedProcess::kill);
    admin.startDdl(CHANGE_KEY);
    runForMillis(5000);
    assertThat(admin.findResult()).isNull();
    commitWrite("UPDATE items SET order_id = -order_id WHERE id % 3 = 0");

    resumeJobs();

    assertEveryRowExists();
    assertThat(countRows("SELECT id FROM items WHERE order_id < 0")).isEqualTo(ROW_COUNT / 3);
  }

  /** Empties all other replicas of shard 1. */
  private void forceRecoveryFromReplica(int survivorIndex) {
    List<Integer> lostIndexes =
        IntStream.range(0, 5).filter(index -> index != survivorIndex).boxed().toList();
    lostIndexes.forEach(index -> getNode(1, index).losePower());
    lostIndexes.forEach(index -> getNode(1, index).wipeData());
    heal();
    runForMillis(1000);
    cluster
        .getReplicas(1)
        .forEach(replica -> replica.execute(node -> node.acceptDataLoss(EntryId.NONE, 1)));
    runForMillis(5000);
  }

  private void resumeJobs() {
    client.refreshCatalog();
    assertThat(client.fetchTable("items").pending()).isNotNull();
    for (int second = 0; second < 30 && client.fetchTable("items").pending() != null; second++) {
      client.checkJobs();
      runForMillis(1000);
    }
    assertThat(client.fetchTable("items").shardKeyColumn()).isOne();
  }

  private void commitWrite(String sql) {
    client.refreshCatalog();
    client.beginTransaction(READ_COMMITTED);
    assertThat(client.runStatement(sql)).isEqualTo(OK);
    assertThat(client.startCommit().await()).isEqualTo(OK);
  }

  /** Reads all rows by a scan, and then each through the entry of its primary key. */
  private void assertEveryRowExists() {
    client.refreshCatalog();
    assertThat(countRows("SELECT id FROM items")).isEqualTo(ROW_COUNT);
    for (int id = 0; id < ROW_COUNT; id++) {
      assertThat(countRows("SELECT order_id FROM items WHERE id = " + id)).isOne();
    }
  }

  private int countRows(String query) {
    client.beginTransaction(READ_COMMITTED);
    assertThat(client.runStatement(query)).isEqualTo(OK);
    client.closeTransaction();
    return client.getRows().size();
  }
}
