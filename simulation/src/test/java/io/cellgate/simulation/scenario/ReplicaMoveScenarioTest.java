package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Replicas move to new nodes while routers serve. */
final class ReplicaMoveScenarioTest extends Scenario {
  private final List<SessionRecord> sessions = new ArrayList<>();

  /** Moves {@code outgoing} to {@code target}, beside reads and writes on {@code sites}. */
  private void moveReplica(HostedReplica outgoing, SimulatedNode target, List<String> sites) {
    cluster.getPlacement().proposeMove(outgoing, target);
    for (int round = 0; round < 20; round++) {
      sessions.add(start(sites.get(round % sites.size()), planWrite(X, Y)));
      sites.forEach(site -> sessions.add(start(site, planRead(Mode.CUT, X, Y))));
      runForMillis(400);
    }
    assertThat(cluster.getNodes(outgoing.getShard()))
        .contains(target)
        .doesNotContain(outgoing.getNode());
  }

  @Test
  void noRequestFailsWhileEveryReplicaOfAShardMoves() {
    truncateLog();
    for (HostedReplica outgoing : cluster.getReplicas(0)) {
      moveReplica(
          outgoing, cluster.addNode(outgoing.getMachine().getSite()), SimulatedCluster.SITES);
    }

    assertThat(sessions).allMatch(SessionRecord::isSuccessful);
    assertThat(countCommittedWrites(X, Y)).containsExactly(100, 100);
  }

  @Test
  @SharedNodes
  void moveDoesNotWaitUntilASlowNodeRecovers() {
    HostedReplica outgoing = getReplica(0, 4);
    SimulatedNode target =
        cluster.getNodes(1).stream()
            .filter(node -> !cluster.getNodes(0).contains(node))
            .findFirst()
            .orElseThrow();
    target.getMachine().setDiskLatencyNanos(TimeUnit.MILLISECONDS.toNanos(80));
    runForMillis(15_000);
    assertThat(target.getReplicas().getFirst().findStatus().replication().slowness()).isNotEmpty();

    moveReplica(outgoing, target, SimulatedCluster.SITES);
  }

  @Test
  void repairedShardSurvivesTheLossOfASiteAndAnotherNode() {
    cluster.getMembers("a").forEach(Member::losePower);
    runForMillis(3000);
    moveReplica(getReplica(0, 0), cluster.addNode("c"), List.of("b", "c"));
    getNode(0, 1).wipeData();
    runForMillis(3000);

    assertThat(sessions).allMatch(SessionRecord::isSuccessful);
    assertThat(run("c", planWrite(X)).getError()).isNull();
  }
}
