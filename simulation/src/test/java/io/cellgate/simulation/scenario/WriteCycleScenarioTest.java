package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.StatementOptions;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes that always run the write cycle, for which autocommit statements wait. */
final class WriteCycleScenarioTest extends Scenario {
  WriteCycleScenarioTest() {
    super(createConfig());
  }

  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(2);
    return config.withLimits(config.replication().withBusyPollsPerSecond(0), config.nodeLimits());
  }

  @BeforeEach
  void waitForTheFirstLoadWindow() {
    runForMillis(500);
  }

  @Test
  void rollbackDoesNotOvertakeAHeldStatement() {
    ScriptedTransaction lockHolder =
        new ScriptedTransaction(simulation, getRouter("a").findGateway(), READ_COMMITTED);
    assertThat(lockHolder.run(INCREMENT, 0, 0)).isEqualTo("0");

    for (int nonce = 1; nonce <= 20; nonce++) {
      TransactionId id = createId(nonce);
      List<Reply> replies =
          sendRequests(
              createAutocommitIncrement(id, /* key= */ 0), new PrimaryRequest.Rollback(id));

      assertThat(replies)
          .filteredOn(reply -> reply instanceof Reply.Failed)
          .singleElement()
          .matches(reply -> ((Reply.Failed) reply).error().hasCode(ClusterError.INTERRUPTED));
    }
    assertThat(lockHolder.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
  }

  private TransactionId createId(long nonce) {
    return new TransactionId(cluster.findPrimary(0).findStatus().closedPosition(), nonce);
  }

  private static Request createAutocommitIncrement(TransactionId id, int key) {
    return new PrimaryRequest.Execute(
        id,
        /* opens= */ true,
        /* earlierReads= */ null,
        /* batch= */ 0,
        /* firstDiscardedBatch= */ 1,
        /* snapshot= */ id.position(),
        StatementOptions.FIRST,
        SECONDS.toNanos(1),
        /* ends= */ true,
        /* commitId= */ id,
        List.of(INCREMENT.createRequest(0, key)));
  }

  private List<Reply> sendRequests(Request... requests) {
    List<Reply> replies = new ArrayList<>();
    getRouter("a").call(cluster.findPrimary(0), List.of(requests), replies::add);
    simulation.waitUntilSolved(
        () -> replies.size() < requests.length ? "a reply is missing" : null);
    return replies;
  }
}
