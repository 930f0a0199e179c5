package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.cluster.SimulatedRouter;
import io.cellgate.simulation.runtime.Machine;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When a router gives up its clients. */
class CutOffRouterScenarioTest extends Scenario {
  @Test
  void onlyTheRouterOfAnIsolatedSiteIsCutOff() {
    addFault(
        cluster
            .getNetwork()
            .partition((sender, receiver) ->
                sender.getSite().equals("a") != receiver.getSite().equals("a")));
    assertNoRouterIsCutOffDuring(9000);
    runForMillis(2000);
    assertThat(cluster.getRouters())
        .filteredOn(SimulatedRouter::isCutOff)
        .containsExactly(getRouter("a"));

    heal();
    runForMillis(5000);
    assertNoRouterIsCutOffDuring(1000);
  }

  @Test
  @ExpectedToFail(
      value = "F53: reports that other routers relay count as readable replicas",
      withExceptions = AssertionError.class)
  void routerThatReachesNoNodeIsCutOff() {
    Machine router = getRouter("a").getMachine();
    Set<Machine> nodes = SimulatedCluster.getMachines(cluster.getNodes());
    addFault(
        cluster
            .getNetwork()
            .partition((sender, receiver) -> nodes.contains(sender) && receiver.equals(router)));
    runForMillis(25_000);

    assertThat(getRouter("a").isCutOff()).isTrue();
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

  private void assertNoRouterIsCutOffDuring(int millis) {
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 10) {
      runForMillis(10);
      assertThat(cluster.getRouters()).noneMatch(SimulatedRouter::isCutOff);
    }
  }
}
