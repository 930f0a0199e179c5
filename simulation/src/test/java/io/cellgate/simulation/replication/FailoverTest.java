package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.ReplicatedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Elections, leases and transfers. All times are simulated. */
final class FailoverTest {
  private static final int SHARDS_PER_SITE = 85;

  @Test
  void preferredReplicaWinsTheFirstElectionEvenIfItStartsLast() {
    SimulatedShard shard = new SimulatedShard(1, 40, SimulatedShard.SMALL_OPTIONS);
    shard.getReplicas(1, 2, 3, 4).forEach(replica -> replica.start(/* createCluster= */ true));
    shard.assertNoProgress();
    shard.getReplica(0).start(/* createCluster= */ true);
    assertThat(shard.waitUntil("a primary", () -> shard.getPrimaryIndex() == 0)).isLessThan(700);
  }

  /** The extra delay stands for loaded survivors, whose logs and timers then differ. */
  @ParameterizedTest
  @CsvSource({
    "40, 0, false, 1500",
    "80, 0, false, 1500",
    "80, 0, true, 1500",
    "80, 80, false, 3000"
  })
  void everyShardCommitsSoonAfterASiteLoss(
      int roundTripMillis, int maxExtraDelayMillis, boolean partitioned, int limitMillis) {
    for (int seed = 0; seed < SHARDS_PER_SITE; seed++) {
      assertThat(measureFailover(seed, roundTripMillis, maxExtraDelayMillis, partitioned))
          .as("milliseconds to the first commit with seed %d", seed)
          .isLessThan(limitMillis);
    }
  }

  static long measureFailover(
      long seed, int roundTripMillis, int maxExtraDelayMillis, boolean partitioned) {
    SimulatedShard shard =
        new SimulatedShard(seed, roundTripMillis, SimulatedShard.SMALL_OPTIONS).createCluster();
    shard.network.delay((_, _) -> true, MILLISECONDS.toNanos(maxExtraDelayMillis) + 1);
    shard.startWrites();
    shard.runFor(shard.random.nextInt(200, 400));
    if (partitioned) {
      shard.isolate(shard.getReplicas(0, 1));
    } else {
      shard.getReplicas(0, 1).forEach(SimulatedReplica::powerOff);
    }
    return shard.waitUntil("a new primary", () -> shard.getPrimaryIndex() >= 2);
  }

  @Test
  void onlySurvivorWithTheLongestLogWinsWithoutWaitingForItsTurn() {
    SimulatedShard shard = SimulatedShard.create();
    shard.getReplica(1).powerOff();
    shard.network.partition((from, to) -> from.getSite().equals("a") && to.getSite().equals("b"));
    shard.write(shard.getReplica(0), 1);
    shard.runFor(60);
    shard.getReplica(0).powerOff();
    assertThat(shard.waitUntil("a new primary", () -> shard.getPrimaryIndex() == 4))
        .isLessThan(1200);
  }

  @Test
  void electionCompletesWhenEveryFsyncOutlastsTheRetryInterval() {
    SimulatedShard shard = SimulatedShard.create();
    shard.replicas.forEach(
        replica -> replica.machine.setDiskLatencyNanos(MILLISECONDS.toNanos(500)));
    shard.getReplicas(0, 1).forEach(SimulatedReplica::powerOff);
    shard.waitUntilHealthy();
    int electionCount = shard.invariants.getElectionCount();
    shard.runFor(4000);
    assertThat(shard.getReplica(shard.getPrimaryIndex()).log.hasLease()).isTrue();
    assertThat(shard.invariants.getElectionCount()).isEqualTo(electionCount);
  }

  @Test
  void isolatedPrimaryLosesItsLeaseAndItsUncommittedEntry() {
    SimulatedShard shard = SimulatedShard.create();
    SimulatedReplica primary = shard.getReplica(0);
    Cancellable partition = shard.isolate(shard.getReplicas(0, 1));
    EntryId uncommitted = shard.write(primary, 100);
    assertThat(primary.log.getCommitted().index()).isLessThan(uncommitted.index());
    assertThat(shard.waitUntil("lease expiry", () -> !primary.log.hasLease())).isLessThan(800);
    shard.waitUntil("a step-down", () -> !primary.stateMachine.isPrimary());
    shard.runFor(1000);
    assertThat(primary.log.getStatus().problem())
        .contains("no primary", "a-1 is verified", "c-0 is unreachable");
    partition.cancel();
    shard.waitUntilHealthy();
    assertThat(shard.invariants.isCommitted(uncommitted)).isFalse();
  }

  @Test
  void returningReplicaDoesNotDisturbThePrimary() {
    SimulatedShard shard = SimulatedShard.create();
    Cancellable partition = shard.isolate(shard.getReplicas(2, 3));
    shard.runFor(10_000);
    partition.cancel();
    shard.waitUntilHealthy();
    assertThat(shard.invariants.getElectionCount()).isOne();
  }

  @Test
  void restartedVotersHonorTheLeaseThatTheyPromised() {
    SimulatedShard shard = SimulatedShard.create();
    // Replica 4 stops hearing the primary and campaigns, while 2 and 3 keep the lease alive.
    shard.network.partition((from, to) -> from.getSite().equals("a") && to.getSite().equals("c"));
    shard.runFor(1200);
    shard.isolate(shard.getReplicas(0, 1));
    shard.getReplicas(2, 3).forEach(SimulatedReplica::restart);
    assertThat(shard.waitUntil("a new primary", () -> shard.getPrimaryIndex() >= 2))
        .isGreaterThan(ReplicatedLog.LEASE_NANOS / 1_000_000);
  }

  @Test
  void transferLosesNoEntryAndMakesNoPositionJump() {
    SimulatedShard shard = SimulatedShard.create();
    SimulatedReplica target = shard.getReplica(3);
    shard.startWrites();
    shard.runFor(500);
    shard.getReplica(0).log.transferPrimary(3);
    assertThat(shard.waitUntil("the transfer", target.stateMachine::isPrimary)).isLessThan(100);
    shard.runFor(500);
    shard.stopWrites();
    shard.waitUntilHealthy();
    assertThat(shard.writes).allMatch(shard.invariants::isCommitted);
    for (int index = 1; index < shard.writes.size(); index++) {
      assertThat(shard.writes.get(index).position() - shard.writes.get(index - 1).position())
          .isLessThan(MILLISECONDS.toNanos(200));
    }
  }

  @Test
  void roleReturnsToThePreferredReplicaUnlessItDrains() {
    SimulatedShard shard = SimulatedShard.create();
    shard.startWrites();
    shard.getReplica(0).log.setDraining(true);
    shard.waitUntil("a handover", () -> shard.getPrimaryIndex() == 1);
    shard.runFor(20_000);
    assertThat(shard.getPrimaryIndex()).isOne();
    shard.getReplica(0).log.setDraining(false);
    assertThat(shard.waitUntil("the failback", () -> shard.getPrimaryIndex() == 0))
        .isBetween(5000L, 8500L);
    shard.stopWrites();
    shard.waitUntilHealthy();
    assertThat(shard.writes).allMatch(shard.invariants::isCommitted);
  }

  @Test
  void replicaThatLagsInApplyingIsNotMadePrimary() {
    SimulatedShard shard = SimulatedShard.create();
    shard.getReplica(1).stateMachine.setApplySuspended(true);
    shard.runFor(3000);
    shard.getReplica(0).kill();
    shard.runFor(20_000);
    assertThat(shard.getPrimaryIndex()).isEqualTo(2);
  }

  @Test
  void followerWithAStalledDiskCausesNoElectionAndKeepsFollowing() {
    SimulatedShard shard = SimulatedShard.create();
    SimulatedReplica follower = shard.getReplica(4);
    long term = follower.log.getStatus().term();
    follower.machine.setDiskLatencyNanos(SECONDS.toNanos(10_000));
    shard.runFor(20_000);
    EntryId entry = shard.write(shard.getReplica(0), 100);
    shard.runFor(1000);

    assertThat(follower.log.getCommitted().index()).isGreaterThanOrEqualTo(entry.index());
    assertThat(shard.replicas).allMatch(replica -> replica.log.getStatus().term() == term);
  }

  @Test
  void primaryWithAStalledDiskCommitsNothingAndHandsOver() {
    SimulatedShard shard = SimulatedShard.create();
    SimulatedReplica primary = shard.getReplica(0);
    primary.machine.setDiskLatencyNanos(SECONDS.toNanos(10_000));
    shard.runFor(100);
    EntryId entry = shard.write(primary, 100);
    shard.runFor(1000);
    assertThat(shard.invariants.isCommitted(entry)).isFalse();
    assertThat(shard.waitUntil("a new primary", () -> shard.getPrimaryIndex() > 0)).isLessThan(700);
    assertThat(shard.invariants.isCommitted(entry)).isTrue();
    assertThat(primary.log.getStatus().problem()).isEqualTo("a log write has stalled");
  }
}
