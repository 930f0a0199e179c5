package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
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

  private void createBacklog(boolean skipsEntries) {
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
  }

  private void startCatchUp() {
    follower.start();
    waitUntilAppended(shard.writes.get(shard.writes.size() - 256).index());
  }

  private long waitUntilAppended(long index) {
    return shard.waitUntil("entry " + index, () -> follower.getLastBeforeGap().index() >= index);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void catchUpSlowsDownButFinishes(boolean skipsEntries) {
    createBacklog(skipsEntries);
    startCatchUp();
    assertThat(waitUntilAppended(lastIndex))
        .as("milliseconds for 8 MiB at 1 MiB/s")
        .isBetween(7500L, 8500L);
  }

  @Test
  void catchUpThatCommitsWaitForIsNotRateLimited() {
    createBacklog(/* skipsEntries= */ false);
    startCatchUp();
    shard.getReplicas(2, 3).forEach(SimulatedReplica::kill);
    shard.startWrites();
    assertThat(waitUntilAppended(lastIndex)).isLessThan(2000);
  }

  /** Until a skip is offered, the first commit of the new primary waits for the catch-up. */
  @Test
  void catchUpIsNotRateLimitedWhileCommitsWaitBeforeASkip() {
    createBacklog(/* skipsEntries= */ true);
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    startCatchUp();
    shard.startWrites();

    assertThat(waitUntilAppended(lastIndex)).isLessThan(2000);
  }

  @Test
  void commitsDoNotWaitForARateLimitedCatchUp() {
    createBacklog(/* skipsEntries= */ true);
    startCatchUp();
    shard.getReplicas(2, 3).forEach(SimulatedReplica::kill);
    EntryId entry = shard.write(shard.getReplica(0), 100);

    assertThat(shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry)))
        .isLessThan(2000);
  }
}
