package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.ReplicationOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Commit latency, freshness and catch-up. All times are simulated. */
final class ReplicationTest {
  private static final String SNAPSHOT_COUNTER = "replication_snapshots_installed_total";

  private final SimulatedShard shard = SimulatedShard.create();

  private long waitUntilCommitted(SimulatedReplica replica, long position) {
    return shard.waitUntil("the commit", () -> replica.log.getCommitted().position() >= position);
  }

  @Test
  void remoteFollowerLearnsOfACommitBeforeThePrimary() {
    // The primary must first hear that its followers have become verified.
    shard.runFor(200);
    EntryId entry = shard.write(shard.getReplica(0), 100);
    long followerMillis = waitUntilCommitted(shard.getReplica(4), entry.position());
    long primaryMillis = followerMillis + waitUntilCommitted(shard.getReplica(0), entry.position());
    assertThat(followerMillis).isBetween(20L, 28L);
    assertThat(primaryMillis).isBetween(40L, 47L);
  }

  @Test
  void burstIsPipelinedAndSharesFsyncs() {
    SimulatedReplica primary = shard.getReplica(0);
    long syncCount = primary.getCounter("replication_log_syncs_total");
    for (int count = 0; count < 1000; count++) {
      shard.write(primary, 100);
    }
    assertThat(waitUntilCommitted(primary, shard.writes.getLast().position())).isLessThan(50);
    assertThat(primary.getCounter("replication_log_syncs_total") - syncCount).isLessThan(4);
  }

  @Test
  void idleShardKeepsEveryReplicaFreshAndAnIsolatedReplicaGetsNoProof() {
    SimulatedReplica isolated = shard.getReplica(4);
    shard.isolate(List.of(isolated));
    shard.runFor(6000);
    assertThat(isolated.stateMachine.getProofAgeNanos()).isGreaterThan(SECONDS.toNanos(5));
    assertThat(shard.getReplicas(0, 1, 2, 3))
        .allMatch(replica -> replica.stateMachine.getProofAgeNanos() < MILLISECONDS.toNanos(700));
  }

  @Test
  void requestedClosedPositionAndProofArriveBeforeTheIdleInterval() {
    ReplicationOptions rarelyIdle =
        new ReplicationOptions(SECONDS.toNanos(2), SECONDS.toNanos(5), 4096, 16384, 4096, 1 << 20);
    SimulatedShard quiet = new SimulatedShard(1, 40, rarelyIdle).createCluster();
    SimulatedReplica follower = quiet.getReplica(4);
    long position = follower.clock.getPosition();
    follower.log.requestClosedPosition(position);
    assertThat(
            quiet.waitUntil(
                "a closed position", () -> follower.log.getClosedPosition().position() >= position))
        .isLessThan(60);
    quiet.runFor(150);
    follower.log.requestEntry();
    assertThat(
            quiet.waitUntil(
                "a proof",
                () -> follower.stateMachine.getProofAgeNanos() < MILLISECONDS.toNanos(60)))
        .isLessThan(60);
  }

  @Test
  void requestForAFarPositionMovesNoClockAndEnds() {
    SimulatedReplica primary = shard.getReplica(0);
    EntryId before = primary.log.getCommitted();
    shard.getReplica(4).log.requestClosedPosition(Long.MAX_VALUE);
    shard.runFor(2000);
    assertThat(primary.clock.getPosition() - before.position()).isLessThan(SECONDS.toNanos(3));
    assertThat(primary.log.getCommitted().index() - before.index()).isLessThan(6);
  }

  @Test
  void idleShardClosesPositionsWithFewEntries() {
    SimulatedReplica follower = shard.getReplica(4);
    long firstIndex = follower.log.getCommitted().index();
    for (int step = 0; step < 200; step++) {
      shard.runFor(10);
      long closedPosition =
          Math.max(
              follower.log.getClosedPosition().position(), follower.log.getCommitted().position());
      assertThat(shard.getReplica(0).clock.getPosition() - closedPosition)
          .isLessThan(MILLISECONDS.toNanos(130));
    }
    assertThat(follower.log.getCommitted().index() - firstIndex).isLessThan(6);
  }

  @Test
  void followersClockRaisesThePositions() {
    long raised = shard.getReplica(4).clock.getPosition() + SECONDS.toNanos(3600);
    shard.getReplica(4).clock.observe(raised);
    assertThat(waitUntilCommitted(shard.getReplica(2), raised)).isLessThan(200);
  }

  private SimulatedReplica restartAfterOutage(long outageMillis) {
    SimulatedReplica replica = shard.getReplica(4);
    shard.startWrites();
    shard.runFor(5000);
    replica.kill();
    shard.runFor(outageMillis);
    replica.start();
    return replica;
  }

  @Test
  void shortOutageCatchesUpByLog() {
    SimulatedReplica replica = restartAfterOutage(500);
    shard.waitUntilHealthy();
    assertThat(replica.getCounter(SNAPSHOT_COUNTER)).isZero();
  }

  @Test
  void longOutageCatchesUpByOneSnapshot() {
    SimulatedReplica replica = restartAfterOutage(10_000);
    shard.waitUntilHealthy();
    assertThat(replica.getCounter(SNAPSHOT_COUNTER)).isOne();
    shard.waitUntil(
        "a closed image", () -> shard.getReplica(0).stateMachine.getOpenSourceCount() == 0);
  }

  @Test
  void slowSnapshotKeepsTheLogThatFollowsIt() {
    SimulatedShard limited = SimulatedShard.create();
    SimulatedReplica replica = limited.getReplica(4);
    limited.startWrites();
    limited.runFor(5000);
    replica.wipe();
    replica.start();
    replica.stateMachine.setChunkDelay(MILLISECONDS.toNanos(400));
    assertThat(limited.waitUntil("a snapshot", () -> replica.getCounter(SNAPSHOT_COUNTER) > 0))
        .as("milliseconds for 20 writes of 200 ms")
        .isGreaterThan(4000);
    limited.waitUntil("verification", replica::isVerified);
    assertThat(replica.getCounter(SNAPSHOT_COUNTER)).isOne();
  }

  @Test
  void powerLossAtAnyPointOfASnapshotRecovers() {
    shard.startWrites();
    SimulatedReplica replica = shard.getReplica(4);
    for (int delayMillis = 0; delayMillis < 6; delayMillis++) {
      replica.kill();
      shard.runFor(5000);
      EntryId stored = replica.storedState.last();
      replica.start();
      shard.waitUntil("an installed image", () -> !replica.storedState.last().equals(stored));
      shard.runFor(delayMillis);
      replica.powerOff();
      replica.start();
      shard.waitUntilHealthy();
    }
  }
}
