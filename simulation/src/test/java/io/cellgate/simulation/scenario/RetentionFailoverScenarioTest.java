package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.CutOptions.Recency;
import io.cellgate.core.shard.CutOwner;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Row;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The replica in the router's site starts unverified after a cut, and refuses to retain it. */
@OneReplicaPerNode
final class RetentionFailoverScenarioTest extends Scenario {
  private static final ShardRequest SCAN = ListProgram.createFullScan(0, 1);
  private static final int LOCAL_REPLICA_INDEX = 4;

  private Gateway gateway;
  private ShardSession session;

  @BeforeEach
  void restartLocalReplicaAfterCut() {
    run("c", planWrite(X, new Row(0, 2), new Row(0, 4)));
    runForMillis(500);
    gateway = getRouter("c").findGateway();
    CutOptions options =
        new CutOptions(
            0, Cluster.MAX_STALENESS_NANOS, Recency.ROUTER_WRITES, false, new CutOwner("app", 1));
    gateway.process().execute(() -> session = gateway.cluster().openCut(options));
    readPage(ListProgram.createFullScan(0, Integer.MAX_VALUE));

    SimulatedNode node = getNode(0, LOCAL_REPLICA_INDEX);
    // The crash closes the connections, and the power loss erases the rollback record.
    node.crash();
    node.losePower();
    node.start();
    runForMillis(2000);
    assertThat(
            readDirectly(
                getReplica(0, LOCAL_REPLICA_INDEX), session.getPosition(), ReadOptions.UNCHECKED))
        .isInstanceOf(Reply.TooOld.class);
  }

  @AfterEach
  void closeSession() {
    gateway.process().execute(() -> session.close());
  }

  @Test
  void scanRetainsItsCutOnAnotherReplica() {
    assertScanOutlivesHistory(startScan());
  }

  @Test
  void statementWithClusterScopeRetainsItsCutOnAnotherReplica() {
    gateway.process().execute(() -> session.beginStatement(Footprint.READ));
    readPage(ListProgram.createFullScan(1, Integer.MAX_VALUE));
    expireHistory();

    assertThat(readPage(SCAN).output()).isNotEmpty();
  }

  @Test
  void retentionIsRetriedIfTheOnlyUsableReplicaRepliesTooOld() {
    Page firstPage = startScan();
    setRemoteFollowersDraining(true);
    runForMillis(2000);
    setRemoteFollowersDraining(false);

    assertScanOutlivesHistory(firstPage);
  }

  private void setRemoteFollowersDraining(boolean isDraining) {
    for (int index = 1; index < LOCAL_REPLICA_INDEX; index++) {
      getReplica(0, index).execute(replica -> replica.setDraining(isDraining));
    }
  }

  private Page startScan() {
    gateway.process().execute(() -> session.beginStatement(Footprint.SCAN));
    return readPage(SCAN);
  }

  private void assertScanOutlivesHistory(Page firstPage) {
    expireHistory();
    assertThat(readPage(SCAN.withContinuation(firstPage.continuation())).output())
        .isNotEmpty()
        .isNotEqualTo(firstPage.output());
  }

  /** Writes for 30 s, which exceeds the history even if other retained cuts extend it. */
  private void expireHistory() {
    truncateLog();
    truncateLog();
  }

  private Page readPage(ShardRequest request) {
    List<Page> pages = new ArrayList<>();
    List<DatabaseException> errors = new ArrayList<>();
    Callback<List<Page>> callback = Callback.of(pages::addAll, errors::add);
    gateway.process().execute(() -> session.execute(List.of(request), callback));
    simulation.waitUntilSolved(() ->
        pages.isEmpty() && errors.isEmpty() ? "no reply from shard " + request.shard() : null);
    assertThat(errors).isEmpty();
    return pages.getFirst();
  }
}
