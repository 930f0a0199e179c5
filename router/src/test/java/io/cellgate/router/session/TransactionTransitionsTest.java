package io.cellgate.router.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.router.session.TransactionEvent.Begin;
import io.cellgate.router.session.TransactionEvent.Failure;
import io.cellgate.router.session.TransactionEvent.SessionLoss;
import io.cellgate.router.session.TransactionEvent.Step;
import io.cellgate.router.session.TransactionPhase.Active;
import io.cellgate.router.session.TransactionPhase.Committed;
import io.cellgate.router.session.TransactionPhase.Idle;
import io.cellgate.router.session.TransactionPhase.Mode;
import io.cellgate.router.session.TransactionPhase.Stage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Enumerates every sequence of events, also those that no session produces. */
class TransactionTransitionsTest {
  private static final int MAX_LENGTH = 6;
  private static final DatabaseException REFUSAL =
      ClusterError.NO_PRIMARY.toException("no primary");
  private static final DatabaseException INTERRUPTION =
      ClusterError.INTERRUPTED.toException("interrupted");
  private static final List<TransactionEvent> EVENTS = listEvents();

  /**
   * @param isRolledBack whether the client's transaction was rolled back, and it has not ended it
   */
  private record State(TransactionPhase phase, boolean isRolledBack) {}

  private final Deque<String> history = new ArrayDeque<>();

  /** A sequence's continuations depend only on its state, so each is checked once for a length. */
  private final Map<String, Long> sequenceCounts = new HashMap<>();

  @Test
  void nothingCommitsBetweenRollbackAndEndOfTransaction() {
    long choiceCount = 2L * EVENTS.size();
    assertThat(checkSequences(new State(Idle.INSTANCE, false), MAX_LENGTH))
        .isEqualTo(Math.powExact(choiceCount, MAX_LENGTH));
  }

  /** Returns the number of sequences of {@code length} events that follow {@code state}. */
  private long checkSequences(State state, int length) {
    String key = length + " " + state;
    if (length == 0 || sequenceCounts.containsKey(key)) {
      return sequenceCounts.getOrDefault(key, 1L);
    }
    long sequenceCount = 0;
    for (TransactionEvent event : EVENTS) {
      for (boolean isAutocommit : List.of(false, true)) {
        history.addLast(event + " with autocommit " + isAutocommit);
        sequenceCount += checkSequences(checkEvent(state, event, isAutocommit), length - 1);
        history.removeLast();
      }
    }
    sequenceCounts.put(key, sequenceCount);
    return sequenceCount;
  }

  private State checkEvent(State state, TransactionEvent event, boolean isAutocommit) {
    TransactionPhase phase = state.phase();
    TransactionPhase next = TransactionTransitions.applyEvent(phase, event, isAutocommit);
    boolean isRefused = TransactionTransitions.isRefused(phase, event, isAutocommit);
    boolean requestsCommit = event == Step.REQUEST_COMMIT || event == Step.REQUEST_COMMIT_FOR_BEGIN;
    boolean commitsWrites =
        phase instanceof Active active ? requestsCommit && active.hasWrites() : event == Step.WRITE;
    if (state.isRolledBack() && commitsWrites) {
      assertThat(isRefused).as("the last event of %s is refused", history).isTrue();
    }
    if (event instanceof Failure failure
        && TransactionErrors.convertError(phase, failure).isRollback()) {
      assertThat(next).as("after class 40 in %s", history).isNotInstanceOf(Active.class);
      assertThat(phase instanceof Committed || phase.hasStage(Stage.AFTER_COMMIT))
          .as("class 40 follows a commit in %s", history)
          .isFalse();
    }
    boolean isEndedByClient =
        event == Step.ROLLBACK
            || event == Step.RESET
            || (phase instanceof Active
                && (event == Step.FINISH_COMMIT || event == Step.ABANDON_COMMIT))
            || (requestsCommit && !isRefused)
            || (event instanceof Failure failure && isRefusedCommit(failure, isAutocommit));
    boolean rollsBack = phase instanceof Active && !(next instanceof Active);
    // Under autocommit off, a read after the rollback of a read-only transaction starts the next.
    boolean restartsReadOnly =
        phase.hasStage(Stage.READ_ONLY)
            && event instanceof Begin(Mode mode)
            && mode != Mode.READ_WRITE;
    return new State(
        next, (state.isRolledBack() || rollsBack) && !isEndedByClient && !restartsReadOnly);
  }

  private static boolean isRefusedCommit(Failure failure, boolean isAutocommit) {
    return failure.error().isRollback()
        && (failure.statement() == StatementClass.COMMIT
            || (failure.statement() == StatementClass.COMMIT_AND_CHAIN && !isAutocommit));
  }

  private static List<TransactionEvent> listEvents() {
    List<TransactionEvent> events = new ArrayList<>(List.of(Step.values()));
    Arrays.stream(Mode.values()).map(Begin::new).forEach(events::add);
    events.add(new SessionLoss(INTERRUPTION));
    for (StatementClass statement : StatementClass.values()) {
      for (DatabaseException error :
          List.of(
              REFUSAL,
              INTERRUPTION,
              ClusterError.CONFLICT.toException("conflict"),
              ClusterError.OUTCOME_UNKNOWN.toException("unknown outcome"))) {
        events.add(new Failure(error, statement, false));
        events.add(new Failure(error, statement, true));
      }
    }
    return events;
  }
}
