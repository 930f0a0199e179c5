package io.cellgate.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.replication.clock.ClockMonitor;
import io.cellgate.replication.consensus.Consensus;
import io.cellgate.replication.consensus.LocalReplica;
import io.cellgate.replication.log.RollbackRecord;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's response to an alarm of the {@link ClockMonitor}. The replica pauses, which is
 * always safe, while its peers can refute the alarm. Failing that it continues as if it had
 * restarted on an old disk, and a later refutation makes it verified again.
 */
final class RevertGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevertGuard.class);

  /** Shorter than an election timeout, so that a false alarm keeps the primary. */
  private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(500);

  private enum State {
    TRUSTED,
    PAUSED,
    DEMOTED
  }

  private final ClockMonitor monitor;
  private final List<String> peerIds;
  private final LocalReplica replica;
  private final Consensus consensus;
  private final RollbackRecord rollbackRecord;
  private final Runnable probePeers;
  private State state = State.TRUSTED;
  private long alarmCount;
  private long pauseDeadline;
  private boolean wasVerified;

  RevertGuard(
      ClockMonitor monitor,
      List<String> peerIds,
      LocalReplica replica,
      Consensus consensus,
      RollbackRecord rollbackRecord,
      Runnable probePeers) {
    this.monitor = monitor;
    this.peerIds = peerIds;
    this.replica = replica;
    this.consensus = consensus;
    this.rollbackRecord = rollbackRecord;
    this.probePeers = probePeers;
  }

  /** Acts on the latest evidence, and returns whether the replica may take part in consensus. */
  boolean checkEvidence(long now) {
    if (state == State.DEMOTED && replica.isVerified()) {
      endAlarm();
    }
    long newAlarmCount = monitor.checkClocks();
    if (newAlarmCount != alarmCount) {
      alarmCount = newAlarmCount;
      startPause(now);
    }
    if (state != State.TRUSTED && formsMajority(monitor::isAlarmRefutedBy)) {
      if (wasVerified) {
        replica.markVerified();
      }
      endAlarm();
    } else if (state == State.PAUSED
        && (now >= pauseDeadline || !formsMajority(monitor::canRefuteAlarm))) {
      demoteReplica();
    }
    return state != State.PAUSED;
  }

  private void startPause(long now) {
    if (state == State.TRUSTED) {
      wasVerified = replica.isVerified();
    }
    if (state != State.PAUSED) {
      state = State.PAUSED;
      pauseDeadline = now + MAX_PAUSE_NANOS;
    }
    // A process that dies during the alarm must not hand its trust to the next.
    rollbackRecord.delete();
    probePeers.run();
  }

  /** A majority includes a machine that was not reverted, by the assumption on old disks. */
  private boolean formsMajority(Predicate<String> includesPeer) {
    return peerIds.stream().filter(includesPeer).count() >= (peerIds.size() + 1) / 2;
  }

  private void demoteReplica() {
    if (replica.isVerified()) {
      LOGGER.warn("This replica is unverified: its machine may have been suspended or reverted");
    }
    state = State.DEMOTED;
    consensus.startIncarnation();
  }

  private void endAlarm() {
    state = State.TRUSTED;
    monitor.clearAlarm();
  }

  /**
   * Returns whether no alarm is open or unseen. Unlike {@link #checkEvidence}, it takes no action.
   */
  boolean isTrusted() {
    return state == State.TRUSTED && monitor.checkClocks() == alarmCount;
  }

  boolean isPaused() {
    return state == State.PAUSED;
  }
}
