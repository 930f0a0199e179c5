package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.GapOptions;
import io.cellgate.replication.LogRetention;
import io.cellgate.replication.ReplicationOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower returns that lacks 10 MiB of entries, and flushes none of them. */
final class UnflushedBacklogTest {
  private static final LogRetention RETENTION = new LogRetention(25, 5, HOURS.toNanos(1), 100_000);

  private SimulatedShard shard;
  private SimulatedReplica follower;
  private long lastIndex;

  private void startCatchUp(boolean skipsEntries) {
    GapOptions gaps = skipsEntries ? GapOptions.DEFAULT : new GapOptions(Long.MAX_VALUE, 0, 0);
    shard =
        new SimulatedShard(1, 2, ReplicationOptions.DEFAULT.withRetention(RETENTION).withGaps(gaps))
            .createCluster();
    follower = shard.getReplica(4);
    follower.kill();
    for (int count = 0; count < 320; count++) {
      shard.write(shard.getReplica(0), 32 << 10);
      shard.runFor(10);
    }
    shard.runFor(3000);
    lastIndex = shard.writes.getLast().index();
    follower.flushEnabled = false;
    follower.start();
    waitUntilAppended(shard.writes.get(shard.writes.size() - 256).index());
  }

  private long waitUntilAppended(long index) {
    return shard.waitUntil("entry " + index, () -> follower.getLastBeforeGap().index() >= index);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void catchUpSlowsDownButFinishes(boolean skipsEntries) {
    startCatchUp(skipsEntries);
    assertThat(waitUntilAppended(lastIndex))
        .as("milliseconds for 8 MiB at 1 MiB/s")
        .isBetween(7500L, 8500L);
  }

  @Test
  void catchUpThatCommitsWaitForIsNotRateLimited() {
    startCatchUp(/* skipsEntries= */ false);
    shard.getReplicas(2, 3).forEach(SimulatedReplica::kill);
    shard.startWrites();
    assertThat(waitUntilAppended(lastIndex)).isLessThan(2000);
  }
}
