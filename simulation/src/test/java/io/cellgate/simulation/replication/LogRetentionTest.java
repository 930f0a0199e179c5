package io.cellgate.simulation.replication;

import static io.cellgate.simulation.replication.SimulatedShard.SMALL_OPTIONS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.ReplicationOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The segments here hold under a second of writes, so all else comes from the archive. */
final class LogRetentionTest {
  private static final String SNAPSHOT_COUNTER = "replication_snapshots_installed_total";
  private static final ReplicationOptions OPTIONS =
      SMALL_OPTIONS.withRetention(ReplicationOptions.DEFAULT.retention());

  private static SimulatedShard createShardWithWrites() {
    SimulatedShard shard = new SimulatedShard(1, 40, OPTIONS).createCluster();
    shard.startWrites();
    shard.runFor(10_000);
    return shard;
  }

  @Test
  void lostSiteCatchesUpFromAReplicaThatWasAFollowerAndHasRebooted() {
    SimulatedShard shard = createShardWithWrites();
    List<SimulatedReplica> lostSite = shard.getReplicas(0, 1);
    // The lost site keeps entries that never commit, whose end only the archive's terms show.
    Cancellable partition = shard.isolate(lostSite);
    shard.runFor(500);
    lostSite.forEach(SimulatedReplica::powerOff);
    partition.cancel();
    shard.runFor(20_000);
    shard.getReplica(4).restart();
    shard.runFor(20_000);
    shard.getReplicas(2, 3).forEach(replica -> replica.log.setDraining(true));
    shard.waitUntil("a primary in site c", () -> shard.getPrimaryIndex() == 4);

    lostSite.forEach(SimulatedReplica::start);
    shard.waitUntilHealthy();
    assertThat(lostSite).allMatch(replica -> replica.getCounter(SNAPSHOT_COUNTER) == 0);
    assertThat(shard.getReplica(4).getCounter("replication_archive_read_entries_total"))
        .isBetween(7000L, 10_000L);
    shard.runFor(5000);
    assertThat(shard.replicas).allMatch(replica -> replica.disk.getSizeBytes() < 100_000);
  }

  @Test
  void copyThatOutlastsTheSegmentsIsNotRepeated() {
    SimulatedShard shard = createShardWithWrites();
    shard.snapshotChunkCount = 200;
    shard.snapshotChunkBytes = 40_000;
    SimulatedReplica replica = shard.getReplica(4);
    replica.wipe();
    replica.start();
    replica.stateMachine.setChunkDelay(MILLISECONDS.toNanos(300));
    assertThat(shard.waitUntil("a copy", () -> replica.getCounter(SNAPSHOT_COUNTER) > 0))
        .isGreaterThan(20_000);
    shard.getReplica(shard.getPrimaryIndex()).kill();
    shard.waitUntilHealthy();
    assertThat(replica.getCounter(SNAPSHOT_COUNTER)).isEqualTo(1);
  }

  @Test
  void remainingDowntimePredictsWhenACopyIsNeeded() {
    SimulatedShard shard = createShardWithWrites();
    shard.replicas.forEach(replica -> replica.disk.setCapacityBytes(2_000_000));
    SimulatedReplica replica = shard.getReplica(4);
    assertThat(shard.getReplica(0).getRetentionStatus().remainingDowntimeSeconds()).isEmpty();
    replica.kill();
    shard.runFor(5000);
    long seconds = getRemainingSeconds(shard);
    assertThat(seconds).isGreaterThan(10);
    shard.runFor(1000 * (seconds - 2));
    replica.start();
    shard.waitUntilHealthy();
    assertThat(replica.getCounter(SNAPSHOT_COUNTER)).isZero();

    replica.kill();
    shard.runFor(2000 * (5 + seconds));
    assertThat(getRemainingSeconds(shard)).isZero();
    replica.start();
    shard.waitUntilHealthy();
    assertThat(replica.getCounter(SNAPSHOT_COUNTER)).isEqualTo(1);
  }

  private static long getRemainingSeconds(SimulatedShard shard) {
    return shard.getReplica(0).getRetentionStatus().remainingDowntimeSeconds().get("c-0");
  }

  @Test
  void followerThatSyncsNothingPinsOnlyTheShareOfTheDisk() {
    ReplicationOptions options =
        new ReplicationOptions(
            OPTIONS.idleIntervalNanos(),
            OPTIONS.failbackDelayNanos(),
            64 << 10,
            1 << 20,
            4096,
            1 << 20);
    SimulatedShard shard = new SimulatedShard(1, 40, options).createCluster();
    SimulatedReplica primary = shard.getReplica(0);
    primary.disk.setCapacityBytes(4 << 20);
    shard.getReplica(4).disk.setFull(true);
    // The follower receives the first 4 MiB, although it cannot acknowledge them.
    for (int count = 0; count < 150; count++) {
      shard.write(primary, options.segmentBytes());
      shard.runFor(100);
    }
    assertThat(primary.disk.getSizeBytes()).isLessThan(3 * options.retainedBytes());

    shard.getReplica(4).disk.setFull(false);
    shard.waitUntilHealthy();
  }
}
