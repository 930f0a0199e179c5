package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.runtime.Machine;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two sites are cut from each other, and both reach the third. */
final class SiteLinkScenarioTest extends PrimaryPlacementScenario {
  private Cancellable blockTraffic(String fromSite, String toSite) {
    return cluster
        .getNetwork()
        .partition((from, to) -> from.getSite().equals(fromSite) && to.getSite().equals(toSite));
  }

  private void assertPrimariesAreIn(String site) {
    assertThat(findPrimaries()).allMatch(primary -> primary.getMachine().getSite().equals(site));
  }

  @ParameterizedTest
  @CsvSource({"a, b, c, true", "a, b, c, false", "c, b, a, false"})
  void primariesMoveToTheThirdSiteAndReturn(
      String fromSite, String toSite, String thirdSite, boolean bothDirections) {
    List<HostedReplica> preferred = findPrimaries();
    addFault(blockTraffic(fromSite, toSite));
    if (bothDirections) {
      addFault(blockTraffic(toSite, fromSite));
    }
    writeForMillis(4500);

    assertPrimariesAreIn(thirdSite);
    assertSettled(500);
    heal();
    runForMillis(35_000);
    assertThat(findPrimaries()).isEqualTo(preferred);
  }

  @ParameterizedTest
  @CsvSource({"2000, 1000", "4000, 8000"})
  void primariesSettleWhileALinkFlaps(int downMillis, int upMillis) {
    long electionCount = 0;
    for (int millis = 0; millis < 60_000; millis += downMillis + upMillis) {
      Cancellable partition = blockTraffic("a", "b");
      runForMillis(downMillis);
      partition.cancel();
      runForMillis(upMillis);
      if (millis > 6000) {
        assertPrimariesAreIn("c");
        assertThat(countElections()).isEqualTo(electionCount);
      }
      electionCount = countElections();
    }
  }

  /** Only replica 4 of shard 0 is in site c. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowReplicaLeadsIfOnlyItReachesEverySite(boolean isSlowFirst) {
    if (isSlowFirst) {
      slowDownDisk(getReplica(0, 4));
    }
    addFault(blockTraffic("a", "b"));
    if (!isSlowFirst) {
      slowDownDisk(getReplica(0, 4));
    }
    assertEverySiteWritesAfter(5000);
  }

  @Test
  void primaryDoesNotOscillateIfTheOnlyReplicaThatReachesEverySiteIsSlowAndDraining() {
    HostedReplica draining = getReplica(0, 4);
    slowDownDisk(draining);
    draining.execute(replica -> replica.setDraining(true));
    addFault(() -> draining.execute(replica -> replica.setDraining(false)));
    addFault(blockTraffic("a", "b"));
    runForMillis(10_000);
    long term = draining.findStatus().replication().term();
    runForMillis(30_000);

    long termCount = draining.findStatus().replication().term() - term;
    assertThat(termCount).as("new terms").isZero();
    assertThat(cluster.findPrimary(0)).isNotNull().isNotEqualTo(draining);
  }

  @Test
  void lastReportOfASlowPeerDoesNotHideThatItsSiteIsCutOff() {
    slowDownDisk(getReplica(0, 0));
    addFault(blockTraffic("a", "b"));
    assertEverySiteWritesAfter(10_000);
  }

  private void slowDownDisk(HostedReplica replica) {
    Machine machine = replica.getMachine();
    machine.setDiskLatencyNanos(TimeUnit.MILLISECONDS.toNanos(80));
    addFault(() -> machine.setDiskLatencyNanos(cluster.getConfig().diskLatencyNanos()));
    runForMillis(15_000);
    assertThat(replica.findStatus().replication().slowness()).isNotEmpty();
  }

  private void assertEverySiteWritesAfter(int millis) {
    runForMillis(millis);
    assertThat(cluster.findPrimary(0)).isEqualTo(getReplica(0, 4));
    assertSettled(500);
  }

  @Test
  void lostSiteMovesOnlyItsOwnPrimary() {
    List<HostedReplica> preferred = findPrimaries();
    cluster.getMembers("b").forEach(Member::losePower);
    runForMillis(10_000);

    assertThat(cluster.findPrimary(0)).isEqualTo(preferred.get(0));
    assertThat(cluster.findPrimary(2)).isEqualTo(preferred.get(2));
  }
}
