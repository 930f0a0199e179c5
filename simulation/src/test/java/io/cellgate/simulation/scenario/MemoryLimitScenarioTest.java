package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.node.NodeLimits;
import io.cellgate.node.NodeStatus;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Row;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes whose memory limits are 48 KiB. */
final class MemoryLimitScenarioTest extends Scenario {
  private static final NodeLimits LIMITS = NodeLimits.createDefault(384 << 10);

  MemoryLimitScenarioTest() {
    super(createConfig());
  }

  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(2);
    return config.withLimits(config.replication(), LIMITS);
  }

  @Test
  void largeRequestsThatWaitAreLimitedAndReleaseTheirMemory() {
    HostedReplica replica = getReplica(0, 2);
    long futurePosition = replica.findStatus().closedPosition() + SECONDS.toNanos(100);
    Request read =
        new Request.Read(
            new Request.ReadOptions(
                futurePosition, Request.ReadOptions.UNCHECKED, SECONDS.toNanos(1)),
            ListProgram.createFullScan(0, 1).withContinuation(new byte[10 << 10]));
    for (int round = 0; round < 2; round++) {
      List<Reply> replies = new ArrayList<>();
      getRouter("a").call(replica, Collections.nCopies(10, read), replies::add);
      runForMillis(2000);
      assertThat(replies)
          .hasSize(10)
          .filteredOn(reply -> ((Reply.Failed) reply).error().hasCode(ClusterError.OVERLOADED))
          .hasSize(6);
    }
  }

  @Test
  void replicasKeepUpWithTheLogWhileTheirHistoryIsOverItsLimit() {
    for (int round = 0; round < 600; round++) {
      start("a", planWrite(new Row(0, round % 16)));
      runForMillis(25);
    }
    for (HostedReplica replica : cluster.getReplicas(0)) {
      NodeStatus status = replica.findStatus();
      assertThat(status.lagNanos()).isLessThan(MILLISECONDS.toNanos(100));
      assertThat(status.historyBytes()).isGreaterThan(LIMITS.historyBytes());
    }
  }
}
