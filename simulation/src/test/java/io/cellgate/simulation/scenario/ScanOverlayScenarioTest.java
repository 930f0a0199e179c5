package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.PUT_LARGE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.NodeLimits;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The memory of slow scans whose cuts lie between a commit and its RESOLVE. */
@OneReplicaPerNode
final class ScanOverlayScenarioTest extends Scenario {
  private static final int SCAN_COUNT = 60;

  ScanOverlayScenarioTest() {
    super(createConfig());
  }

  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(2);
    return config.withLimits(config.replication(), NodeLimits.createWithHistory(128 << 20));
  }

  @Test
  void cutsThatShareALargeCommitLeaveRoomForLaterScans() {
    getRouter("a").setResolveDelay(SECONDS.toNanos(1) / 2);
    ScriptedTransaction large =
        new ScriptedTransaction(simulation, getRouter("a").findGateway(), READ_COMMITTED);
    for (int key = 0; key < 4; key++) {
      assertThat(large.run(PUT_LARGE, key, 0, 1)).isEqualTo("0");
    }
    assertThat(large.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    long position = run("a", planWrite(X)).getPosition();
    runForMillis(1000);
    for (int id = 0; id < SCAN_COUNT; id++) {
      assertThat(retainScan(id, position)).isInstanceOf(Reply.Reached.class);
    }
    runForMillis(12_000);

    assertThat(retainScan(SCAN_COUNT, run("a", planWrite(X)).getPosition()))
        .isInstanceOf(Reply.Reached.class);
    for (int id = 0; id <= SCAN_COUNT; id++) {
      getRouter("c")
          .call(
              getReplica(0, 4), List.of(new SnapshotRequest.RenewSnapshot(id, 0, false)), _ -> {});
    }
    runForMillis(1000);
  }

  private Reply retainScan(int id, long position) {
    ReadOptions options = new ReadOptions(position, ReadOptions.UNCHECKED, SECONDS.toNanos(1));
    RetentionOptions retention =
        new RetentionOptions(
            id, SnapshotKind.SCAN, "app", "test", SECONDS.toNanos(120), Long.MAX_VALUE);
    return callDirectly(getReplica(0, 4), new CutRequest.RetainSnapshot(options, retention, false));
  }
}
