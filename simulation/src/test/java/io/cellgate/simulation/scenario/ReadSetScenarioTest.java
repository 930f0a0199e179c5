package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static io.cellgate.simulation.workload.CounterProgram.Action.SUM;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.NodeLimits;
import io.cellgate.simulation.cluster.ClusterConfig;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Transactions that only read, on nodes with 96 KiB for open transactions. */
final class ReadSetScenarioTest extends Scenario {
  private final List<ScriptedTransaction> readers = new ArrayList<>();

  ReadSetScenarioTest() {
    super(createConfig());
  }

  private static ClusterConfig createConfig() {
    ClusterConfig config = ClusterConfig.createDefault(2);
    return config.withLimits(config.replication(), NodeLimits.createWithHistory(48 << 10));
  }

  @AfterEach
  void closeReaders() {
    readers.forEach(ScriptedTransaction::close);
  }

  /** A read set that covers all keys shows in a conflict on a row that was never read. */
  @Test
  void readSetBeyondTheBudgetIsCollapsedAndItsTransactionContinues() {
    ScriptedTransaction reader = startReader();
    int[] shardOfEachScan = new int[2000];
    assertThat(reader.run(SUM, 0, shardOfEachScan)).isEqualTo("0");
    runForMillis(2000);
    runUntilSuccessful("a", planWrite(X));
    ScriptedTransaction writer = startReader();
    assertThat(writer.run(INCREMENT, 0, 1)).isEqualTo("0");
    assertThat(writer.commit()).isEqualTo(ScriptedTransaction.COMMITTED);

    assertThat(reader.run(SUM, 0, 0)).isEqualTo("0");
    assertThat(reader.run(INCREMENT, 0, 1)).isEqualTo("error 1213");
  }

  @Test
  void transactionsWithoutLocksCountTowardsTheBudget() {
    for (int count = 0; count < 1000; count++) {
      startReader().start(SUM, 0, 0);
    }
    runForMillis(2000);

    assertThat(getReplica(0, 0).findStatus().openTransactionCount()).isBetween(500, 600);
  }

  private ScriptedTransaction startReader() {
    readers.add(new ScriptedTransaction(simulation, getRouter("a").findGateway(), REPEATABLE_READ));
    return readers.getLast();
  }
}
