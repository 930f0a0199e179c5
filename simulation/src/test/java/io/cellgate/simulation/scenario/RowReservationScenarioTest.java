package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static io.cellgate.simulation.workload.CounterProgram.Action.SUM_SKIP_LOCKED;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class RowReservationScenarioTest extends Scenario {
  private static final byte[] COUNTER_KEY = {100, 0, 0, 0, 0};

  @Test
  void skipLockedReturnsARowThatIsOnlyReserved() {
    assertThat(beginTransaction().startAutocommit(INCREMENT, 0, 0).await()).isEqualTo("0");
    Request reservation = new PrimaryRequest.ReserveRow(new TransactionId(1, 1), COUNTER_KEY);
    assertThat(callDirectly(cluster.findPrimary(0), reservation))
        .isInstanceOf(Reply.Reserved.class);

    assertThat(beginTransaction().startAutocommit(SUM_SKIP_LOCKED, 0, 0).await()).isEqualTo("1");
  }

  @ParameterizedTest
  @EnumSource
  void skipLockedPassesAnAbsentKeyThatIsOnlyReserved(IsolationLevel level) {
    assertThat(beginTransaction().startAutocommit(INCREMENT, 1, 0).await()).isEqualTo("0");
    Request reservation = new PrimaryRequest.ReserveRow(new TransactionId(1, 1), COUNTER_KEY);
    assertThat(callDirectly(cluster.findPrimary(0), reservation))
        .isInstanceOf(Reply.Reserved.class);
    ScriptedTransaction scanner =
        new ScriptedTransaction(simulation, getRouter("a").findGateway(), level);

    assertThat(scanner.startAutocommit(SUM_SKIP_LOCKED, 0, 0).await()).isEqualTo("1");
  }

  private ScriptedTransaction beginTransaction() {
    return new ScriptedTransaction(simulation, getRouter("a").findGateway(), READ_COMMITTED);
  }
}
