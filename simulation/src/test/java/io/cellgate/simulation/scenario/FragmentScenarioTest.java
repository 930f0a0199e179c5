package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.Row;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every write is logged as several entries, and each entry is sent in a message of its own. */
class FragmentScenarioTest extends Scenario {
  private static final int MAX_ENTRY_BYTES = 8;
  private static final int MESSAGE_BYTES = 1;

  FragmentScenarioTest() {
    super(createConfig(MAX_ENTRY_BYTES, MESSAGE_BYTES));
  }

  @ParameterizedTest
  @MethodSource("listMessageCounts")
  void writeAfterAFailoverIsNotJoinedToAnIncompleteCommand(int messageCount) {
    Machine primary = getReplica(0, 0).getMachine();
    AtomicInteger remainingCount = new AtomicInteger(messageCount);
    addFault(
        cluster
            .getNetwork()
            .addSendListener((sender, _, _) -> {
              if (sender.getMachine().equals(primary) && remainingCount.decrementAndGet() == 0) {
                sender.kill();
              }
            }));
    run("a", planWrite(X));
    runForMillis(3000);
    assertThat(getReplica(0, 0).findStatus()).isNull();

    Row row = new Row(0, 1);
    assertThat(run("b", planWrite(row)).getError()).isNull();
    assertThat(countCommittedWrites(row)).containsExactly(1);
  }

  static IntStream listMessageCounts() {
    return IntStream.rangeClosed(1, 12);
  }
}
