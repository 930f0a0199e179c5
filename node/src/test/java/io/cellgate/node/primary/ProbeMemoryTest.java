package io.cellgate.node.primary;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Counters;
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
  private static final int VISIT_BUDGET_BYTES = 32 << 20;

  private final TestLoop loop = new TestLoop();
  private final NodeBudgets budgets =
      NodeBudgets.create(4L * VISIT_BUDGET_BYTES, 1, loop, new Counters());
  private final List<ReplicaScope> scopes =
      Stream.generate(() -> new ReplicaScope(loop, budgets, _ -> {})).limit(PRIMARY_COUNT).toList();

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

  private void runAllTasks() {
    while (loop.runNextTask()) {}
  }
}
