package io.cellgate.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoopPacerTest {
  private static final long INTERVAL_NANOS = 1_000_000;
  private static final long LONG_THINK_TIME_NANOS = 10 * INTERVAL_NANOS;
  private static final long PASS_NANOS = 300_000;

  private final LoopPacer pacer = new LoopPacer(new LatencyTolerance());

  /** Monotonic time can be negative. */
  private long now = -1_000_000_000;

  @BeforeEach
  void startFirstWindow() {
    pacer.setIntervalNanos(INTERVAL_NANOS);
    pacer.planPause(now);
  }

  @Test
  void busyLoopWithIdleClientsSleepsForTheRestOfTheInterval() {
    recordCommands(1000, LONG_THINK_TIME_NANOS);
    assertThat(planPauseInNextWindow()).isEqualTo(INTERVAL_NANOS - PASS_NANOS);
    assertThat(pacer.isPacedForClients()).isTrue();
  }

  @Test
  void pendingWorkAndLongPassesAreNotDelayed() {
    recordCommands(1000, LONG_THINK_TIME_NANOS);
    now += planPauseInNextWindow();
    pacer.recordUnfinishedWork();
    assertThat(pacer.planPause(now + 1)).isZero();
    assertThat(pacer.planPause(now + 2 * INTERVAL_NANOS)).isZero();
  }

  @Test
  void lightLoadIsNotPaced() {
    recordCommands(200, LONG_THINK_TIME_NANOS);
    assertThat(planPauseInNextWindow()).isZero();
  }

  @Test
  void closedLoopClientsEndPacingEvenBesideIdleConnections() {
    recordCommands(1000, LONG_THINK_TIME_NANOS);
    assertThat(planPauseInNextWindow()).isPositive();

    recordCommands(1000, INTERVAL_NANOS);
    recordCommands(10, 3600_000 * INTERVAL_NANOS);
    assertThat(planPauseInNextWindow()).isZero();
  }

  @Test
  void poolWithShortThinkTimesIsPacedWhileItKeepsItsRate() {
    assertThat(countPacedWindows(1000, 1000)).isBetween(290, 299);
  }

  @Test
  void closedLoopBesideIdleConnectionsIsPacedOnlyInRareTrials() {
    assertThat(countPacedWindows(5000, 1000)).isBetween(1, 9);
  }

  @Test
  void closedLoopEndsATrialThatBeganDuringItsLogins() {
    recordCommands(16, LONG_THINK_TIME_NANOS);
    recordCommands(400, INTERVAL_NANOS / 10);
    assertThat(planPauseInNextWindow()).isPositive();

    recordCommands(800, INTERVAL_NANOS);

    assertThat(planPauseInNextWindow()).isZero();
  }

  /** Runs 300 windows, in which 3% of the commands follow a long think time. */
  private int countPacedWindows(int unpacedCommandCount, int pacedCommandCount) {
    int pacedCount = 0;
    for (int window = 0; window < 300; window++) {
      int commandCount = pacer.isPacedForClients() ? pacedCommandCount : unpacedCommandCount;
      recordCommands(commandCount * 97 / 100, INTERVAL_NANOS / 10);
      recordCommands(commandCount * 3 / 100, LONG_THINK_TIME_NANOS);
      pacedCount += planPauseInNextWindow() > 0 ? 1 : 0;
    }
    return pacedCount;
  }

  @Test
  void exhaustedPoolWhoseCommandsQueueIsPaced() {
    for (int index = 0; index < 1000; index++) {
      pacer.recordCommand(0, 20 * INTERVAL_NANOS);
    }
    assertThat(planPauseInNextWindow()).isPositive();
  }

  @Test
  void pacedPeersPaceThisLoopButNotItsOtherPeers() {
    for (int index = 0; index < 200; index++) {
      pacer.recordPeerBatch();
    }
    assertThat(planPauseInNextWindow()).isPositive();
    assertThat(pacer.isPacedForClients()).isFalse();
    assertThat(planPauseInNextWindow()).isZero();
  }

  @Test
  void intervalOfZeroTurnsPacingOff() {
    pacer.setIntervalNanos(0);
    recordCommands(100_000, LONG_THINK_TIME_NANOS);
    assertThat(planPauseInNextWindow()).isZero();
    assertThat(pacer.isPacedForClients()).isFalse();
  }

  private void recordCommands(int commandCount, long thinkTimeNanos) {
    for (int index = 0; index < commandCount; index++) {
      pacer.recordCommand(thinkTimeNanos, 3 * INTERVAL_NANOS);
    }
  }

  private long planPauseInNextWindow() {
    now += LoopPacer.WINDOW_NANOS;
    now += pacer.planPause(now) + PASS_NANOS;
    return pacer.planPause(now);
  }
}
