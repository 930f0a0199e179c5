package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.NodeLink;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A read loses two connections in turn, as under CPU starvation, but no node stops. */
final class ClosedConnectionsScenarioTest extends Scenario {
  private final List<Machine> receivers = new ArrayList<>();

  @Test
  void readIsRepeatedOnANodeThatStillRuns() {
    resetConnectionsOfReads(2);

    assertThat(run("c", planRead(Mode.CUT, X)).getError()).isNull();
    assertThat(receivers).hasSize(3);
    assertThat(receivers.getLast()).isIn(receivers.subList(0, 2));
  }

  @Test
  void readIsRepeatedOnlyOnce() {
    resetConnectionsOfReads(Integer.MAX_VALUE);

    SessionRecord read = run("c", planRead(Mode.CUT, X));

    assertFailedWith(read, ClusterError.NOT_FRESH);
    assertThat(receivers).hasSize(3);
  }

  /** Resets the connection of each of the next {@code resetCount} reads before its reply. */
  private void resetConnectionsOfReads(int resetCount) {
    addFault(
        cluster
            .getNetwork()
            .addSendListener((sender, receiver, message) -> {
              if (message instanceof NodeLink.Frame(_, _, CutRequest.Read _)) {
                receivers.add(receiver);
                if (receivers.size() <= resetCount) {
                  scheduler.schedule(0, () -> resetConnections(sender.getMachine(), receiver));
                }
              }
            }));
  }

  private void resetConnections(Machine router, Machine node) {
    cluster.getNetwork().resetConnections((from, to) -> from.equals(router) && to.equals(node));
  }
}
