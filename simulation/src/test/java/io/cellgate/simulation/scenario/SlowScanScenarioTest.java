package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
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
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads that outlast the replicas' history, and the snapshots that they retain. */
final class SlowScanScenarioTest extends Scenario {
  private static final ShardRequest SCAN = ListProgram.createFullScan(0, 1);

  private static final class RefusedPageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RefusedPageException(DatabaseException cause) {
      super(cause);
    }
  }

  private final List<Scan> scans = new ArrayList<>();

  @BeforeEach
  void addRows() {
    run("a", planWrite(X, new Row(0, 2), new Row(0, 4)));
    runForMillis(500);
  }

  @AfterEach
  void closeScans() {
    scans.forEach(Scan::close);
  }

  @Test
  void finishedStatementRetainsNothing() {
    Scan early = new Scan(Recency.ROUTER_WRITES).start();
    early.endStatement();
    Scan late = new Scan(Recency.ROUTER_WRITES).start();
    runForMillis(2000);
    late.endStatement();
    runForMillis(500);

    assertThat(cluster.getReplicas())
        .allMatch(replica -> replica.findStatus().retainedSnapshots().isEmpty());
  }

  @Test
  void strongScanThatBeganInAnotherShardsFailoverOutlivesTheHistory() {
    getNode(1, 0).crash();
    runForMillis(100);
    Scan scan = new Scan(Recency.STRONG).start();
    writeForSeconds(12);

    assertThat(scan.readNextPage()).isNull();
  }

  /** History is evicted in steps of 875 ms. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 600})
  void scanAtAnOldCutOutlivesTheHistory(int phaseMillis) {
    writeForSeconds(8);
    runForMillis(500 + phaseMillis);
    Scan scan = new Scan(Recency.ROUTER_WRITES);
    scan.readPage(ListProgram.createFullScan(0, Integer.MAX_VALUE));
    runForMillis(3000);
    writeForSeconds(3);
    runForMillis(750);
    scan.start();
    writeForSeconds(12);

    assertThat(scan.readNextPage()).isNull();
  }

  @Test
  void refusedRetentionIsRepeated() {
    Scan scan = new Scan(Recency.ROUTER_WRITES).start();
    cluster.getReplicas(0).forEach(replica -> replica.execute(node -> node.setDraining(true)));
    runForMillis(5500);
    cluster.getReplicas(0).forEach(replica -> replica.execute(node -> node.setDraining(false)));
    writeForSeconds(22);

    assertThat(scan.readNextPage()).isNull();
  }

  @Test
  void scanThatRetainedItsCutOutlivesAOneWayPartition() {
    assertThat(startScanInOneWayPartition(2).readNextPage()).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "N66: a replica whose freshness proof has expired retains no cut",
      withExceptions = RefusedPageException.class)
  void scanThatStartsInTheLastSecondOfItsReplicasProofOutlivesAOneWayPartition() {
    DatabaseException error = startScanInOneWayPartition(4).readNextPage();

    if (error != null) {
      assertThat(error.hasCode(ClusterError.NOT_FRESH)).isTrue();
      throw new RefusedPageException(error);
    }
  }

  /** Nothing that site c sends arrives from {@code delaySeconds} before the scan's first page. */
  private Scan startScanInOneWayPartition(int delaySeconds) {
    addFault(
        cluster
            .getNetwork()
            .partition((sender, receiver) ->
                sender.getSite().equals("c") && !receiver.getSite().equals("c")));
    writeForSeconds(delaySeconds);
    runForMillis(200);
    Scan scan = new Scan(Recency.ROUTER_WRITES).start();
    writeForSeconds(14);
    return scan;
  }

  @Test
  void routerChargesEachScanToItsAccount() {
    for (int count = 0; count < 800; count++) {
      new Scan(Recency.ROUTER_WRITES, "ann").start();
    }
    runForMillis(1500);
    assertThat(getReplica(0, 4).findStatus().retainedSnapshots()).hasSize(768);

    new Scan(Recency.ROUTER_WRITES, "bob").start();
    runForMillis(1500);
    assertThat(getReplica(0, 4).findStatus().retainedSnapshots()).hasSize(769);
  }

  @Test
  void manySlowStatementsRetainAtALimitedRateAndOutliveTheHistory() {
    int statementCount = 1500;
    for (int index = 0; index < statementCount; index++) {
      new Scan(Recency.ROUTER_WRITES, "account" + index % 8).startJoin();
    }
    runForMillis(1500);
    assertThat(getReplica(0, 4).findStatus().retainedSnapshots()).hasSizeLessThan(900);

    writeForSeconds(12);

    assertThat(scans.getLast().readPage(ListProgram.createFullScan(1, Integer.MAX_VALUE))).isNull();
  }

  /** With site b down, the only follower outside site a is the one in the reader's site. */
  @Test
  void longSnapshotHasHoldersInTwoSitesIfOneIsThePrimary() {
    cluster.getMembers("b").forEach(Member::crash);
    getReplica(0, 0).execute(replica -> replica.transferPrimary(4));
    runForMillis(4000);
    Statement lateRead = Statement.create(Kind.GET, X).withDelay(SECONDS.toNanos(16));
    SessionRecord snapshot = start("a", SessionPlan.create(Mode.LONG_SNAPSHOT, lateRead));
    runForMillis(5000);
    heal();
    writeForSeconds(10);
    getNode(0, 0).crash();
    getNode(0, 2).crash();
    simulation.waitForSessions();

    assertThat(snapshot.getError()).isNull();
  }

  private void writeForSeconds(int seconds) {
    for (int round = 0; round < 2 * seconds; round++) {
      start("a", planWrite(new Row(0, 6)));
      runForMillis(500);
    }
  }

  /** A scan of shard 0 through the router of site c, one row at a time. */
  private final class Scan {
    private final Gateway gateway = getRouter("c").findGateway();
    private ShardSession session;
    private Page page;
    private DatabaseException error;

    Scan(Recency recency) {
      this(recency, "");
    }

    Scan(Recency recency, String account) {
      CutOptions options =
          new CutOptions(0, Cluster.MAX_STALENESS_NANOS, recency, false, new CutOwner(account, 1));
      gateway.process().execute(() -> session = gateway.cluster().openCut(options));
      scans.add(this);
    }

    Scan start() {
      gateway.process().execute(() -> session.beginStatement(Footprint.SCAN));
      assertThat(readPage(SCAN)).isNull();
      return this;
    }

    /** Starts a statement that can still read any shard, and does not wait for its first batch. */
    void startJoin() {
      gateway
          .process()
          .execute(() -> {
            session.beginStatement(Footprint.READ);
            session.execute(
                List.of(ListProgram.createFullScan(0, Integer.MAX_VALUE)),
                Callback.of(_ -> {}, failure -> error = failure));
          });
    }

    /** Returns the error, or null. */
    DatabaseException readNextPage() {
      return readPage(SCAN.withContinuation(page.continuation()));
    }

    void endStatement() {
      gateway.process().execute(() -> session.endStatement());
    }

    void close() {
      gateway.process().execute(() -> session.close());
    }

    private DatabaseException readPage(ShardRequest request) {
      page = null;
      Callback<List<Page>> callback =
          Callback.of(pages -> page = pages.getFirst(), failure -> error = failure);
      gateway.process().execute(() -> session.execute(List.of(request), callback));
      while (page == null && error == null) {
        runForMillis(1);
      }
      return error;
    }
  }
}
