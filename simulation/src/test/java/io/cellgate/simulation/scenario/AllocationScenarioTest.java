package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static io.cellgate.simulation.workload.CounterProgram.Action.PUT_MEDIUM;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.node.NodeLimits;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.CounterProgram;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bursts and backlogs on nodes whose budgets are 1 MiB, and 2 MiB for open transactions. */
final class AllocationScenarioTest extends Scenario {
  private static final int BUDGET_BYTES = 1 << 20;
  private static final int VALUES_PER_BUDGET =
      BUDGET_BYTES / (CounterProgram.LARGE_VALUE_BYTES / 5);
  private static final int OUTCOMES_PER_BUDGET = BUDGET_BYTES / 192;
  private static final int MAX_OUTCOME_COUNT = OUTCOMES_PER_BUDGET * 3 / 2;
  private static final int CLIENT_COUNT = 50;

  AllocationScenarioTest() {
    super(createConfig());
  }

  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(2);
    return config.withLimits(config.replication(), NodeLimits.createWithHistory(BUDGET_BYTES));
  }

  @Test
  void burstOfOpenTransactionsIsLimitedBetweenMaintenanceRuns() {
    ScriptedTransaction small = beginTransaction();
    assertThat(small.run(INCREMENT, 0, 0)).isEqualTo("0");
    List<ScriptedTransaction> writers =
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(key -> beginTransaction().start(PUT_MEDIUM, key, 0))
            .toList();
    int maxOpenCount = 0;
    while (!writers.stream().allMatch(ScriptedTransaction::isFinished)) {
      scheduler.runFor(MICROSECONDS.toNanos(10));
      maxOpenCount = Math.max(maxOpenCount, getReplica(0, 0).findStatus().openTransactionCount());
    }
    writers.forEach(ScriptedTransaction::close);

    assertThat(small.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    assertThat(maxOpenCount).isBetween(2 * VALUES_PER_BUDGET, 3 * VALUES_PER_BUDGET);
  }

  @Test
  void directPreparesHoldOneBudgetBetweenTheirPages() {
    HostedReplica primary = getReplica(0, 0);
    for (int round = 0; round < 2; round++) {
      long position = primary.findStatus().closedPosition();
      List<Request> requests =
          IntStream.range(0, CLIENT_COUNT)
              .<Request>mapToObj(key ->
                  new PrimaryRequest.ExecuteAndPrepare(
                      new TransactionId(position, key),
                      position,
                      List.of(0, 1),
                      List.of(PUT_MEDIUM.createRequest(0, key), INCREMENT.createRequest(0, key))))
              .toList();
      List<Reply> replies = new ArrayList<>();
      Cancellable pause = primary.getNode().pause();
      getRouter("a").call(primary, requests, replies::add);
      runForMillis(10);
      pause.cancel();
      int maxLockCount = 0;
      while (replies.isEmpty()) {
        maxLockCount = Math.max(maxLockCount, primary.findStatus().lockCount());
        scheduler.runFor(MICROSECONDS.toNanos(1));
      }
      runForMillis(10_000);

      assertThat(replies).hasSize(CLIENT_COUNT);
      assertThat(maxLockCount).isBetween(VALUES_PER_BUDGET - 1, 2 * VALUES_PER_BUDGET);
    }
  }

  /** The routers reach both shards, but neither shard gets a report of the other's RESOLVEs. */
  @Test
  @OneReplicaPerNode
  void writesWaitWhileUnconfirmedOutcomesFillTheirBudget() {
    Set<Machine> first = SimulatedCluster.getMachines(cluster.getNodes(0));
    Set<Machine> second = SimulatedCluster.getMachines(cluster.getNodes(1));
    addFault(
        cluster
            .getNetwork()
            .partition((sender, receiver) ->
                (first.contains(sender) && second.contains(receiver))
                    || (second.contains(sender) && first.contains(receiver))));
    List<String> results = List.of();
    for (int count = 0;
        count < 2 * OUTCOMES_PER_BUDGET && !results.contains("error 9002");
        count += CLIENT_COUNT) {
      results = incrementOnBothShards(CLIENT_COUNT);
      runForMillis(200);
    }

    assertThat(getReplica(0, 0).findStatus().outcomeCount())
        .isBetween(MAX_OUTCOME_COUNT, MAX_OUTCOME_COUNT + CLIENT_COUNT);
    assertThat(results).containsOnly("error 9002");
    heal();
    runForMillis(15_000);
    assertThat(incrementOnBothShards(CLIENT_COUNT)).containsOnly(ScriptedTransaction.COMMITTED);
  }

  @Test
  @OneReplicaPerNode
  void outcomesThatALostShardPinsLeaveRoomForWrites() {
    HostedReplica primary = getReplica(0, 0);
    for (int round = 0;
        round < 40 && primary.findStatus().outcomeCount() <= OUTCOMES_PER_BUDGET;
        round++) {
      incrementOnBothShards(OUTCOMES_PER_BUDGET / 20);
    }
    assertThat(incrementOnBothShards(1)).containsOnly("error 9002");
    cluster.getNodes(1).forEach(node -> addFault(node.pause()));
    runForMillis(30_000);

    assertThat(primary.findStatus().outcomeCount()).isGreaterThan(OUTCOMES_PER_BUDGET);
    ScriptedTransaction writer = beginTransaction();
    assertThat(writer.run(INCREMENT, OUTCOMES_PER_BUDGET, 0)).isEqualTo("0");
    assertThat(writer.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
  }

  private List<String> incrementOnBothShards(int clientCount) {
    List<ScriptedTransaction> writers =
        IntStream.range(0, clientCount)
            .mapToObj(key -> beginTransaction().start(INCREMENT, key, 0, 1))
            .toList();
    for (ScriptedTransaction writer : writers) {
      if (!writer.await().startsWith("error")) {
        writer.startCommit();
      }
    }
    List<String> results = writers.stream().map(ScriptedTransaction::await).toList();
    writers.forEach(ScriptedTransaction::close);
    return results;
  }

  private ScriptedTransaction beginTransaction() {
    return new ScriptedTransaction(simulation, getRouter("a").findGateway(), READ_COMMITTED);
  }
}
