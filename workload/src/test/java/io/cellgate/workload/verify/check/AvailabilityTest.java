package io.cellgate.workload.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.workload.verify.history.Operation.Kind;
import io.cellgate.workload.verify.history.Operation.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster that refuses requests cannot pass. */
class AvailabilityTest {
  private final HistoryBuilder history = new HistoryBuilder();

  @BeforeEach
  void serveEveryKind() {
    for (Kind kind : Kind.values()) {
      for (String site : List.of("a", "b", "c", "a")) {
        history.begin(kind).withSite(site).commit();
      }
    }
  }

  @Test
  void failsOnceOneKindIsBelowTheLimit() {
    history.beginRead().finish(Outcome.FAILED, 9001);
    assertThat(history.check().hasPassed()).isTrue();
    history.beginRead().finish(Outcome.FAILED, 9001);
    assertThat(history.check().violations().getCounts()).containsOnlyKeys(Anomaly.LOW_AVAILABILITY);
  }

  @Test
  void failsIfRefusalsAreReportedAsConflicts() {
    IntStream.range(0, 3).forEach(_ -> history.beginWrite().finish(Outcome.FAILED, 1213));
    assertThat(history.check().hasPassed()).isTrue();
    history.beginWrite().finish(Outcome.FAILED, 1213);
    assertThat(history.check().violations().getCounts()).containsOnlyKeys(Anomaly.LOW_AVAILABILITY);
  }

  @Test
  void failsAnEmptyHistory() {
    assertThat(new HistoryBuilder().check().hasPassed()).isFalse();
  }

  @Test
  void excusesOnlyTheLostSiteDuringItsFault() {
    long startNanos = history.advanceClock(1);
    history.beginRead().withSite("a").finish(Outcome.FAILED, 9001);
    history.beginRead().withSite("b").finish(Outcome.FAILED, 9001);
    history.addFault(startNanos, List.of("a"), null);
    history.beginRead().withSite("a").finish(Outcome.FAILED, 9001);
    assertThat(history.check().availability().getCountsByKind().get(Kind.REPLICA_TRANSACTION))
        .isEqualTo(new Availability.Counts(4, 0, 2, 0, 1));
  }

  @Test
  void findsOneShardsOutageDuringASiteLoss() {
    history.addFault(refuseShardOneFor31Seconds(), List.of("c"), null);
    HistoryChecker.Verdict verdict = history.check();
    assertThat(verdict.violations().getCounts()).containsKey(Anomaly.LONG_OUTAGE);
    assertThat(verdict.availability().getLongestOutage().shard()).isEqualTo(1);
  }

  @Test
  void excusesAnOutageWhileTheWholeClusterIsDown() {
    history.addFault(refuseShardOneFor31Seconds(), List.of("a", "b", "c"), null);
    assertThat(history.check().violations().getCounts()).doesNotContainKey(Anomaly.LONG_OUTAGE);
  }

  private long refuseShardOneFor31Seconds() {
    long startNanos = history.advanceClock(1);
    for (int second = 0; second <= 31; second++) {
      history.beginWrite().append(0, second).commit();
      history.beginWrite().append(1, second).finish(Outcome.FAILED, 9003);
      history.advanceClock(1000);
    }
    return startNanos;
  }
}
