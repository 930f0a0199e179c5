package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.ReplicationOptions;
import io.cellgate.simulation.runtime.Bottleneck;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica catches up over a link that is slower than the catch-up rate. */
final class NarrowLinkTest {
  private static final int ENTRY_BYTES = 32 << 10;

  @ParameterizedTest
  @CsvSource({"20, 24, false", "20, 24, true", "100, 96, true"})
  void catchUpFillsTheLinkAndKeepsItsQueueShort(
      int megabitsPerSecond, int megabytes, boolean bySnapshot) {
    ReplicationOptions options =
        bySnapshot ? createOptionsWithoutOldLog() : ReplicationOptions.DEFAULT;
    SimulatedShard shard = new SimulatedShard(1, 40, options);
    shard.snapshotChunkBytes = 256 << 10;
    shard.snapshotChunkCount = 4 * megabytes;
    shard.createCluster().startWrites();
    SimulatedReplica follower = shard.getReplica(4);
    follower.kill();
    for (int count = 0; count < (bySnapshot ? 1 : megabytes) * ((1 << 20) / ENTRY_BYTES); count++) {
      shard.write(shard.getReplica(0), ENTRY_BYTES);
      shard.runFor(5);
    }
    shard.runFor(3000);
    Bottleneck link =
        shard.network.limitInboundRate(follower.machine, megabitsPerSecond * 125_000L);
    long index = shard.writes.getLast().index();
    follower.start();
    long millis =
        shard.waitUntil("catch-up", () -> follower.stateMachine.getState().last().index() >= index);

    assertThat(follower.getCounter("replication_snapshots_installed_total"))
        .isEqualTo(bySnapshot ? 1 : 0);
    assertThat(NANOSECONDS.toMillis(link.getMaxQueueNanos())).isLessThan(500);
    assertThat(millis).isLessThan(2 * 8000L * megabytes / megabitsPerSecond);
  }

  @Test
  void stalledCommitDoesNotLetAGapFloodTheLink() {
    SimulatedShard shard = new SimulatedShard(1, 40, ReplicationOptions.DEFAULT);
    shard.createCluster().startWrites();
    SimulatedReplica follower = shard.getReplica(4);
    follower.kill();
    for (int count = 0; count < (16 << 20) / ENTRY_BYTES; count++) {
      shard.write(shard.getReplica(0), ENTRY_BYTES);
      shard.runFor(5);
    }
    shard.runFor(3000);
    Bottleneck link = shard.network.limitInboundRate(follower.machine, 500_000);
    follower.start();
    shard.waitUntil("the gap", follower::hasGap);
    shard.runFor(3000);
    shard.getReplicas(2, 3).forEach(SimulatedReplica::kill);
    long term = follower.log.getTerm();
    shard.getReplica(1).machine.getProcess().pause();
    shard.runFor(800);
    shard.getReplica(1).machine.getProcess().resume();
    shard.runFor(10_000);

    assertThat(follower.hasGap()).isTrue();
    assertThat(NANOSECONDS.toMillis(link.getMaxQueueNanos())).isLessThan(1000);
    assertThat(follower.log.getTerm()).isEqualTo(term);
  }

  private static ReplicationOptions createOptionsWithoutOldLog() {
    ReplicationOptions defaults = ReplicationOptions.DEFAULT;
    return new ReplicationOptions(
        defaults.idleIntervalNanos(),
        defaults.failbackDelayNanos(),
        64 << 10,
        128 << 10,
        defaults.cachedBytes(),
        defaults.messageBytes());
  }
}
