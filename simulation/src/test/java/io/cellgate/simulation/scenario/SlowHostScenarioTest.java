package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts that are slow for 40 s, but not down, fail no request. */
class SlowHostScenarioTest extends Scenario {
  private static final int ROUND_MILLIS = 25;
  private static final int ROUND_COUNT = 1600;

  private final List<SessionRecord> reads = new ArrayList<>();
  private final List<SessionRecord> writes = new ArrayList<>();

  SlowHostScenarioTest() {
    super(ClusterConfig.createDefault(2));
  }

  /** Replica 0 is the primary, and replica 4 the only one in the site of the reads. */
  @ParameterizedTest
  @CsvSource({"0, 100", "0, 900", "4, 300", "4, 1500"})
  void nodeWhoseLoopIsMostlyBlockedFailsNoRequest(int replicaIndex, int pauseMillis) {
    while (reads.size() < ROUND_COUNT) {
      Cancellable pause = getNode(0, replicaIndex).pause();
      runRounds(pauseMillis / ROUND_MILLIS);
      pause.cancel();
      runRounds(1);
    }
    assertRequestsSucceed();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 1000})
  void primaryWithSlowLinksFailsNoRequest(int maxDelayMillis) {
    Machine slow = getNode(0, 0).getMachine();
    addFault(
        cluster
            .getNetwork()
            .delay(
                (sender, receiver) -> sender.equals(slow) || receiver.equals(slow),
                MILLISECONDS.toNanos(maxDelayMillis)));
    runRounds(ROUND_COUNT);
    assertRequestsSucceed();
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 300})
  void siteLossOnSlowDisksFailsNoRequest(int latencyMillis) {
    for (Member node : cluster.getNodes()) {
      Machine machine = node.getMachine();
      long originalNanos = machine.getDiskLatencyNanos();
      machine.setDiskLatencyNanos(MILLISECONDS.toNanos(latencyMillis));
      addFault(() -> machine.setDiskLatencyNanos(originalNanos));
    }
    runRounds(40);
    cluster.getMembers("a").forEach(Member::crash);
    runRounds(ROUND_COUNT - 40);
    assertRequestsSucceed();
  }

  private void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      if (reads.size() % 10 == 0) {
        writes.add(start("b", planWrite(new Row(0, writes.size() % 16))));
      }
      reads.add(start("c", planRead(Mode.CUT, new Row(0, 17), new Row(1, 17))));
      runForMillis(ROUND_MILLIS);
    }
  }

  private void assertRequestsSucceed() {
    simulation.waitForSessions();
    assertThat(reads).allMatch(read -> read.isSuccessful() && getDurationMillis(read) < 1000);
    assertThat(writes).allMatch(write -> write.isSuccessful() && getDurationMillis(write) < 30_000);
  }
}
