package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A crashed replica restarts on its intact disk while a site is down. */
final class PositionJumpDuringRestartTest {
  private final SimulatedShard shard = SimulatedShard.create();

  @Test
  void replicaStaysVerifiedWithoutAJump() {
    assertVerifiedAfterRestart(0);
  }

  @Test
  void replicaStaysVerifiedAfterAJumpWhileItWasDown() {
    assertVerifiedAfterRestart(SECONDS.toNanos(6));
  }

  /** The alarm is raised before the replica starts, as for the later replicas of a shared node. */
  @Test
  void replicaStaysVerifiedAfterAWallClockStepWhileItWasDown() {
    SimulatedReplica crashed = shard.getReplica(1);
    shard.runFor(3000);
    shard.getReplicas(1, 2, 3).forEach(SimulatedReplica::kill);
    crashed.machine.stepWallClock(SECONDS.toNanos(30));
    crashed.start();
    assertThat(crashed.isVerified()).isFalse();
    shard.runFor(10_000);

    assertThat(crashed.isVerified()).as("the restarted replica is verified").isTrue();
  }

  @Test
  void replicaThatCrashedInItsFirstSecondStaysVerifiedAfterAJump() {
    SimulatedReplica crashed = restartAfterJump(SECONDS.toNanos(6));

    assertThat(crashed.isVerified()).as("the restarted replica is verified").isTrue();
  }

  private void assertVerifiedAfterRestart(long jumpNanos) {
    // The process samples its peers' clocks.
    shard.runFor(3000);
    SimulatedReplica crashed = restartAfterJump(jumpNanos);

    assertThat(crashed.isVerified()).as("the restarted replica is verified").isTrue();
  }

  private SimulatedReplica restartAfterJump(long jumpNanos) {
    SimulatedReplica crashed = shard.getReplica(1);
    crashed.kill();
    shard.positionJumpNanos += jumpNanos;
    long position = shard.getReplica(0).clock.getPosition() + jumpNanos;
    shard.getReplicas(0, 2, 3, 4).forEach(replica -> replica.clock.observe(position));
    shard.runFor(5000);
    shard.waitUntilHealthy();
    shard.getReplicas(2, 3).forEach(SimulatedReplica::kill);
    crashed.start();
    shard.runFor(10_000);
    return crashed;
  }
}
