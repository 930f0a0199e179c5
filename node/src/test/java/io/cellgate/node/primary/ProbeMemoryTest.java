package io.cellgate.node.primary;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Counters;
import io.cellgate.core.shard.LockMode;
import io.cellgate.node.service.NodeBudgets;
import io.cellgate.node.service.ReplicaScope;
import io.cellgate.sql.testing.TestLoop;
import io.cellgate.transport.protocol.TransactionId;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The state of deadlock probes does not multiply by the number of a node's primaries. */
class ProbeMemoryTest {
  private static final int PRIMARY_COUNT = 8;
  private static final int STEP_COUNT = 8192;
  private static final int VISIT_BUDGET_BYTES = 32 << 20;
  private static final LockRequest LOCK = new LockRequest(new byte[1], LockMode.EXCLUSIVE);

  private final TestLoop loop = new TestLoop();
  private final NodeBudgets budgets =
      NodeBudgets.create(4L * VISIT_BUDGET_BYTES, 1, loop, new Counters());
  private final List<ReplicaScope> scopes =
      Stream.generate(() -> new ReplicaScope(loop, budgets, _ -> {})).limit(PRIMARY_COUNT).toList();

  @Test
  void primariesShareTheQueueOfSteps() {
    budgets.wideProbeEdgeRate().consume(Integer.MAX_VALUE);
    List<WideStepLimit> limits = scopes.stream().map(WideStepLimit::new).toList();
    for (int index = 0; index < PRIMARY_COUNT; index++) {
      WideStepLimit limit = limits.get(index);
      createKeys(index).forEach(key -> limit.tryAcquire(key, 100));
      assertThat(createKeys(index).filter(limit::isQueued).count())
          .isBetween(1L, index == 0 ? STEP_COUNT : 16L);
    }
  }

  @Test
  void onlyTheNewestUnusedPermitsOfTheNodeStay() {
    budgets.wideProbeEdgeRate().consume(Integer.MAX_VALUE);
    WideStepLimit first = new WideStepLimit(scopes.get(0));
    WideStepLimit second = new WideStepLimit(scopes.get(1));
    createKeys(0).forEach(key -> first.tryAcquire(key, 100));
    runAllTasks();
    createKeys(1).forEach(key -> second.tryAcquire(key, 100));
    runAllTasks();

    assertThat(createKeys(1).filter(key -> second.tryAcquire(key, 100)).count())
        .isEqualTo(STEP_COUNT);
    runAllTasks();
    // The first step gets the free permit at once.
    assertThat(createKeys(0).filter(key -> first.tryAcquire(key, 100)).count()).isOne();
  }

  @Test
  void visitsAreLimitedForTheNodeUntilTheyExpire() {
    List<ProbeVisits> primaries =
        scopes.stream()
            .map(scope -> new ProbeVisits(scope, scope.openAccount(budgets.probeVisits())))
            .toList();
    int maxVisitCount = VISIT_BUDGET_BYTES / ProbeVisits.VISIT_BYTES;

    assertThat(addVisits(primaries.get(0), maxVisitCount + 1)).isEqualTo(maxVisitCount);
    assertThat(addVisits(primaries.get(1), maxVisitCount))
        .isEqualTo(maxVisitCount / (2 * PRIMARY_COUNT));
    runAllTasks();
    assertThat(addVisits(primaries.get(1), maxVisitCount)).isEqualTo(maxVisitCount);
  }

  private static long addVisits(ProbeVisits visits, int probeCount) {
    TransactionId id = new TransactionId(1, 1);
    return IntStream.range(0, probeCount)
        .filter(probeId -> visits.tryAddVisit(probeId, id))
        .count();
  }

  private static Stream<WideStepLimit.Key> createKeys(int primaryIndex) {
    TransactionId waiter = new TransactionId(1, primaryIndex);
    return IntStream.range(0, STEP_COUNT)
        .mapToObj(index -> new WideStepLimit.Key(new TransactionId(2, index), waiter, LOCK));
  }

  private void runAllTasks() {
    while (loop.runNextTask()) {}
  }
}
