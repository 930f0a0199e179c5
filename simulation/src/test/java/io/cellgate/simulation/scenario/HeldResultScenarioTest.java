package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.GET_LARGE_FOR_SHARE;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.NodeLimits;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.workload.CounterProgram;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A commit passes its locks on before it is replicated, and the next holders' results wait. */
final class HeldResultScenarioTest extends Scenario {
  private static final int BUDGET_MEBIBYTES = 4;

  HeldResultScenarioTest() {
    super(createConfig());
  }

  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(2);
    return config.withLimits(
        config.replication(),
        NodeLimits.createWithHistory((long) BUDGET_MEBIBYTES * CounterProgram.LARGE_VALUE_BYTES));
  }

  @Test
  void resultsBeyondTheBudgetAreRefusedUntilTheCommitIsApplied() {
    for (int round = 0; round < 2; round++) {
      ScriptedTransaction writer = beginTransaction();
      assertThat(writer.run(INCREMENT, 0, 0)).isEqualTo(String.valueOf(round));
      List<ScriptedTransaction> readers =
          Stream.generate(() -> beginTransaction().start(GET_LARGE_FOR_SHARE, 0, 0))
              .limit(10)
              .toList();
      runForMillis(100);
      assertThat(writer.commit()).isEqualTo(ScriptedTransaction.COMMITTED);
      List<String> results = readers.stream().map(ScriptedTransaction::await).toList();
      readers.forEach(ScriptedTransaction::close);

      assertThat(results).containsOnly(String.valueOf(round + 1), "error 9002");
      assertThat(Collections.frequency(results, String.valueOf(round + 1)))
          .isEqualTo(BUDGET_MEBIBYTES - 1);
    }
  }

  private ScriptedTransaction beginTransaction() {
    return new ScriptedTransaction(simulation, getRouter("a").findGateway(), READ_COMMITTED);
  }
}
