package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static io.cellgate.simulation.workload.CounterProgram.Action.PUT_LARGE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.NodeLimits;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.workload.CounterProgram.Action;
import io.cellgate.transport.protocol.Guard;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.StatementOptions;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Commits of 1 MiB and more, which are encoded off the event loop. A node admits 16 MiB of open
 * transactions, and at most 10 MiB of PREPAREs.
 */
final class EncodedCommitScenarioTest extends Scenario {
  private static final byte[] COUNTER_KEY = {100, 0, 0, 0, 0};

  private long lastNonce;

  EncodedCommitScenarioTest() {
    super(createConfig());
  }

  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(2);
    return config.withLimits(config.replication(), NodeLimits.createWithHistory(8 << 20));
  }

  @Test
  void guardThatChangesDuringTheEncodingAbortsTheCommit() {
    incrementCounter();
    TransactionId large = createId();
    TransactionId small = createId();

    assertThat(
            sendRequests(
                createExecute(large, PUT_LARGE),
                createExecute(small, INCREMENT),
                createCommit(large, createGuard(1)),
                createCommit(small)))
        .containsExactlyInAnyOrder("error 1213", "COMMITTED");
  }

  @Test
  void guardOfAnotherShardIsComparedWithAValueThatHasLeftTheHistory() {
    incrementCounter();
    runForMillis(15_000);
    assertThat(cluster.findPrimary(0).findStatus().historyBytes()).isZero();

    assertThat(commitWithGuard(createGuard(0))).containsExactly("error 1213");
    assertThat(commitWithGuard(createGuard(1))).containsExactly("COMMITTED");
  }

  @Test
  void repeatedCommitAndStatusQueryWaitForTheEncoding() {
    TransactionId id = createId();

    assertThat(
            sendRequests(
                createExecute(id, PUT_LARGE),
                createCommit(id),
                createCommit(id),
                new PrimaryRequest.GetTransactionStatus(id, false)))
        .containsExactly("COMMITTED", "COMMITTED", "COMMITTED");
  }

  @Test
  @SharedNodes
  void encodedPrepareAboveTheBudgetIsRefusedAsTooLarge() {
    ScriptedTransaction transaction = beginTransaction();
    for (int key = 0; key < 6; key++) {
      assertThat(transaction.run(PUT_LARGE, key, 0, 1)).isEqualTo("0");
    }

    assertThat(transaction.commit()).isEqualTo("error 1197");
  }

  private void incrementCounter() {
    ScriptedTransaction transaction = beginTransaction();
    assertThat(transaction.run(INCREMENT, 0, 0)).isEqualTo("0");
    assertThat(transaction.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
  }

  private ScriptedTransaction beginTransaction() {
    return new ScriptedTransaction(simulation, getRouter("a").findGateway(), READ_COMMITTED);
  }

  private List<String> commitWithGuard(Guard guard) {
    TransactionId id = createId();
    return sendRequests(createExecute(id, PUT_LARGE), createCommit(id, guard));
  }

  private TransactionId createId() {
    return new TransactionId(cluster.findPrimary(0).findStatus().closedPosition(), ++lastNonce);
  }

  private static Guard createGuard(int counterValue) {
    return new Guard(COUNTER_KEY, new byte[] {0, 0, 0, (byte) counterValue});
  }

  private static Request createExecute(TransactionId id, Action action) {
    return new PrimaryRequest.Execute(
        id,
        /* opens= */ true,
        /* earlierReads= */ null,
        /* batch= */ 0,
        /* firstDiscardedBatch= */ 1,
        /* snapshot= */ id.position(),
        StatementOptions.FIRST,
        SECONDS.toNanos(1),
        /* ends= */ false,
        /* commitId= */ null,
        List.of(action.createRequest(0, 0)));
  }

  private static Request createCommit(TransactionId id, Guard... guards) {
    return new PrimaryRequest.Commit(
        id, id, /* firstDiscardedBatch= */ 1, List.of(0), List.of(guards), Long.MAX_VALUE);
  }

  /** Sends {@code requests} at once to the primary of shard 0, and returns outcomes and errors. */
  private List<String> sendRequests(Request... requests) {
    List<Reply> replies = new ArrayList<>();
    getRouter("a").call(cluster.findPrimary(0), List.of(requests), replies::add);
    simulation.waitUntilSolved(
        () -> replies.size() < requests.length ? "a reply is missing" : null);
    return replies.stream()
        .filter(reply -> !(reply instanceof Reply.Executed))
        .map(reply ->
            reply instanceof Reply.Failed failed
                ? "error " + failed.error().getCode()
                : ((Reply.Outcome) reply).state().name())
        .toList();
  }
}
