package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.router.cluster.PrimaryProbe;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.Gateway;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** One router has lost its link to the healthy primary of shard 0. */
final class RouterLinkScenarioTest extends Scenario {
  @Test
  void otherRoutersKeepTheirRouteToThePrimary() {
    BiPredicate<Machine, Machine> link = cutLink("a");
    for (int round = 0; round < 100; round++) {
      cluster.getNetwork().resetConnections(link);
      runForMillis(50);
      if (round >= 20) {
        assertThat(getPrimaryIndex("b")).isZero();
      }
    }
    assertThat(getPrimaryIndex("a")).isEqualTo(-1);
  }

  @Test
  void probeFindsAPrimaryThatOnlyRelayedReportsShow() {
    Gateway gateway = getRouter("c").findGateway();
    AtomicReference<PrimaryProbe> probe = new AtomicReference<>();
    gateway.process().execute(() -> probe.set(new PrimaryProbe(gateway.cluster().getClient())));
    cutLink("c");
    runForMillis(6000);

    assertThat(getPrimaryIndex("c")).isZero();
    assertThat(probe.get().isUnreachable(0)).isTrue();
    assertThat(probe.get().isUnreachable(1)).isFalse();

    heal();
    runForMillis(6000);
    assertThat(probe.get().isUnreachable(0)).isFalse();
  }

  private BiPredicate<Machine, Machine> cutLink(String site) {
    Machine router = getRouter(site).getMachine();
    Machine primary = getReplica(0, 0).getMachine();
    BiPredicate<Machine, Machine> link = (from, to) -> from.equals(router) && to.equals(primary);
    addFault(cluster.getNetwork().partition(link));
    return link;
  }

  private int getPrimaryIndex(String site) {
    return getRouter(site)
        .findGateway()
        .cluster()
        .getClient()
        .getMonitor()
        .getRoute(0)
        .primaryIndex();
  }
}
