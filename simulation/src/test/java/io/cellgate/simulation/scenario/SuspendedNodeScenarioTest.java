package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas of a node share its clock monitor and its rollback-detection record. */
@SharedNodes
final class SuspendedNodeScenarioTest extends Scenario {
  private static List<Integer> listVerifiedShards(SimulatedNode node) {
    return node.getReplicas().stream()
        .filter(replica -> replica.findStatus().replication().verified())
        .map(HostedReplica::getShard)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replicaThatCatchesUpDoesNotVerifyItsNeighbor(boolean keepsWallClock) {
    SimulatedNode node = getNode(0, 1);
    assertThat(listVerifiedShards(node)).containsExactly(0, 1);
    Cancellable suspension = node.getMachine().suspend(keepsWallClock);
    runForMillis(5000);
    // Without site a, only shard 1 has three verified replicas.
    getNode(0, 0).crash();
    getNode(0, 2).crash();
    suspension.cancel();
    runForMillis(8000);
    assertThat(listVerifiedShards(node)).containsExactly(1);

    node.crash();
    isolateFromPeers(getReplica(1, 0));
    node.start();
    runForMillis(10);
    assertThat(listVerifiedShards(node)).containsExactly(1);
  }
}
