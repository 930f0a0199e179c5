package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.CounterProgram.Action.GET_FOR_SHARE;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each group of transactions locks one row for share, and waits for the next group's row. */
final class WaitingGroupsScenarioTest extends Scenario {
  private static final int GROUP_COUNT = 4;
  private static final int PROBE_ROUND_MILLIS = 800;

  /** Each wait-for graph lists a holder once. */
  private static final int MAX_EDGES_PER_WAITER = 10;

  @ParameterizedTest
  @ValueSource(ints = {16, 700})
  void detectionListsBoundedEdges(int groupSize) {
    assertThat(countListedEdgesPerWaiter(groupSize)).isBetween(1L, (long) MAX_EDGES_PER_WAITER);
  }

  private long countListedEdgesPerWaiter(int groupSize) {
    ScriptedTransaction creator = beginTransaction();
    for (int row = 0; row < GROUP_COUNT; row++) {
      assertThat(creator.run(INCREMENT, row, 0)).isEqualTo("0");
    }
    assertThat(creator.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    List<ScriptedTransaction> holders =
        IntStream.range(0, GROUP_COUNT * groupSize)
            .mapToObj(index -> beginTransaction().start(GET_FOR_SHARE, index / groupSize, 0))
            .toList();
    assertThat(holders).allMatch(holder -> holder.await().equals("1"));
    List<ScriptedTransaction> waiters = holders.subList(0, holders.size() - groupSize);
    for (int index = 0; index < waiters.size(); index++) {
      waiters.get(index).start(INCREMENT, index / groupSize + 1, 0);
    }
    runForMillis(PROBE_ROUND_MILLIS);
    long startEdgeCount = readListedEdgeCount();
    runForMillis(PROBE_ROUND_MILLIS);
    long edgeCount = readListedEdgeCount() - startEdgeCount;

    assertThat(waiters).noneMatch(ScriptedTransaction::isFinished);
    holders.forEach(ScriptedTransaction::close);
    return edgeCount / waiters.size();
  }

  private long readListedEdgeCount() {
    AtomicLong edgeCount = new AtomicLong();
    getReplica(0, 0).execute(replica -> edgeCount.set(replica.getListedEdgeCount()));
    runForMillis(1);
    assertThat(edgeCount).hasPositiveValue();
    return edgeCount.get();
  }

  private ScriptedTransaction beginTransaction() {
    return new ScriptedTransaction(
        simulation, getRouter("a").findGateway(), REPEATABLE_READ, SECONDS.toNanos(50));
  }
}
