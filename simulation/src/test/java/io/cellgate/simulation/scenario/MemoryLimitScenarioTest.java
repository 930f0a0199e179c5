package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.node.NodeLimits;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.workload.CounterProgram.Action;
import io.cellgate.simulation.workload.Gateway;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Row;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes whose memory limits are 48 KiB. */
final class MemoryLimitScenarioTest extends Scenario {
  private static final NodeLimits LIMITS = NodeLimits.createWithHistory(48 << 10);
  private static final int COUNTERS_PER_TRANSACTION = 100;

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
        new CutRequest.Read(
            new ReadOptions(futurePosition, ReadOptions.UNCHECKED, SECONDS.toNanos(1)),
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

  /** Each needs 17 KiB, and a node's open transactions may hold 96 KiB. */
  @Test
  void largeTransactionsThatDoNotFitTogetherAllCommit() {
    List<String> results = new ArrayList<>();
    for (int client = 0; client < 8; client++) {
      Gateway gateway = getRouter(client % 2 == 0 ? "b" : "c").findGateway();
      int firstCounter = client * COUNTERS_PER_TRANSACTION;
      TransactionOptions options = new TransactionOptions(0, SECONDS.toNanos(50));
      gateway
          .process()
          .execute(() ->
              incrementCounters(
                  gateway.cluster().beginTransaction(options), firstCounter, results::add));
    }
    simulation.waitUntilSolved(() -> results.size() < 8 ? "a transaction does not finish" : null);

    assertThat(results).containsOnly(ScriptedTransaction.COMMITTED);
  }

  /**
   * Writes ten counters in each batch, from {@code counter} to the end of its transaction's range.
   */
  private static void incrementCounters(
      Transaction transaction, int counter, Consumer<String> onResult) {
    Consumer<DatabaseException> onFailure = error -> onResult.accept(error.getMessage());
    int endCounter = counter + 10;
    transaction.execute(
        IntStream.range(counter, endCounter)
            .mapToObj(key -> Action.INCREMENT.createRequest(0, key))
            .toList(),
        Callback.of(
            _ -> {
              if (endCounter % COUNTERS_PER_TRANSACTION != 0) {
                incrementCounters(transaction, endCounter, onResult);
              } else {
                transaction.commit(
                    Callback.of(_ -> onResult.accept(ScriptedTransaction.COMMITTED), onFailure));
              }
            },
            onFailure));
  }

  @Test
  void replicasKeepUpWithTheLogWhileTheirHistoryIsOverItsLimit() {
    for (int round = 0; round < 600; round++) {
      start("a", planWrite(new Row(0, round % 16)));
      runForMillis(25);
    }
    for (HostedReplica replica : cluster.getReplicas(0)) {
      assertThat(replica.findStatus().lagNanos()).isLessThan(MILLISECONDS.toNanos(100));
      assertThat(replica.findStatus().historyBytes()).isGreaterThan(LIMITS.historyBytes());
    }
    // The lag rises between two closed positions, so one sample would depend on their phase.
    for (HostedReplica replica : cluster.getReplicas(0)) {
      LongSummaryStatistics lagNanos = new LongSummaryStatistics();
      for (int round = 0; round < 8; round++) {
        start("a", planWrite(new Row(0, round)));
        runForMillis(25);
        lagNanos.accept(replica.findStatus().lagNanos());
      }
      assertThat(lagNanos.getAverage()).isLessThan((double) MILLISECONDS.toNanos(100));
      assertThat(lagNanos.getMax()).isLessThan(MILLISECONDS.toNanos(125));
    }
  }
}
