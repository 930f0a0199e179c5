package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.NodeLimits;
import io.cellgate.node.NodeStatus;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.workload.Row;
import org.junit.jupiter.api.Test;

/** Writes whose history exceeds its memory limit, but not twice that, where writes would wait. */
final class FullHistoryScenarioTest extends Scenario {
  private static final NodeLimits LIMITS = NodeLimits.createDefault(384 << 10);

  FullHistoryScenarioTest() {
    super(createConfig());
  }

  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(2);
    return config.withLimits(config.replication(), LIMITS);
  }

  @Test
  void copiesKeepUpWithTheLog() {
    for (int round = 0; round < 600; round++) {
      start("a", planWrite(new Row(0, round % 16)));
      runForMillis(25);
    }
    for (SimulatedNode copy : cluster.getCopies(0)) {
      NodeStatus status = copy.findStatus();
      assertThat(status.lagNanos()).isLessThan(MILLISECONDS.toNanos(100));
      assertThat(status.historyBytes()).isGreaterThan(LIMITS.historyBytes());
    }
  }
}
