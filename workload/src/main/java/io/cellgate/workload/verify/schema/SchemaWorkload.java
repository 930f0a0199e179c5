package io.cellgate.workload.verify.schema;

import io.cellgate.workload.client.RetryingConnection;
import io.cellgate.workload.client.Target;
import io.cellgate.workload.verify.Recording;
import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.history.SchemaRound;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Runs the {@link SchemaScenario}s in turn, each on a new table and through changing routers. */
public final class SchemaWorkload implements Recording.Activity {
  /** DDL raises its router's cut, so without pauses it would hide stale reads of the lists. */
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** How long after the run's duration the scenarios that never completed are still tried. */
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(2);

  private final Target target;
  private final SplittableRandom random;
  private final Set<SchemaScenario> pendingScenarios = EnumSet.allOf(SchemaScenario.class);
  private final List<String> abandonedTables = new ArrayList<>();

  /** The databases and accounts that abandoned rounds may have left. */
  private final List<String> scratchNames = new ArrayList<>();

  private int roundCount;

  public SchemaWorkload(Target target, SplittableRandom random) {
    this.target = target;
    this.random = random;
  }

  @Override
  public void run(Recording recording) throws SQLException, InterruptedException {
    SchemaScenario[] scenarios = SchemaScenario.values();
    for (int index = 0; isRunning(recording); index++) {
      SchemaScenario scenario = scenarios[index % scenarios.length];
      if (recording.getRemainingNanos() > 0 || pendingScenarios.contains(scenario)) {
        boolean isCompleted = runRound(recording, scenario);
        if (!isCompleted || recording.getRemainingNanos() > 0) {
          Thread.sleep(PAUSE);
        }
      }
    }
    try (RetryingConnection connection = target.openRetryingConnection()) {
      checkAbandonedTables(recording, connection);
      for (String name : scratchNames) {
        connection.execute("DROP DATABASE IF EXISTS " + name);
        connection.execute("DROP USER IF EXISTS " + name);
      }
    }
  }

  private boolean isRunning(Recording recording) {
    long remainingNanos = recording.getRemainingNanos();
    return remainingNanos > 0
        || (!pendingScenarios.isEmpty() && remainingNanos > -COMPLETION_TIMEOUT.toNanos());
  }

  private boolean runRound(Recording recording, SchemaScenario scenario)
      throws InterruptedException {
    long startNanos = recording.getElapsedNanos();
    String table = "schema_" + roundCount++;
    Operation.Failure failure = null;
    Round round = new Round(target, recording, table, random.split());
    try (round) {
      round.run(scenario);
      pendingScenarios.remove(scenario);
    } catch (SQLException e) {
      failure = new Operation.Failure(SchemaClient.getCode(e), String.valueOf(e.getMessage()));
      if (SchemaClient.isTransient(e)) {
        abandonedTables.add(table);
        if (scenario == SchemaScenario.DATABASE || scenario == SchemaScenario.ACCOUNT) {
          scratchNames.add(round.getScratchName());
        }
      } else {
        pendingScenarios.remove(scenario);
      }
    }
    recording
        .historyFile()
        .appendSchemaRound(
            new SchemaRound(
                scenario.name(),
                table,
                startNanos,
                recording.getElapsedNanos(),
                round.getObservations(),
                failure));
    return failure == null;
  }

  /** Whatever a fault did to a statement, each readable index must agree with its table. */
  private void checkAbandonedTables(Recording recording, RetryingConnection connection)
      throws SQLException, InterruptedException {
    for (String table : abandonedTables) {
      long startNanos = recording.getElapsedNanos();
      List<SchemaRound.Observation> observations =
          connection.run(opened -> {
            SchemaClient client = new SchemaClient(opened, recording.table().database());
            return client.queryRows("SHOW TABLES").contains(table)
                ? TableComparison.compareIndexes(client, table)
                : List.of();
          });
      recording
          .historyFile()
          .appendSchemaRound(
              new SchemaRound(
                  "AFTER_FAULT",
                  table,
                  startNanos,
                  recording.getElapsedNanos(),
                  observations,
                  null));
    }
  }
}
