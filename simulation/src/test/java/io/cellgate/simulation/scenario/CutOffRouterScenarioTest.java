package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.router.cluster.PrimaryProbe;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.cluster.SimulatedRouter;
import io.cellgate.simulation.runtime.Machine;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a router gives up its clients. */
class CutOffRouterScenarioTest extends Scenario {
  @BeforeEach
  void startProbes() {
    cluster
        .getGateways()
        .forEach(gateway ->
            gateway.process().execute(() -> new PrimaryProbe(gateway.cluster().getClient())));
  }

  @Test
  void onlyTheRouterOfAnIsolatedSiteIsCutOff() {
    addFault(
        cluster
            .getNetwork()
            .partition((sender, receiver) ->
                sender.getSite().equals("a") != receiver.getSite().equals("a")));
    assertNoRouterIsCutOffDuring(4900);
    runForMillis(600);
    assertThat(cluster.getRouters())
        .filteredOn(SimulatedRouter::isCutOff)
        .containsExactly(getRouter("a"));

    heal();
    runForMillis(5000);
    assertNoRouterIsCutOffDuring(1000);
  }

  @Test
  void routerThatReachesNoNodeIsCutOff() {
    cutLinksOfRouterA(SimulatedCluster.getMachines(cluster.getNodes()));
    runForMillis(12_000);
    assertThat(cluster.getRouters())
        .filteredOn(SimulatedRouter::isCutOff)
        .containsExactly(getRouter("a"));

    heal();
    runForMillis(5000);
    assertNoRouterIsCutOffDuring(1000);
  }

  @Test
  void routerThatReachesOnlyFollowersIsNotCutOff() {
    cutLinksOfRouterA(Set.copyOf(List.of(getNode(0, 0).getMachine(), getNode(1, 0).getMachine())));
    assertNoRouterIsCutOffDuring(25_000);
  }

  @Test
  void routersRecoverWithTheNodesAfterAnOutageOfAll() {
    List<Cancellable> pauses = cluster.getNodes().stream().map(Member::pause).toList();
    runForMillis(25_000);
    pauses.forEach(Cancellable::cancel);
    runUntilSuccessful("a", planWrite(X));
    runForMillis(500);
    assertNoRouterIsCutOffDuring(15_000);
  }

  @Test
  void siteLossCutsOffNoRouter() {
    cluster.getMembers("a").forEach(Member::crash);
    assertNoRouterIsCutOffDuring(15_000);
  }

  @Test
  void pauseOfARouterDoesNotCutItOff() {
    Cancellable pause = getRouter("a").pause();
    runForMillis(20_000);
    pause.cancel();
    assertNoRouterIsCutOffDuring(10_000);
  }

  @Test
  void shortStallOfEveryNodeCutsOffNoRouter() {
    List<Cancellable> pauses = cluster.getNodes().stream().map(Member::pause).toList();
    assertNoRouterIsCutOffDuring(4000);
    pauses.forEach(Cancellable::cancel);
    assertNoRouterIsCutOffDuring(10_000);
  }

  private void cutLinksOfRouterA(Set<Machine> nodes) {
    Machine router = getRouter("a").getMachine();
    addFault(
        cluster
            .getNetwork()
            .partition((sender, receiver) -> nodes.contains(sender) && receiver.equals(router)));
  }

  private void assertNoRouterIsCutOffDuring(int millis) {
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 10) {
      runForMillis(10);
      assertThat(cluster.getRouters()).noneMatch(SimulatedRouter::isCutOff);
    }
  }
}
