package io.cellgate.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.replication.clock.ClockAlarm;
import io.cellgate.replication.clock.ClockMonitor;
import io.cellgate.replication.consensus.Consensus;
import io.cellgate.replication.consensus.LocalReplica;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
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

  private final ClockMonitor monitor;
  private final LocalReplica replica;
  private final Consensus consensus;

  /** The alarm that this replica has not ended yet. Unless it is paused, it has been demoted. */
  private @Nullable ClockAlarm alarm;

  private boolean paused;
  private long pauseDeadline;
  private boolean wasVerified;

  RevertGuard(ClockMonitor monitor, LocalReplica replica, Consensus consensus) {
    this.monitor = monitor;
    this.replica = replica;
    this.consensus = consensus;
  }

  void onAlarm(ClockAlarm raised, long now) {
    // A revert can restore an acceptance of data loss whose recovery has already ended.
    replica.withdrawAcceptance();
    endAlarmIfCaughtUp();
    boolean needsPause = alarm == null || !raised.isImpliedByEarlierAlarm();
    if (alarm == null) {
      wasVerified = replica.isVerified();
    }
    alarm = alarm == null ? raised : raised.mergeWith(alarm);
    if (needsPause && !paused) {
      paused = true;
      pauseDeadline = now + MAX_PAUSE_NANOS;
    }
  }

  /** Opens the alarm {@code pending} of a starting replica, which was verified before it. */
  void resumeWithAlarm(ClockAlarm pending) {
    alarm = pending;
    wasVerified = true;
  }

  /** Acts on the latest evidence, and returns whether the replica may take part in consensus. */
  boolean checkEvidence(long now) {
    monitor.checkClocks(now);
    endAlarmIfCaughtUp();
    ClockAlarm current = alarm;
    if (current == null) {
      return true;
    }
    if (formsMajority(peerId -> monitor.isRefutedBy(current, peerId))) {
      if (wasVerified && !replica.isForked()) {
        replica.markVerified();
      }
      endAlarm();
    } else if (paused
        && (now >= pauseDeadline
            || !formsMajority(peerId -> monitor.canBeRefutedBy(current, peerId)))) {
      demoteReplica();
    }
    return !paused;
  }

  private void endAlarmIfCaughtUp() {
    if (alarm != null && !paused && replica.isVerified()) {
      endAlarm();
    }
  }

  private void endAlarm() {
    alarm = null;
    paused = false;
    monitor.recordAlarmEnd();
  }

  /** A majority includes a machine that was not reverted, by the assumption on old disks. */
  private boolean formsMajority(Predicate<String> includesPeer) {
    List<String> peerNodeIds = replica.listPeerNodeIds();
    return peerNodeIds.stream().filter(includesPeer).count()
        >= Math.max(1, (peerNodeIds.size() + 1) / 2);
  }

  private void demoteReplica() {
    if (replica.isVerified()) {
      LOGGER.warn("This replica is unverified: its machine may have been suspended or reverted");
    }
    paused = false;
    consensus.startIncarnation();
  }

  /** Returns whether no alarm is open, as of the last {@link ClockMonitor#checkClocks}. */
  boolean isTrusted() {
    return alarm == null;
  }

  boolean isPaused() {
    return paused;
  }
}
