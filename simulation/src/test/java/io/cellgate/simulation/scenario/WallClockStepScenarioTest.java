package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Clients in all sites read from the replicas of an idle shard after a step of all wall clocks. */
final class WallClockStepScenarioTest extends Scenario {
  private static final class RefusedReadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RefusedReadException(int refusalCount) {
      super(refusalCount + " reads got error 9001");
    }
  }

  @Test
  @ExpectedToFail(
      value = "F20: a forward step of the wall clock ages every freshness proof",
      withExceptions = RefusedReadException.class)
  void stepOfThirtySecondsRefusesNoRead() {
    requireReadsAfterStep(SECONDS.toNanos(30));
  }

  @Test
  void stepOfOneSecondRefusesNoRead() {
    requireReadsAfterStep(SECONDS.toNanos(1));
  }

  private void requireReadsAfterStep(long stepNanos) {
    cluster.getMembers().forEach(member -> member.getMachine().stepWallClock(stepNanos));
    List<SessionRecord> reads = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      SimulatedCluster.SITES.forEach(site -> reads.add(start(site, planRead(Mode.CUT, X))));
      runForMillis(50);
    }
    simulation.waitForSessions();

    List<SessionRecord> failedReads = reads.stream().filter(read -> !read.isSuccessful()).toList();
    failedReads.forEach(read -> assertFailedWith(read, ClusterError.NOT_FRESH));
    if (!failedReads.isEmpty()) {
      throw new RefusedReadException(failedReads.size());
    }
  }
}
