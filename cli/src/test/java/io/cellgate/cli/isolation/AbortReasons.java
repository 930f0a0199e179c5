package io.cellgate.cli.isolation;

import io.cellgate.cli.isolation.Run.Event;
import io.cellgate.cli.isolation.Schedule.Level;
import io.cellgate.cli.isolation.Schedule.Step;
import java.util.Collections;
import java.util.List;

/** The reasons for error 1213 that docs/consistency.md names, as far as a client can see them. */
final class AbortReasons {
  private AbortReasons() {}

  static boolean isJustified(Schedule schedule, Run run, Event abort) {
    Level level = schedule.programs().get(abort.transaction()).level();
    if (abort.step().equals(Step.COMMIT)
        || (abort.step().isPlainRead() && level != Level.SERIALIZABLE)) {
      return false;
    }
    return abort.message().startsWith("Deadlock")
        ? overlapsAnotherStatement(run, abort)
        : level == Level.REPEATABLE_READ && hasOutdatedRead(run, abort);
  }

  private static boolean overlapsAnotherStatement(Run run, Event abort) {
    int abortIndex = run.events.indexOf(abort);
    return run.events.subList(abort.issuedAfter(), run.events.size()).stream()
        .anyMatch(other ->
            other.transaction() != abort.transaction() && other.issuedAfter() <= abortIndex);
  }

  /** Returns whether a commit since the snapshot wrote a key that was read without a lock. */
  private static boolean hasOutdatedRead(Run run, Event abort) {
    List<Event> reads =
        run.getEvents(abort.transaction()).stream()
            .filter(event -> event.step().isPlainRead())
            .toList();
    return !reads.isEmpty()
        && run.events.subList(reads.getFirst().issuedAfter(), run.events.size()).stream()
            .filter(commit ->
                commit.step().equals(Step.COMMIT)
                    && commit.issuedAfter() <= run.events.indexOf(abort))
            .flatMap(commit -> run.getEvents(commit.transaction()).stream())
            .filter(event -> event.step().isWrite())
            .anyMatch(write ->
                reads.stream()
                    .anyMatch(
                        read -> !Collections.disjoint(read.step().keys(), write.step().keys())));
  }
}
