package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Clients in all sites read from the replicas of an idle shard after a step of wall clocks. */
final class WallClockStepScenarioTest extends Scenario {
  @Test
  void stepOfThirtySecondsRefusesNoRead() {
    requireReadsAfterStep(cluster.getMembers(), SECONDS.toNanos(30));
  }

  @Test
  void stepOnNodesAloneRefusesNoRead() {
    requireReadsAfterStep(cluster.getNodes(), SECONDS.toNanos(30));
  }

  @Test
  void stepOfOneSecondRefusesNoRead() {
    requireReadsAfterStep(cluster.getMembers(), SECONDS.toNanos(1));
  }

  private void requireReadsAfterStep(List<? extends Member> members, long stepNanos) {
    members.forEach(member -> member.getMachine().stepWallClock(stepNanos));
    List<SessionRecord> reads = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      SimulatedCluster.SITES.forEach(site -> reads.add(start(site, planRead(Mode.CUT, X))));
      runForMillis(50);
    }
    simulation.waitForSessions();

    assertThat(reads).map(SessionRecord::getError).containsOnlyNulls();
  }
}
