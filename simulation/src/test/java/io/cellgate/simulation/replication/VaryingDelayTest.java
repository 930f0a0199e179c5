package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.ReplicationOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica catches up over a link whose delay rises for 1 s of every 3 s, whatever it carries. */
final class VaryingDelayTest {
  /** The pacer takes the longer delay for congestion, so only the credit for new entries helps. */
  @ParameterizedTest
  @CsvSource({"80, 200000", "80, 16000", "300, 200000"})
  void followerCatchesUpWhileWritesContinue(int delayMillis, int entryBytes) {
    SimulatedShard shard = new SimulatedShard(1, 40, ReplicationOptions.DEFAULT).createCluster();
    SimulatedReplica follower = shard.getReplica(4);
    addPeriodicDelay(shard, follower, delayMillis);
    follower.kill();
    writeEntries(shard, entryBytes, 5000);
    follower.start();
    writeEntries(shard, entryBytes, 60_000);

    long lagNanos =
        shard.writes.getLast().position() - follower.stateMachine.getState().last().position();
    assertThat(lagNanos).isLessThan(SECONDS.toNanos(2));
  }

  @Test
  void copyIsNotHeldAtTheLowestRate() {
    SimulatedShard shard = new SimulatedShard(1, 40, SimulatedShard.SMALL_OPTIONS);
    shard.snapshotChunkBytes = 256 << 10;
    shard.snapshotChunkCount = 200;
    shard.createCluster().startWrites();
    shard.runFor(10_000);
    SimulatedReplica follower = shard.getReplica(4);
    addPeriodicDelay(shard, follower, 80);
    follower.wipe();
    follower.start();
    shard.runFor(40_000);

    assertThat(follower.getCounter("replication_snapshots_installed_total")).isPositive();
  }

  private static void addPeriodicDelay(
      SimulatedShard shard, SimulatedReplica receiver, int delayMillis) {
    shard.network.addLatency(
        (_, to) -> to.equals(receiver.machine),
        () ->
            shard.scheduler.getTime() % SECONDS.toNanos(3) < SECONDS.toNanos(1)
                ? MILLISECONDS.toNanos(delayMillis)
                : 0);
  }

  /** Writes 1 MB/s. */
  private static void writeEntries(SimulatedShard shard, int entryBytes, int durationMillis) {
    int intervalMillis = entryBytes / 1000;
    for (int count = 0; count < durationMillis / intervalMillis; count++) {
      shard.write(shard.getReplica(0), entryBytes);
      shard.runFor(intervalMillis);
    }
  }
}
