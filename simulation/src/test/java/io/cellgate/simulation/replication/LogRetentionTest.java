package io.cellgate.simulation.replication;

import static io.cellgate.simulation.replication.SimulatedShard.SMALL_OPTIONS;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogRetention;
import io.cellgate.replication.ReplicationOptions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** A reserve of the whole disk stands for a disk with less free space than its reserve. */
  @Test
  void copyUnderWritesEndsAlthoughItsPeersAreBelowTheirReserve() {
    SimulatedShard shard =
        new SimulatedShard(1, 40, SMALL_OPTIONS.withRetention(LogRetention.create(25, 100)))
            .createCluster();
    shard.replicas.forEach(peer -> peer.disk.setCapacityBytes(1 << 30));
    shard.startWrites();
    shard.runFor(10_000);
    SimulatedReplica replica = shard.getReplica(4);
    replica.wipe();
    replica.start();
    replica.stateMachine.setChunkDelay(MILLISECONDS.toNanos(300));
    shard.runFor(120_000);

    assertThat(replica.isVerified())
        .as("verified after %d copies", replica.getCounter(SNAPSHOT_COUNTER))
        .isTrue();

    replica.kill();
    shard.runFor(20_000);
    assertThat(shard.getReplicas(0, 1, 2, 3))
        .allMatch(peer -> peer.getRetentionStatus().archiveBytes() == 0);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readerLeaseOutlastsARollingRestart(boolean losesPower) {
    SimulatedShard shard = createShardWithWrites();
    long index = retainCommittedEntries(shard, 1, HOURS.toNanos(1));
    shard.runFor(100);
    for (SimulatedReplica replica : shard.replicas) {
      if (losesPower) {
        replica.powerOff();
      }
      replica.restart();
      shard.waitUntilHealthy();
    }
    shard.runFor(20_000);

    assertThat(shard.replicas)
        .allMatch(replica -> replica.log.getTail().getRetainedIndex() <= index)
        .allMatch(replica -> replica.getRetentionStatus().backupLagNanos() > SECONDS.toNanos(20));
  }

  @Test
  void restartKeepsTheRenewalAndExpiryOfAReaderLease() {
    SimulatedShard shard = createShardWithWrites();
    long firstIndex = retainCommittedEntries(shard, 1, HOURS.toNanos(1));
    shard.runFor(10_000);
    long renewedIndex = retainCommittedEntries(shard, 1, SECONDS.toNanos(30));
    shard.runFor(10_000);
    SimulatedReplica replica = shard.getReplica(4);
    replica.restart();
    shard.runFor(10_000);
    assertThat(replica.log.getTail().getRetainedIndex()).isBetween(firstIndex + 1, renewedIndex);

    shard.runFor(15_000);
    assertThat(replica.log.getTail().getRetainedIndex()).isGreaterThan(renewedIndex);
  }

  @Test
  void otherReadersDoNotEvictTheLeaseOfAStoppedReader() {
    SimulatedShard shard = createShardWithWrites();
    long index = retainCommittedEntries(shard, 0, HOURS.toNanos(1));
    shard.runFor(10_000);
    for (int readerId = 1; readerId < 40; readerId++) {
      retainCommittedEntries(shard, readerId, SECONDS.toNanos(1));
    }
    shard.runFor(10_000);

    assertThat(shard.replicas)
        .allMatch(replica -> replica.log.getTail().getRetainedIndex() <= index);
  }

  /** Gives a reader a lease on every replica, and returns the index after which it retains. */
  private static long retainCommittedEntries(SimulatedShard shard, long readerId, long leaseNanos) {
    EntryId committed = shard.getReplica(shard.getPrimaryIndex()).log.getCommitted();
    for (SimulatedReplica replica : shard.replicas) {
      replica
          .log
          .getTail()
          .retainEntries(readerId, committed.index(), committed.position(), leaseNanos);
    }
    return committed.index();
  }
}
