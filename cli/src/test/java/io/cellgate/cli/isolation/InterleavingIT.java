package io.cellgate.cli.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.isolation.Run.Event;
import io.cellgate.cli.local.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Interleaves transactions on cellgate, and requires that InnoDB can give each outcome and that
 * each abort has a documented reason. {@code -Dinterleaving.firstSeed} and {@code
 * -Dinterleaving.seedCount} select other schedules.
 */
class InterleavingIT {
  private static final int THREAD_COUNT = 6;
  private static final int MAX_REPORTED_VIOLATIONS = 10;

  private final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private final AtomicInteger commitCount = new AtomicInteger();
  private final AtomicInteger abortCount = new AtomicInteger();

  @Test
  void everyOutcomeIsOneThatInnoDbGives() throws Exception {
    MySqlServer server = MySqlServer.getShared();
    long firstSeed = Long.getLong("interleaving.firstSeed", 0);
    Stream<Schedule> generated =
        LongStream.range(firstSeed, firstSeed + Long.getLong("interleaving.seedCount", 300))
            .mapToObj(ScheduleGenerator::generate);
    Queue<Schedule> schedules =
        Stream.concat(Anomalies.getSchedules().stream(), generated)
            .sorted(Comparator.comparing(Schedule::isIndexed))
            .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
    try (TestCluster cluster =
            TestCluster.start(
                LocalCluster.Options.DEFAULT
                    .withShardCount(3)
                    .withLinkRoundTrip(Duration.ofMillis(2)));
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      Callable<Void> worker = () -> checkSchedules(cluster, server, schedules);
      for (Future<Void> result : executor.invokeAll(Collections.nCopies(THREAD_COUNT, worker))) {
        result.get();
      }
    }
    System.out.printf(
        "%s commits, %s aborts, %d violations%n", commitCount, abortCount, violations.size());
    assertThat(violations.stream().limit(MAX_REPORTED_VIOLATIONS)).isEmpty();
    assertThat(abortCount.get()).as("aborts").isPositive().isLessThan(commitCount.get() / 4);
  }

  private Void checkSchedules(TestCluster cluster, MySqlServer server, Queue<Schedule> schedules)
      throws Exception {
    String name = cluster.createDatabase();
    try (Database cellgate = Database.createOn(cluster, name);
        Database mySql = Database.createOn(server, name)) {
      for (Schedule schedule = schedules.poll(); schedule != null; schedule = schedules.poll()) {
        checkSchedule(cellgate, mySql, schedule);
      }
    }
    return null;
  }

  private void checkSchedule(Database cellgate, Database mySql, Schedule schedule)
      throws Exception {
    Run run = Run.runSchedule(cellgate, schedule);
    List<String> table = cellgate.readTable();
    List<String> problems = new ArrayList<>();
    if (!new OutcomeSearch(mySql, schedule, run, table).findOrder()) {
      problems.add("InnoDB gives this outcome in no order");
    }
    for (Event event : run.events) {
      commitCount.addAndGet(event.step().equals(Schedule.Step.COMMIT) ? 1 : 0);
      abortCount.addAndGet(event.isAbort() ? 1 : 0);
      if (event.isAbort()
          && !AbortReasons.isJustified(schedule, run, event)
          && Run.runSchedule(mySql, schedule).isCommitted(event.transaction())) {
        problems.add("InnoDB commits T" + event.transaction());
      }
    }
    if (!problems.isEmpty()) {
      violations.add(
          "%n%s: %s%n%s, index on v: %s, %s, issued in the order %s%n%s%ntable: %s%n"
              .formatted(
                  schedule.name(),
                  problems,
                  schedule.programs().stream().map(Schedule.Program::level).toList(),
                  schedule.isIndexed(),
                  schedule.setUp(),
                  run.issueOrder,
                  run.events.stream().map(Event::toString).collect(Collectors.joining("\n")),
                  table));
    }
  }
}
