package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.ReplicationOptions;
import io.cellgate.replication.health.BackgroundThrottle;
import io.cellgate.simulation.runtime.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class BackgroundThrottleTest {
  private final SimulatedShard shard =
      new SimulatedShard(1, 2, ReplicationOptions.DEFAULT).createCluster();
  private long queueMillis;
  private int taskCount;

  /** Sends {@code replica} a foreground request each millisecond, which waits in a queue. */
  private void startRequests(SimulatedReplica replica) {
    SimulatedProcess process = replica.machine.getProcess();
    BackgroundThrottle throttle = replica.log.getBackgroundThrottle();
    if (throttle.isProbeDue()) {
      throttle.startProbe(task -> process.schedule(MILLISECONDS.toNanos(queueMillis), task));
    }
    process.schedule(MILLISECONDS.toNanos(1), () -> startRequests(replica));
  }

  /** Runs tasks of 10 ms on the first replica, each after the last. */
  private void startTasks() {
    taskCount++;
    shard
        .getReplica(0)
        .log
        .getBackgroundThrottle()
        .getSchemaJobs()
        .submit(MILLISECONDS.toNanos(10), this::startTasks);
  }

  private int measureTasksPerSecond(long delayMillis) {
    shard.runFor(delayMillis);
    taskCount = 0;
    shard.runFor(1000);
    return taskCount;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void workStartsSlowlyAndYieldsToRequestsOfItsNodeOrAPeer(int busyIndex) {
    startRequests(shard.getReplica(busyIndex));
    shard.runFor(10_000);
    startTasks();
    assertThat(measureTasksPerSecond(0))
        .isBetween(busyIndex == 0 ? 10 : 750, busyIndex == 0 ? 15 : 850);
    assertThat(measureTasksPerSecond(10_000)).isBetween(750, 850);
    queueMillis = 10;
    assertThat(measureTasksPerSecond(3500)).isBetween(9, 11);
    queueMillis = 3;
    assertThat(measureTasksPerSecond(11_000)).isBetween(750, 850);
  }

  @Test
  void slowLogSyncsCountOnlyWhileRequestsArrive() {
    shard.getReplica(0).machine.setDiskLatencyNanos(MILLISECONDS.toNanos(200));
    shard.startWrites();
    startTasks();
    assertThat(measureTasksPerSecond(3000)).isGreaterThan(750);
    startRequests(shard.getReplica(0));
    assertThat(measureTasksPerSecond(8000)).isLessThan(20);
  }

  @ParameterizedTest
  @CsvSource({"false, 300, 400", "true, 0, 200"})
  void fileCopyYieldsToRequestsUnlessCommitsWaitForIt(
      boolean commitsWait, long minMillis, long maxMillis) {
    SimulatedShard copying = new SimulatedShard(1, 2, SimulatedShard.SMALL_OPTIONS).createCluster();
    copying.snapshotChunkCount = 2048;
    copying.snapshotChunkBytes = 64 << 10;
    copying.replicas.forEach(replica -> replica.machine.setDiskLatencyNanos(50_000));
    copying.startWrites();
    SimulatedReplica follower = copying.getReplica(4);
    follower.kill();
    copying.runFor(10_000);
    if (commitsWait) {
      copying.getReplicas(2, 3).forEach(SimulatedReplica::kill);
    }
    follower.start();
    queueMillis = 10;
    startRequests(follower);
    // The first bytes pass while the link's rate rises.
    copying.waitUntil(
        "96 MiB of files",
        () -> follower.getCounter("replication_snapshot_received_bytes_total") > 96 << 20);

    assertThat(
            copying.waitUntil(
                "the copy", () -> follower.getCounter("replication_snapshots_installed_total") > 0))
        .as("milliseconds for 32 MiB, of which the lowest share permits 100 MB/s")
        .isBetween(minMillis, maxMillis);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 500", "10, 1700, 2400"})
  void catchUpYieldsToItsReceiversRequests(long delayMillis, long minMillis, long maxMillis) {
    SimulatedReplica follower = shard.getReplica(4);
    follower.kill();
    for (int count = 0; count < 120_000; count++) {
      shard.write(shard.getReplica(0), 8);
      shard.runFor(count % 100 == 0 ? 5 : 0);
    }
    shard.runFor(3000);
    follower.start();
    queueMillis = delayMillis;
    startRequests(follower);
    // The first entries pass while the link's rate rises.
    long lastIndex = shard.writes.getLast().index();
    shard.waitUntil("entries", () -> follower.getLastBeforeGap().index() >= lastIndex - 40_000);
    assertThat(shard.waitUntil("catch-up", () -> follower.getLastBeforeGap().index() >= lastIndex))
        .isBetween(minMillis, maxMillis);
  }
}
