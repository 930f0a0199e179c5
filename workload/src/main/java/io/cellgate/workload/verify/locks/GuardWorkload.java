package io.cellgate.workload.verify.locks;

import io.cellgate.workload.client.RetryingConnection;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.client.Tasks;
import io.cellgate.workload.verify.Recording;
import io.cellgate.workload.verify.history.GuardedWrite;
import io.cellgate.workload.verify.history.GuardedWrite.Guard;
import io.cellgate.workload.verify.history.Operation.Outcome;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Runs application patterns that are correct on InnoDB only because of its locks. Each guard has
 * closed-loop clients that contend for one payment, so a failover nearly always meets a held lock.
 */
public final class GuardWorkload {
  private static final int CLIENTS_PER_GUARD = 3;
  private static final int MAX_PAUSE_MILLIS = 600;

  /**
   * These guards run less often, so that payments get several entries and the queue stays short.
   */
  private static final int MAX_LONG_PAUSE_MILLIS = 3000;

  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

  private final Target target;
  private final Recording recording;
  private final GuardTables tables;
  private final SplittableRandom seeds;
  private final Subjects subjects = new Subjects();

  public GuardWorkload(Target target, Recording recording, SplittableRandom seeds) {
    this.target = target;
    this.recording = recording;
    this.tables = new GuardTables(recording.table().database());
    this.seeds = seeds;
  }

  /** Creates the tables in {@code database}, which must exist. Call it before the faults start. */
  public static void createTables(RetryingConnection connection, String database)
      throws SQLException, InterruptedException {
    connection.run(opened -> {
      new GuardTables(database).createTables(opened);
      return true;
    });
  }

  /** Returns clients that run until the end of the recording. */
  public List<Tasks.Task> createClients() {
    List<Tasks.Task> tasks = new ArrayList<>();
    for (Guard guard : Guard.values()) {
      for (int i = 0; i < CLIENTS_PER_GUARD; i++) {
        int routerIndex = tasks.size() % target.routers().size();
        RandomGenerator random = seeds.split();
        tasks.add(() -> runClient(guard, routerIndex, random));
      }
    }
    return tasks;
  }

  /** Runs the remaining jobs and records all entries. Call it when no commit is in flight. */
  public void recordFinalEntries() throws SQLException, InterruptedException {
    long deadlineNanos = recording.getElapsedNanos() + DRAIN_TIMEOUT.toNanos();
    RandomGenerator random = seeds.split();
    try (GuardClient client = new GuardClient(target, recording, subjects, 0, random)) {
      Outcome outcome = Outcome.SUCCEEDED;
      while (outcome != Outcome.ROLLED_BACK && recording.getElapsedNanos() < deadlineNanos) {
        Thread.sleep(outcome == Outcome.SUCCEEDED ? 0 : MAX_PAUSE_MILLIS);
        // Unlike SKIP LOCKED, it fails if an abandoned transaction still holds a job.
        outcome = client.runTransaction(Guard.NOWAIT);
      }
    }
    try (RetryingConnection connection = target.openRetryingConnection()) {
      recording
          .historyFile()
          .appendGuardEvent(new GuardedWrite.FinalEntries(connection.run(tables::queryEntryIds)));
    }
  }

  private void runClient(Guard guard, int routerIndex, RandomGenerator random)
      throws InterruptedException {
    int maxPauseMillis =
        guard == Guard.CLOSE_PARENT || guard == Guard.ENQUEUE
            ? MAX_LONG_PAUSE_MILLIS
            : MAX_PAUSE_MILLIS;
    try (GuardClient client = new GuardClient(target, recording, subjects, routerIndex, random)) {
      while (recording.getRemainingNanos() > 0) {
        client.runTransaction(guard);
        Thread.sleep(random.nextInt(maxPauseMillis));
      }
    }
  }
}
