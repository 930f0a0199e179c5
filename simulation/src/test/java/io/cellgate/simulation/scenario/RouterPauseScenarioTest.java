package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.simulation.workload.CounterProgram.Action.SUM;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A transaction that has only read, while its router is paused. */
final class RouterPauseScenarioTest extends Scenario {
  @Test
  void readerContinuesAfterAPauseWithinTheLivenessTimeout() {
    assertThat(readAfterPause(1000)).isEqualTo("0");
  }

  @Test
  void readerContinuesAfterAPauseBeyondTheLivenessTimeout() {
    assertThat(readAfterPause(3000)).isEqualTo("0");
  }

  private String readAfterPause(long pauseMillis) {
    var gateway = getRouter("a").findGateway();
    ScriptedTransaction reader = new ScriptedTransaction(simulation, gateway, REPEATABLE_READ);
    assertThat(reader.run(SUM, 0, 0, 1)).isEqualTo("0");
    gateway.process().pause();
    runForMillis(pauseMillis);
    gateway.process().resume();
    runForMillis(1000);
    String result = reader.run(SUM, 0, 0, 1);
    reader.close();
    return result;
  }
}
