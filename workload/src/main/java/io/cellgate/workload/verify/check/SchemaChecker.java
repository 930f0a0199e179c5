package io.cellgate.workload.verify.check;

import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.history.SchemaRound;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks the rounds of schema changes in a history. */
final class SchemaChecker {
  private SchemaChecker() {}

  static void checkRounds(
      List<SchemaRound> rounds, Set<Integer> documentedErrorCodes, Violations violations) {
    for (SchemaRound round : rounds) {
      String context =
          "%s on table %s at %s s"
              .formatted(round.scenario(), round.table(), round.startNanos() / 1_000_000_000);
      for (SchemaRound.Observation observation : round.observations()) {
        if (!observation.acceptable().contains(observation.actual())) {
          violations.addViolation(
              getAnomaly(observation.subject()),
              "%s: %s gave %s, expected %s"
                  .formatted(
                      context,
                      observation.description(),
                      observation.actual(),
                      String.join(" or ", observation.acceptable())));
        }
      }
      Operation.Failure error = round.error();
      if (error != null && !documentedErrorCodes.contains(error.code())) {
        violations.addViolation(Anomaly.UNDOCUMENTED_ERROR, context + ": " + error);
      }
    }
    countCompletedRounds(rounds)
        .forEach((scenario, count) -> {
          if (count == 0) {
            violations.addViolation(
                Anomaly.LOW_AVAILABILITY, "no round of " + scenario + " was completed");
          }
        });
  }

  static Map<String, Integer> countCompletedRounds(List<SchemaRound> rounds) {
    Map<String, Integer> counts = new TreeMap<>();
    rounds.forEach(
        round -> counts.merge(round.scenario(), round.error() == null ? 1 : 0, Integer::sum));
    return counts;
  }

  private static Anomaly getAnomaly(SchemaRound.Subject subject) {
    return switch (subject) {
      case CATALOG -> Anomaly.STALE_CATALOG;
      case INDEX -> Anomaly.INDEX_MISMATCH;
      case ROWS -> Anomaly.DDL_SIDE_EFFECT;
    };
  }
}
