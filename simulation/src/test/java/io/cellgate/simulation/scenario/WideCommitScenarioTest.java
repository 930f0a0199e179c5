package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.Liveness;
import io.cellgate.simulation.fault.CommitStep;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.simulation.workload.Row;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction over many shards whose router dies. */
final class WideCommitScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 48;
  private static final int REPLICA_COUNT = 5;

  WideCommitScenarioTest() {
    super(ClusterConfig.createDefault(SHARD_COUNT));
  }

  @ParameterizedTest
  @CsvSource({"PREPARE, 1, 0", "PREPARE, 47, 0", "PREPARE, 48, 1", "RESOLVE, 1, 1"})
  void recoveryCostIsLinearInTheParticipantCount(
      CommitStep step, int count, int expectedWriteCount) {
    Row[] rows = createRows(0);
    AtomicInteger statusQueryCount = new AtomicInteger();
    addFault(
        cluster
            .getNetwork()
            .addSendListener((_, _, message) -> {
              if (message instanceof NodeLink.Frame frame
                  && frame.body() instanceof PrimaryRequest.GetTransactionStatus) {
                statusQueryCount.incrementAndGet();
              }
            }));
    injectFaultAt(step, count, SimulatedProcess::kill);
    start("a", planWrite(rows));
    runForMillis(3000);
    assertThat(getRouter("a").findGateway()).isNull();
    // If every participant asked every other, one round would be 48 * 47 * 5 status queries.
    assertThat(statusQueryCount.get()).isBetween(1, 12 * SHARD_COUNT * REPLICA_COUNT);
    assertThat(countCommittedWrites(rows)).containsOnly(expectedWriteCount);
  }

  /** One burst of all status queries would stall a real decider until it is deposed. */
  @Test
  void backlogIsRecoveredInBoundedBursts() {
    int transactionCount = 16;
    Map<List<Object>, Integer> statusQueryCountsByBurst = new HashMap<>();
    addFault(
        cluster
            .getNetwork()
            .addSendListener((sender, _, message) -> {
              if (message instanceof NodeLink.Frame frame
                  && frame.body() instanceof PrimaryRequest.GetTransactionStatus) {
                statusQueryCountsByBurst.merge(
                    List.of(sender, scheduler.getTime()), 1, Integer::sum);
              }
            }));
    getRouter("a").setResolveDelay(SECONDS.toNanos(60));
    for (int key = 0; key < transactionCount; key++) {
      start("a", planWrite(createRows(key)));
    }
    runForMillis(8000);

    assertThat(Collections.max(statusQueryCountsByBurst.values())).isLessThanOrEqualTo(1000);
    assertThat(cluster.getCounters().getValues().get("node_recovered_transactions_total"))
        .isEqualTo(transactionCount * SHARD_COUNT);
    assertThat(countCommittedWrites(createRows(transactionCount - 1))).containsOnly(1);
  }

  @Test
  void confirmingResolvesTakesFewRequestsPerShard() {
    for (int key = 0; key < 4; key++) {
      assertThat(run("a", planWrite(createRows(key))).getError()).isNull();
    }
    simulation.waitUntilSolved(() -> Liveness.findKeptOutcome(cluster));

    // Without relayed reports, each shard would ask all 47 others.
    assertThat(cluster.getCounters().getValues().get("node_resolve_report_requests_total"))
        .isBetween(1L, 12L * SHARD_COUNT);
  }

  private static Row[] createRows(int key) {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(shard -> new Row(shard, key))
        .toArray(Row[]::new);
  }
}
