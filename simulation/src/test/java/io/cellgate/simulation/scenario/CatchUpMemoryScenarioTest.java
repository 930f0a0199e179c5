package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.NodeLimits;
import io.cellgate.node.NodeStatus;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Row;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Request;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twelve shards on nodes whose history budget is 48 KiB. */
@SharedNodes
final class CatchUpMemoryScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 12;
  private static final NodeLimits LIMITS = NodeLimits.createWithHistory(48 << 10);

  CatchUpMemoryScenarioTest() {
    super(createConfig());
  }

  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(SHARD_COUNT);
    return config.withLimits(config.replication(), LIMITS);
  }

  @Test
  void nodeThatMissedABurstOnEachShardCatchesUpWithinItsHistoryBudget() {
    SimulatedNode node = getNode(0, 4);
    node.getReplicas().forEach(replica -> delayApply(replica, 1000));
    runForMillis(5000);
    long[] burstEndTimes = new long[SHARD_COUNT];
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      runForMillis(8000);
      for (int round = 0; round < 20; round++) {
        runUntilSuccessful("a", planWrite(createRows(shard)));
      }
      burstEndTimes[shard] = scheduler.getTime();
    }
    runForMillis(8000);

    // Applying takes no simulated time, so a delay holds each replica just after its burst.
    for (HostedReplica replica : node.getReplicas()) {
      long delayNanos = scheduler.getTime() - burstEndTimes[replica.getShard()];
      replica.execute(running -> running.setApplyDelay(delayNanos));
    }
    runForMillis(1000);
    assertThat(getStatuses(node).stream().mapToLong(NodeStatus::historyBytes).sum())
        .isLessThan(2 * LIMITS.historyBytes());

    heal();
    runForMillis(2000);
    assertThat(getStatuses(node))
        .hasSize(10)
        .allMatch(status -> status.lagNanos() < MILLISECONDS.toNanos(500));
  }

  @Test
  void readsThatWaitAreLimitedForTheWholeNode() {
    List<HostedReplica> replicas = getNode(0, 4).getReplicas();
    for (HostedReplica replica : replicas) {
      long futurePosition = replica.findStatus().closedPosition() + SECONDS.toNanos(100);
      Request read =
          new CutRequest.Read(
              new ReadOptions(futurePosition, ReadOptions.UNCHECKED, SECONDS.toNanos(2)),
              ListProgram.createFullScan(replica.getShard(), 1));
      getRouter("c").call(replica, Collections.nCopies(100, read), _ -> {});
    }
    runForMillis(500);

    // The least budget, 1 MiB, is for 256 reads, and the replicas' minimum shares add half.
    assertThat(getStatuses(getNode(0, 4)).stream().mapToInt(NodeStatus::waitingReadCount).sum())
        .isBetween(256, 384);
  }

  private static Row[] createRows(int shard) {
    return IntStream.range(0, 8).mapToObj(key -> new Row(shard, 2 * key)).toArray(Row[]::new);
  }

  private static List<NodeStatus> getStatuses(SimulatedNode node) {
    return node.getReplicas().stream()
        .map(HostedReplica::findStatus)
        .filter(Objects::nonNull)
        .toList();
  }
}
