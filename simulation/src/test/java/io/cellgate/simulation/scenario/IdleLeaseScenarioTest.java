package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.HostedReplica;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Idle heartbeats must renew a lease before it expires, however long the followers' syncs take. */
final class IdleLeaseScenarioTest extends Scenario {
  private static final int DEFAULT_ROUND_TRIP_MILLIS = 40;

  IdleLeaseScenarioTest() {
    super(ClusterConfig.createDefault(4));
  }

  @ParameterizedTest
  @CsvSource({"450, 1", "300, 100", "300, 150", "300, 200"})
  void idlePrimaryKeepsItsLease(int roundTripMillis, int syncMillis) {
    long extraDelayNanos = MILLISECONDS.toNanos(roundTripMillis - DEFAULT_ROUND_TRIP_MILLIS) / 2;
    addFault(
        cluster
            .getNetwork()
            .addLatency((from, to) -> !from.getSite().equals(to.getSite()), () -> extraDelayNanos));
    setDiskLatency(syncMillis);
    addFault(() -> setDiskLatency(1));
    runForMillis(2000);
    HostedReplica primary = cluster.findPrimary(0);
    AtomicInteger leasedSampleCount = new AtomicInteger();
    int sampleCount = 2000;
    for (int sample = 0; sample < sampleCount; sample++) {
      primary.execute(replica ->
          leasedSampleCount.addAndGet(replica.findCommittedConfiguration() == null ? 0 : 1));
      runForMillis(10);
    }
    assertThat(leasedSampleCount).hasValue(sampleCount);
  }

  private void setDiskLatency(int millis) {
    cluster
        .getNodes()
        .forEach(node -> node.getMachine().setDiskLatencyNanos(MILLISECONDS.toNanos(millis)));
  }
}
