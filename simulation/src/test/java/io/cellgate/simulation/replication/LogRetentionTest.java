package io.cellgate.simulation.replication;

import static io.cellgate.simulation.replication.SimulatedShard.SMALL_OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.ReplicationOptions;
import org.junit.jupiter.api.Test;

final class LogRetentionTest {
  private static final ReplicationOptions OPTIONS =
      new ReplicationOptions(
          SMALL_OPTIONS.idleIntervalNanos(),
          SMALL_OPTIONS.failbackDelayNanos(),
          64 << 10,
          1 << 20,
          4096,
          1 << 20,
          16 << 20);

  @Test
  void followerThatSyncsNothingPinsNoLog() {
    SimulatedShard shard = new SimulatedShard(1, 40, OPTIONS).createCluster();
    SimulatedReplica primary = shard.getReplica(0);
    shard.getReplica(4).disk.setFull(true);
    // The follower receives the first 4 MiB, although it cannot acknowledge them.
    for (int count = 0; count < 150; count++) {
      shard.write(primary, OPTIONS.segmentBytes());
      shard.runFor(100);
    }
    assertThat(primary.disk.getSizeBytes()).isLessThan(3 * OPTIONS.retainedBytes());

    shard.getReplica(4).disk.setFull(false);
    shard.waitUntilHealthy();
  }
}
