package io.cellgate.replication;

import io.cellgate.replication.clock.ClockAlarm;
import io.cellgate.replication.clock.ClockMonitor;
import io.cellgate.replication.consensus.Consensus;
import io.cellgate.replication.consensus.LocalReplica;
import io.cellgate.replication.consensus.Verification;
import io.cellgate.replication.consensus.Verification.Evidence;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the evidence of the {@link ClockMonitor} into events of one replica's {@link Verification}.
 * The replica pauses while its peers can refute an alarm. Failing that it is demoted, and a later
 * refutation makes it verified again.
 */
final class RevertGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevertGuard.class);

  private final ClockMonitor monitor;
  private final LocalReplica replica;
  private final Consensus consensus;

  /** Whether the monitor has yet to learn that the last alarm has ended. */
  private boolean isAlarmEndPending;

  RevertGuard(ClockMonitor monitor, LocalReplica replica, Consensus consensus) {
    this.monitor = monitor;
    this.replica = replica;
    this.consensus = consensus;
  }

  void onAlarm(ClockAlarm raised, long now) {
    reportAlarmEnd();
    replica.applyEvent(new Verification.AlarmRaised(raised, now));
    isAlarmEndPending = true;
  }

  /** Opens the alarm {@code pending}, which was raised while the replica was not running. */
  void resumeWithAlarm(ClockAlarm pending, long now) {
    onAlarm(pending, now);
    replica.applyEvent(Evidence.INCARNATION_STARTED);
  }

  /** Acts on the latest evidence, and returns {@link Verification#canVote}. */
  boolean checkEvidence(long now) {
    if (!monitor.tryCheckClocks(now)) {
      return false;
    }
    if (replica.getVerification() instanceof Verification.Alarmed state) {
      if (formsMajority(peerId -> monitor.isRefutedBy(state.alarm(), peerId))) {
        replica.applyEvent(Evidence.ALARM_REFUTED);
      } else if (state instanceof Verification.Paused paused
          && (now >= paused.deadline()
              || !formsMajority(peerId -> monitor.canBeRefutedBy(state.alarm(), peerId)))) {
        demoteReplica();
      }
    }
    reportAlarmEnd();
    return replica.getVerification().canVote();
  }

  private void reportAlarmEnd() {
    if (isAlarmEndPending && isTrusted()) {
      isAlarmEndPending = false;
      monitor.recordAlarmEnd();
    }
  }

  /** A majority includes a machine that was not reverted, by the assumption on old disks. */
  private boolean formsMajority(Predicate<String> includesPeer) {
    List<String> peerNodeIds = replica.listPeerNodeIds();
    return peerNodeIds.stream().filter(includesPeer).count()
        >= Math.max(1, (peerNodeIds.size() + 1) / 2);
  }

  private void demoteReplica() {
    if (replica.getVerification().canServeReads()) {
      LOGGER.warn("This replica is unverified: its machine may have been suspended or reverted");
    }
    consensus.startIncarnation();
  }

  /** Returns whether no alarm is open, as of the last {@link ClockMonitor#checkClocks}. */
  boolean isTrusted() {
    return replica.getVerification() instanceof Verification.Trusted;
  }
}
