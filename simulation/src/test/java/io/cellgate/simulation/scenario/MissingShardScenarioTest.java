package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static io.cellgate.simulation.workload.CounterProgram.Action.SUM;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** Snapshots whose rounds are incomplete, because shard 2 is down. */
@OneReplicaPerNode
final class MissingShardScenarioTest extends Scenario {
  MissingShardScenarioTest() {
    super(ClusterConfig.createDefault(3));
  }

  /** In some runs, the round finds the PREPARE on only one of its two shards. */
  @Test
  void readerOfHealthyShardsSurvivesACommitDuringItsRound() {
    cluster.getNodes(2).forEach(Member::crash);
    runForMillis(3000);
    for (String readerSite : SimulatedCluster.SITES) {
      for (int delayMillis = 0; delayMillis < 30; delayMillis += 5) {
        ScriptedTransaction writer = beginTransaction("a");
        assertThat(writer.run(INCREMENT, 0, 0, 1)).doesNotContain("error");
        writer.startCommit();
        runForMillis(delayMillis);
        ScriptedTransaction reader = beginTransaction(readerSite);
        assertThat(reader.run(SUM, 0)).isEqualTo("0");
        assertThat(writer.await()).isEqualTo(ScriptedTransaction.COMMITTED);

        assertThat(reader.run(SUM, 0, 0)).doesNotContain("error").isEqualTo(reader.run(SUM, 0, 1));
        reader.close();
      }
    }
  }

  private ScriptedTransaction beginTransaction(String site) {
    return new ScriptedTransaction(simulation, getRouter(site).findGateway(), REPEATABLE_READ);
  }
}
