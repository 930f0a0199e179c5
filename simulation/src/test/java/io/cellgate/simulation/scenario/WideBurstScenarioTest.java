package io.cellgate.simulation.scenario;

import static io.cellgate.core.KnownBugException.runCheck;
import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.CounterProgram.Action.GET_FOR_SHARE;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One router gets a burst of statements that each lock rows on all shards. */
@SharedNodes
final class WideBurstScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 64;

  WideBurstScenarioTest() {
    super(ClusterConfig.createDefault(SHARD_COUNT));
  }

  @Test
  void burstIsPacedAndItsExcessIsRefused() {
    int[] shards = IntStream.range(0, SHARD_COUNT).toArray();
    List<ScriptedTransaction> burst =
        IntStream.range(0, 200)
            .mapToObj(_ -> beginTransaction().start(GET_FOR_SHARE, 0, shards))
            .toList();
    ScriptedTransaction narrow = beginTransaction().startAutocommit(INCREMENT, 1, 0);
    runForMillis(500);

    assertThat(narrow.findResult()).isEqualTo("0");
    assertThat(burst)
        .filteredOn(statement -> "0".equals(statement.findResult()))
        .hasSizeBetween(8, 40);
    assertThat(burst).map(ScriptedTransaction::await).containsOnly("0", "error 9002");
    burst.forEach(ScriptedTransaction::close);
  }

  @Test
  void burstIsPacedIfItsFirstBatchesAreNarrow() {
    int[] shards = IntStream.range(0, SHARD_COUNT).toArray();
    List<ScriptedTransaction> burst =
        IntStream.range(0, 200)
            .mapToObj(_ -> beginTransaction().start(GET_FOR_SHARE, 0, 0))
            .toList();
    assertThat(burst).map(ScriptedTransaction::await).containsOnly("0");

    burst.forEach(statement -> statement.startNextBatch(GET_FOR_SHARE, 0, shards));
    runForMillis(500);
    long earlyCount =
        burst.stream().filter(statement -> "0".equals(statement.findResult())).count();
    List<String> results = burst.stream().map(ScriptedTransaction::await).toList();
    burst.forEach(ScriptedTransaction::close);

    assertThat(earlyCount).isBetween(8L, 40L);
    assertThat(results).containsOnly("0", "error 9002");
  }

  @Test
  void cancelledStatementFailsBeforeItsTurnAndKeepsItsTransaction() {
    int[] shards = IntStream.range(0, SHARD_COUNT).toArray();
    List<ScriptedTransaction> burst =
        IntStream.range(0, 60)
            .mapToObj(_ -> beginTransaction().start(GET_FOR_SHARE, 0, shards))
            .toList();
    ScriptedTransaction cancelled = beginTransaction().start(GET_FOR_SHARE, 0, shards);
    runForMillis(50);
    cancelled.cancelStatement();
    runForMillis(50);

    assertThat(cancelled.findResult()).isEqualTo("error 1317");
    assertThat(cancelled.run(INCREMENT, 2, 0)).isEqualTo("0");
    assertThat(burst).map(ScriptedTransaction::await).containsOnly("0");
    assertThat(cancelled.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    burst.forEach(ScriptedTransaction::close);
  }

  /** A limit on unanswered requests must not count those that wait for a lock. */
  @Test
  void statementsThatWaitForLocksDoNotRefuseOthers() {
    int[] shards = IntStream.range(0, SHARD_COUNT).toArray();
    ScriptedTransaction holder = beginTransaction();
    assertThat(holder.run(INCREMENT, 0, shards)).isEqualTo("0");
    List<ScriptedTransaction> waiters =
        IntStream.range(0, 20)
            .mapToObj(_ ->
                new ScriptedTransaction(
                        simulation,
                        getRouter("a").findGateway(),
                        REPEATABLE_READ,
                        SECONDS.toNanos(50))
                    .start(GET_FOR_SHARE, 0, shards))
            .toList();
    ScriptedTransaction unrelated = beginTransaction();
    String result = unrelated.run(GET_FOR_SHARE, 1, shards);
    unrelated.close();
    holder.close();
    List<String> waiterResults = waiters.stream().map(ScriptedTransaction::await).toList();
    waiters.forEach(ScriptedTransaction::close);

    assertThat(result).isEqualTo("0");
    assertThat(waiterResults).containsOnly("0");
  }

  /** Paused nodes stand for nodes whose capacity is far below the pacer's rate. */
  @Test
  @ExpectedToFail(
      value = "R170: the pacer's rate does not depend on the progress of the nodes",
      withExceptions = KnownBugException.class)
  void burstStopsWhileTheNodesAnswerNothing() {
    int[] shards = IntStream.range(0, SHARD_COUNT).toArray();
    AtomicInteger requestCount = new AtomicInteger();
    addFault(
        cluster
            .getNetwork()
            .addSendListener((_, _, message) -> {
              if (message instanceof NodeLink.Frame(_, _, PrimaryRequest.Execute _)) {
                requestCount.incrementAndGet();
              }
            }));
    cluster.getNodes().forEach(node -> addFault(node.pause()));
    List<ScriptedTransaction> burst =
        IntStream.range(0, 60)
            .mapToObj(_ -> beginTransaction().start(GET_FOR_SHARE, 0, shards))
            .toList();
    runForMillis(100);
    int initialCount = requestCount.get();
    runForMillis(600);
    int finalCount = requestCount.get();
    cancelFaults();
    List<String> results = burst.stream().map(ScriptedTransaction::await).toList();
    burst.forEach(ScriptedTransaction::close);

    assertThat(results).contains("0").isSubsetOf("0", "error 9002");
    assertThat(initialCount).isPositive();
    runCheck(
        "unanswered requests",
        () -> assertThat(finalCount).as("unanswered requests").isLessThan(2 * initialCount));
  }

  private ScriptedTransaction beginTransaction() {
    return new ScriptedTransaction(simulation, getRouter("a").findGateway(), REPEATABLE_READ);
  }
}
