package io.cellgate.replication.clock;

import static io.cellgate.replication.consensus.Verification.Evidence.ALARM_REFUTED;
import static io.cellgate.replication.consensus.Verification.Evidence.DISK_IS_CURRENT;
import static io.cellgate.replication.consensus.Verification.Evidence.FORK_FOUND;
import static io.cellgate.replication.consensus.Verification.Evidence.GAP_ABANDONED;
import static io.cellgate.replication.consensus.Verification.Evidence.INCARNATION_STARTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.consensus.RecoveryState;
import io.cellgate.replication.consensus.Verification;
import io.cellgate.replication.consensus.Verification.AlarmRaised;
import io.cellgate.replication.consensus.Verification.Event;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class VerificationTest {
  private static final Event CLOCK_STEP = createAlarm(ClockAlarm.Evidence.LOCAL_CLOCK, 0);
  private static final Event PEER_GAIN = createAlarm(ClockAlarm.Evidence.PEER_CLOCK, 1);

  private static Event createAlarm(ClockAlarm.Evidence evidence, long time) {
    return new AlarmRaised(new ClockAlarm(evidence, time, Map.of()), time);
  }

  private static Verification applyEvents(RecoveryState initial, Event... events) {
    Verification state = new Verification.Trusted(initial);
    for (Event event : events) {
      state = state.applyEvent(event);
    }
    return state;
  }

  @Test
  void pausedReplicaServesReadsButNeitherVotesNorCounts() {
    Verification paused = applyEvents(RecoveryState.VERIFIED, CLOCK_STEP, DISK_IS_CURRENT);

    assertThat(paused.canServeReads()).isTrue();
    assertThat(paused.canVote()).isFalse();
    assertThat(paused.countsForCommit()).isFalse();
  }

  @Test
  void demotedReplicaVotesButNeitherCountsNorServesReads() {
    Verification demoted = applyEvents(RecoveryState.VERIFIED, CLOCK_STEP, INCARNATION_STARTED);

    assertThat(demoted.canVote()).isTrue();
    assertThat(demoted.countsForCommit()).isFalse();
    assertThat(demoted.canServeReads()).isFalse();
    assertThat(demoted.applyEvent(DISK_IS_CURRENT))
        .isEqualTo(new Verification.Trusted(RecoveryState.VERIFIED));
  }

  @ParameterizedTest
  @EnumSource(names = {"EMPTY", "FORKED", "UNVERIFIED", "VERIFIED"})
  void refutationRestoresTheStateBeforeTheFirstAlarm(RecoveryState initial) {
    assertThat(applyEvents(initial, CLOCK_STEP, INCARNATION_STARTED, CLOCK_STEP, ALARM_REFUTED))
        .isEqualTo(new Verification.Trusted(initial));
  }

  @Test
  void refutationVerifiesNoLogThatHasForkedOrLostEntries() {
    Verification demoted = applyEvents(RecoveryState.VERIFIED, CLOCK_STEP, INCARNATION_STARTED);

    assertThat(demoted.applyEvent(FORK_FOUND).applyEvent(ALARM_REFUTED).diskState())
        .isEqualTo(RecoveryState.FORKED);
    assertThat(demoted.applyEvent(GAP_ABANDONED).applyEvent(ALARM_REFUTED).diskState())
        .isEqualTo(RecoveryState.EMPTY);
  }

  @Test
  void furtherAlarmDoesNotExtendAPause() {
    Event laterStep = createAlarm(ClockAlarm.Evidence.LOCAL_CLOCK, 1000);

    assertThat(applyEvents(RecoveryState.VERIFIED, CLOCK_STEP, laterStep))
        .isInstanceOfSatisfying(
            Verification.Paused.class,
            paused -> assertThat(paused.deadline()).isEqualTo(Verification.MAX_PAUSE_NANOS));
  }

  @Test
  void demotedReplicaPausesAgainOnlyForNewEvidence() {
    Verification demoted = applyEvents(RecoveryState.VERIFIED, CLOCK_STEP, INCARNATION_STARTED);

    assertThat(demoted.applyEvent(PEER_GAIN).canVote()).isTrue();
    assertThat(demoted.applyEvent(CLOCK_STEP).canVote()).isFalse();
  }
}
