package io.cellgate.workload.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.history.SchemaRound;
import io.cellgate.workload.verify.history.SchemaRound.Observation;
import io.cellgate.workload.verify.history.SchemaRound.Subject;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaCheckerTest {
  private static final Operation.Failure REFUSAL = new Operation.Failure(9003, "no primary");

  @ParameterizedTest
  @CsvSource({"CATALOG, STALE_CATALOG", "INDEX, INDEX_MISMATCH", "ROWS, DDL_SIDE_EFFECT"})
  void findsWrongResultAlsoInAbandonedRound(Subject subject, Anomaly expected) {
    Observation wrong = new Observation(subject, "a query", List.of("[1]", "[2]"), "[]");
    Observation right = new Observation(subject, "a query", List.of("[1]", "[2]"), "[2]");

    assertThat(findAnomalies(createRound(null, right))).isEmpty();
    assertThat(findAnomalies(createRound(null, right), createRound(REFUSAL, wrong)))
        .containsExactly(expected);
  }

  @Test
  void findsScenarioThatNeverCompletes() {
    assertThat(findAnomalies(createRound(REFUSAL), createRound(null))).isEmpty();
    assertThat(findAnomalies(createRound(REFUSAL))).containsExactly(Anomaly.LOW_AVAILABILITY);
  }

  @Test
  void findsUndocumentedError() {
    assertThat(findAnomalies(createRound(new Operation.Failure(1105, "bug")), createRound(null)))
        .containsExactly(Anomaly.UNDOCUMENTED_ERROR);
  }

  private static SchemaRound createRound(Operation.Failure error, Observation... observations) {
    return new SchemaRound("TRUNCATE", "schema_0", 0, 1, List.of(observations), error);
  }

  private static Set<Anomaly> findAnomalies(SchemaRound... rounds) {
    Violations violations = new Violations(List.of());
    SchemaChecker.checkRounds(List.of(rounds), Set.of(REFUSAL.code()), violations);
    return violations.getCounts().keySet();
  }
}
