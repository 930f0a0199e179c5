package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.simulation.runtime.InvariantViolation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backward step of the wall clock hides a suspension from a primary that gets no message. */
final class HiddenSuspensionTest {
  private static final long SUSPENSION_MILLIS = 600;
  private static final long STEP_NANOS = -SECONDS.toNanos(8);

  private final SimulatedShard shard = SimulatedShard.create();
  private final SimulatedReplica primary = shard.getReplica(0);

  /** Suspends the primary, whose process then stays paused until the test ends. */
  private Cancellable suspendPrimary() {
    Cancellable suspension = primary.machine.suspend(/* keepsWallClock= */ true);
    primary.machine.getProcess().pause();
    shard.isolate(List.of(primary));
    shard.runFor(SUSPENSION_MILLIS);
    return suspension;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void positionOfTheSuccessorEndsTheLease(boolean stepsAfterResume) {
    Cancellable suspension = suspendPrimary();
    primary.machine.stepWallClock(stepsAfterResume ? 0 : STEP_NANOS);
    suspension.cancel();
    primary.machine.stepWallClock(stepsAfterResume ? STEP_NANOS : 0);
    assertThat(primary.log.hasLease()).isTrue();

    long failoverMillis = shard.waitUntil("a successor", () -> shard.getPrimaryIndex() > 0);

    // On its own clocks the primary would still have the lease.
    assertThat(failoverMillis).isLessThan(500);
    assertThat(primary.log.hasLease()).isFalse();
  }

  @Test
  void stepAfterAWallClockReadHidesNothing() {
    suspendPrimary().cancel();
    primary.clock.getMissedNanos();
    primary.machine.stepWallClock(STEP_NANOS);

    assertThat(primary.machine.getUndetectableNanos()).isZero();
    shard.waitUntil("a successor", () -> shard.getPrimaryIndex() > 0);
  }

  @Test
  void shortStepHidesOnlyItsOwnLength() {
    suspendPrimary().cancel();
    primary.machine.stepWallClock(-MILLISECONDS.toNanos(100));

    assertThat(primary.machine.getUndetectableNanos()).isEqualTo(MILLISECONDS.toNanos(100));
  }

  @Test
  void checkerReportsALeaseThatOutlastsThePositionOfTheSuccessor() {
    Cancellable suspension = primary.machine.suspend(/* keepsWallClock= */ false);
    shard.runFor(10);
    suspension.cancel();
    assertThat(primary.machine.getUndetectableNanos()).isPositive();
    long term = primary.log.getTerm() + 1;
    long firstIndex = primary.log.getLastAppended().index() + 1;

    assertThatThrownBy(() -> shard.invariants.checkElection(shard.getReplica(1), term, firstIndex))
        .isInstanceOf(InvariantViolation.class)
        .hasMessageContaining("ExclusiveLease");
  }
}
