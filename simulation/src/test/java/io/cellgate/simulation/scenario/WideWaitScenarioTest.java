package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.CounterProgram.Action.GET_FOR_SHARE;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Deadlock detection among statements that wait on many shards, or behind many other waiters. */
@SharedNodes
final class WideWaitScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 32;
  private static final int[] ALL_SHARDS = IntStream.range(0, SHARD_COUNT).toArray();
  private static final String CONFLICT = "error 1213";

  private final List<ScriptedTransaction> transactions = new ArrayList<>();

  WideWaitScenarioTest() {
    super(ClusterConfig.createDefault(SHARD_COUNT));
  }

  @AfterEach
  void closeTransactions() {
    transactions.reversed().forEach(ScriptedTransaction::close);
  }

  /** Each probe for {@code holder} could be copied to all the shards on which that waits. */
  @Test
  void probesDoNotGrowWithTheSquareOfTheShardCount() {
    int waiterCount = 60;
    assertThat(beginTransaction().run(INCREMENT, 0, ALL_SHARDS)).isEqualTo("0");
    ScriptedTransaction holder = beginTransaction();
    assertThat(holder.run(INCREMENT, 1, ALL_SHARDS)).isEqualTo("0");
    holder.start(INCREMENT, 0, ALL_SHARDS);
    runForMillis(1000);
    AtomicInteger probeCount = new AtomicInteger();
    addFault(
        cluster
            .getNetwork()
            .addSendListener((_, _, message) -> {
              if (message instanceof NodeLink.Frame(_, _, PrimaryRequest.DeadlockProbe _)) {
                probeCount.incrementAndGet();
              }
            }));
    for (int index = 0; index < waiterCount; index++) {
      beginTransaction().start(INCREMENT, 1, ALL_SHARDS);
    }
    runForMillis(3000);

    assertThat(probeCount.get() / (waiterCount * SHARD_COUNT)).isLessThan(SHARD_COUNT / 2);
    assertThat(transactions.subList(1, transactions.size()))
        .noneMatch(ScriptedTransaction::isFinished);
  }

  /** All rows of the cycle have 300 more shared holders, which wait outside it. */
  @Test
  void cycleBehindHundredsOfWaitersEndsWithOneVictim() {
    int cycleLength = 12;
    int[] shards = IntStream.range(0, cycleLength).toArray();
    ScriptedTransaction creator = beginTransaction();
    assertThat(creator.run(INCREMENT, 0, shards)).isEqualTo("0");
    assertThat(creator.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    assertThat(beginTransaction().run(INCREMENT, 1, 0)).isEqualTo("0");
    List<ScriptedTransaction> holders =
        IntStream.range(0, 300)
            .mapToObj(_ -> beginTransaction().start(GET_FOR_SHARE, 0, shards))
            .toList();
    assertThat(holders).allMatch(holder -> holder.await().equals("12"));
    holders.forEach(holder -> holder.start(INCREMENT, 1, 0));
    List<ScriptedTransaction> members = new ArrayList<>();
    for (int shard : shards) {
      members.add(beginTransaction());
      assertThat(members.getLast().run(GET_FOR_SHARE, 0, shard)).isEqualTo("1");
      runForMillis(200);
    }
    for (int shard : shards) {
      members.get(shard).start(INCREMENT, 0, (shard + 1) % cycleLength);
    }
    runForMillis(1500);

    assertThat(members)
        .filteredOn(ScriptedTransaction::isFinished)
        .containsExactly(members.getLast());
    assertThat(members.getLast().await()).isEqualTo(CONFLICT);
    assertThat(holders).noneMatch(ScriptedTransaction::isFinished);
  }

  @Test
  void onlyTheOldestOfManyUpgradersSurvives() {
    ScriptedTransaction creator = beginTransaction();
    assertThat(creator.run(INCREMENT, 0, 0)).isEqualTo("0");
    assertThat(creator.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
    ScriptedTransaction oldest = beginTransaction();
    assertThat(oldest.run(GET_FOR_SHARE, 0, 0)).isEqualTo("1");
    runForMillis(500);
    List<ScriptedTransaction> others =
        IntStream.range(0, 500)
            .mapToObj(_ -> beginTransaction().start(GET_FOR_SHARE, 0, 0))
            .toList();
    assertThat(others).allMatch(other -> other.await().equals("1"));
    oldest.start(INCREMENT, 0, 0);
    others.forEach(other -> other.start(INCREMENT, 0, 0));
    runForMillis(1500);

    assertThat(oldest.findResult()).isEqualTo("1");
    assertThat(others).map(ScriptedTransaction::findResult).containsOnly(CONFLICT);
  }

  private ScriptedTransaction beginTransaction() {
    String site = SimulatedCluster.SITES.get(transactions.size() % SimulatedCluster.SITES.size());
    transactions.add(
        new ScriptedTransaction(
            simulation, getRouter(site).findGateway(), REPEATABLE_READ, SECONDS.toNanos(50)));
    return transactions.getLast();
  }
}
