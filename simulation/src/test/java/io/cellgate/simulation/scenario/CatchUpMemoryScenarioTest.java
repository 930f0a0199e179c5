package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.NodeLimits;
import io.cellgate.node.NodeStatus;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.workload.Row;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twelve shards on nodes whose history budget is 48 KiB. */
@SharedNodes
final class CatchUpMemoryScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 12;
  private static final NodeLimits LIMITS = NodeLimits.createDefault(384 << 10);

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
    node.losePower();
    runForMillis(3000);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      for (int round = 0; round < 20; round++) {
        runUntilSuccessful("a", planWrite(createRows(shard)));
      }
      runForMillis(8000);
    }

    node.start();
    long peakBytes = 0;
    for (int millis = 0; millis < 10_000; millis++) {
      runForMillis(1);
      peakBytes =
          Math.max(peakBytes, getStatuses(node).stream().mapToLong(NodeStatus::historyBytes).sum());
    }

    assertThat(peakBytes).isBetween(LIMITS.historyBytes() / 2, 2 * LIMITS.historyBytes());
    assertThat(getStatuses(node))
        .hasSize(10)
        .allMatch(status -> status.lagNanos() < MILLISECONDS.toNanos(500));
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
