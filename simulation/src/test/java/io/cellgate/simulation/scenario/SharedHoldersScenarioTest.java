package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.CounterProgram.Action.GET_FOR_SHARE;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.runtime.NetworkOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many writers wait for counter 0 of shard 0, which many transactions have locked for share. */
@SharedNodes
final class SharedHoldersScenarioTest extends Scenario {
  private static final int HOLDER_COUNT = 400;
  private static final int WAITER_COUNT = 400;
  private static final int MAX_PROBE_DELAY_MILLIS = 800;

  private final List<ScriptedTransaction> transactions = new ArrayList<>();

  SharedHoldersScenarioTest() {
    super(createConfig());
  }

  /** A connection is never full, which would drop probes after their work is done. */
  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(2);
    NetworkOptions network = config.network();
    return new ClusterConfig(
        config.shardCount(),
        config.nodesPerSite(),
        config.routersPerSite(),
        config.maxClockDrift(),
        config.diskLatencyNanos(),
        new NetworkOptions(network.siteLatencyNanos(), network.jitterNanos(), Integer.MAX_VALUE),
        config.replication(),
        config.nodeLimits(),
        config.readCache());
  }

  @BeforeEach
  void startWaiters() {
    lockForShare(0, 0, HOLDER_COUNT);
    for (int index = 0; index < WAITER_COUNT; index++) {
      beginTransaction().start(INCREMENT, 0, 0);
    }
    runForMillis(2 * MAX_PROBE_DELAY_MILLIS);
  }

  @AfterEach
  void closeTransactions() {
    transactions.reversed().forEach(ScriptedTransaction::close);
  }

  @Test
  void roundOfProbesDoesNotFollowEveryEdge() {
    long startEventCount = scheduler.getEventCount();
    runForMillis(MAX_PROBE_DELAY_MILLIS);

    assertThat(scheduler.getEventCount() - startEventCount)
        .isLessThan(HOLDER_COUNT * WAITER_COUNT / 2);
  }

  @Test
  void cycleThroughOneHolderIsFoundWithinOneRound() {
    ScriptedTransaction writer = beginTransaction();
    assertThat(writer.run(INCREMENT, 1, 1)).isEqualTo("0");
    ScriptedTransaction holder = transactions.get(HOLDER_COUNT / 2).start(INCREMENT, 1, 1);
    runForMillis(2 * MAX_PROBE_DELAY_MILLIS);
    long startTime = scheduler.getTime();

    assertThat(writer.run(INCREMENT, 0, 0)).isEqualTo("error 1213");
    assertThat(scheduler.getTime() - startTime)
        .isLessThan(MILLISECONDS.toNanos(MAX_PROBE_DELAY_MILLIS + 400));
    assertThat(holder.await()).isEqualTo("0");
  }

  @Test
  void cycleOfOnlyWideStepsRollsBackItsYoungestMember() {
    int cycleLength = 4;
    List<ScriptedTransaction> members =
        IntStream.range(0, cycleLength)
            .mapToObj(index -> lockForShare(1 + index, index % 2, 40).getLast())
            .toList();
    for (int index = 0; index < cycleLength; index++) {
      int next = (index + 1) % cycleLength;
      members.get(index).start(INCREMENT, 1 + next, next % 2);
    }

    assertThat(members.getLast().await()).isEqualTo("error 1213");
    assertThat(transactions)
        .filteredOn(ScriptedTransaction::isFinished)
        .hasSize(HOLDER_COUNT + cycleLength * 39 + 1);
  }

  private List<ScriptedTransaction> lockForShare(int counter, int shard, int holderCount) {
    ScriptedTransaction creator = beginTransaction();
    assertThat(creator.run(INCREMENT, counter, shard)).isEqualTo("0");
    assertThat(creator.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    transactions.remove(creator);
    List<ScriptedTransaction> holders =
        IntStream.range(0, holderCount)
            .mapToObj(_ -> beginTransaction().start(GET_FOR_SHARE, counter, shard))
            .toList();
    assertThat(holders).allMatch(holder -> holder.await().equals("1"));
    return holders;
  }

  private ScriptedTransaction beginTransaction() {
    transactions.add(
        new ScriptedTransaction(
            simulation, getRouter("a").findGateway(), REPEATABLE_READ, SECONDS.toNanos(50)));
    return transactions.getLast();
  }
}
