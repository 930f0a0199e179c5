package io.cellgate.cli.isolation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.isolation.Schedule.Step;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;

/** One execution of a schedule's transactions. A blocked statement holds up only its own. */
final class Run {
  private static final int DEADLOCK_ERROR = 1213;

  /**
   * A finished statement.
   *
   * @param result its sorted rows, row count or error code
   * @param issuedAfter how many statements had finished when it was issued
   */
  record Event(int transaction, Step step, String result, String message, int issuedAfter) {
    boolean isAbort() {
      return result.equals("error " + DEADLOCK_ERROR);
    }

    @Override
    public String toString() {
      return "T%d %s -> %s %s".formatted(transaction, step, result, message);
    }
  }

  private final Database database;
  private final Schedule schedule;
  private final BlockingQueue<Event> completions = new LinkedBlockingQueue<>();
  private final Map<Integer, Step> running = new HashMap<>();

  /** In the order of completion. */
  final List<Event> events = new ArrayList<>();

  /** The transactions in the order in which their statements were issued. */
  final List<Integer> issueOrder = new ArrayList<>();

  Run(Database database, Schedule schedule) throws SQLException {
    this.database = database;
    this.schedule = schedule;
    database.prepare(schedule);
  }

  /**
   * Follows the schedule's order. The steps of a blocked transaction are issued when it resumes.
   */
  static Run runSchedule(Database database, Schedule schedule) throws Exception {
    Run run = new Run(database, schedule);
    List<Integer> remaining = new ArrayList<>(schedule.order());
    while (!remaining.isEmpty() || !run.running.isEmpty()) {
      Integer next = remaining.stream().filter(run::canIssue).findFirst().orElse(null);
      if (next == null) {
        run.awaitCompletion();
      } else {
        remaining.remove(/* element */ next);
        run.issueNext(next);
      }
      remaining.removeIf(run::hasEnded);
    }
    return run;
  }

  boolean canIssue(int transaction) {
    return !running.containsKey(transaction) && !hasEnded(transaction);
  }

  boolean isCommitted(int transaction) {
    return getEvents(transaction).stream()
        .anyMatch(event -> event.step().equals(Step.COMMIT) && !event.result().startsWith("error"));
  }

  List<Event> getEvents(int transaction) {
    return events.stream().filter(event -> event.transaction() == transaction).toList();
  }

  /** Issues the next step, and returns when every running statement has finished or is blocked. */
  void issueNext(int transaction) throws Exception {
    issueOrder.add(transaction);
    issue(
        transaction,
        schedule.programs().get(transaction).steps().get(getEvents(transaction).size()));
    awaitBlocked();
  }

  /** Waits for one statement, as when all are blocked until a deadlock is detected. */
  private void awaitCompletion() throws Exception {
    recordEvent(completions.take());
    awaitBlocked();
  }

  /** Rolls back every transaction that has not ended. */
  void rollBack() throws Exception {
    List<Integer> remaining =
        new ArrayList<>(IntStream.range(0, schedule.programs().size()).boxed().toList());
    while (!remaining.isEmpty() || !running.isEmpty()) {
      for (Integer transaction : List.copyOf(remaining)) {
        if (!running.containsKey(transaction)) {
          remaining.remove(/* element */ transaction);
          issue(transaction, Step.ROLLBACK);
        }
      }
      recordEvent(completions.take());
    }
  }

  private boolean hasEnded(int transaction) {
    List<Event> finished = getEvents(transaction);
    return finished.size() == schedule.programs().get(transaction).steps().size()
        || finished.stream().anyMatch(Event::isAbort);
  }

  private void issue(int transaction, Step step) {
    running.put(transaction, step);
    int issuedAfter = events.size();
    database.executor.execute(() -> completions.add(executeStep(transaction, step, issuedAfter)));
  }

  private void awaitBlocked() throws Exception {
    long lastEventNanoTime = System.nanoTime();
    while (!running.isEmpty()) {
      Event event = completions.poll(1500, MICROSECONDS);
      if (event != null) {
        recordEvent(event);
        lastEventNanoTime = System.nanoTime();
      } else if (database.areBlocked(
          running.keySet().stream(), Duration.ofNanos(System.nanoTime() - lastEventNanoTime))) {
        return;
      }
    }
  }

  private void recordEvent(Event event) {
    running.remove(event.transaction());
    events.add(event);
  }

  private Event executeStep(int transaction, Step step, int issuedAfter) {
    try (Statement statement = database.getConnection(transaction).createStatement()) {
      String result =
          statement.execute(step.sql())
              ? Queries.readRows(statement.getResultSet()).stream().sorted().toList().toString()
              : String.valueOf(statement.getUpdateCount());
      return new Event(transaction, step, result, "", issuedAfter);
    } catch (SQLException e) {
      return new Event(transaction, step, "error " + e.getErrorCode(), e.getMessage(), issuedAfter);
    }
  }
}
