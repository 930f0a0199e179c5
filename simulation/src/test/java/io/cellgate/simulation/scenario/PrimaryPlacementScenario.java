package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Three shards, with one primary in each site, whose primaries move or stay under a fault. */
abstract class PrimaryPlacementScenario extends Scenario {
  private static final int SHARD_COUNT = 3;

  private int writeCount;

  PrimaryPlacementScenario() {
    super(ClusterConfig.createDefault(SHARD_COUNT));
  }

  List<HostedReplica> findPrimaries() {
    return IntStream.range(0, SHARD_COUNT).mapToObj(cluster::findPrimary).toList();
  }

  long countElections() {
    return cluster.getCounters().getCounter("replication_elections_won_total").sum();
  }

  /** Writes to every shard through every router twice a second, and returns those writes. */
  List<SessionRecord> writeForMillis(int millis) {
    List<SessionRecord> writes = new ArrayList<>();
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 500) {
      for (String site : SimulatedCluster.SITES) {
        writeCount++;
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
          writes.add(start(site, planWrite(new Row(shard, writeCount % 18))));
        }
      }
      runForMillis(500);
    }
    return writes;
  }

  /**
   * Checks for a minute that no primary moves, and that writes take less than {@code maxMillis}.
   */
  void assertSettled(long maxMillis) {
    long electionCount = countElections();
    List<SessionRecord> writes = writeForMillis(3000);
    runForMillis(57_000);
    assertThat(countElections()).isEqualTo(electionCount);
    assertThat(writes).allMatch(SessionRecord::isSuccessful);
    assertThat(writes).map(Scenario::getDurationMillis).allMatch(millis -> millis < maxMillis);
  }
}
