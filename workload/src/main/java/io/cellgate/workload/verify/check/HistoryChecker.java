package io.cellgate.workload.verify.check;

import io.cellgate.workload.verify.history.Event;
import io.cellgate.workload.verify.history.History;
import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.history.Step;
import java.util.List;
import java.util.Set;

/** Checks a history against every promise. It needs no cluster. */
public final class HistoryChecker {
  private static final Set<Integer> DOCUMENTED_ERROR_CODES =
      Set.of(Operation.Failure.NO_RESPONSE, 1205, 1213, 1412, 9001, 9002, 9003, 9004, 9006);

  /** {@code maxStalenessNanos} is the age of the oldest write that any replica read missed. */
  public record Verdict(Violations violations, Availability availability, long maxStalenessNanos) {
    public boolean hasPassed() {
      return violations.getCounts().isEmpty();
    }
  }

  private final History history;
  private final List<Operation> operations;
  private final Violations violations;
  private final VersionOrders orders;
  private final Failovers failovers;

  private HistoryChecker(History history) {
    this.history = history;
    this.operations = history.operations();
    this.violations = new Violations(operations);
    this.orders = new VersionOrders(operations, violations);
    this.failovers = new Failovers(history);
  }

  public static Verdict checkHistory(History history, Availability.Limits limits) {
    return new HistoryChecker(history).runChecks(limits);
  }

  private Verdict runChecks(Availability.Limits limits) {
    ReadChecker readChecker = new ReadChecker(history, orders, violations);
    Dependencies dependencies = new Dependencies(operations, orders, violations);
    for (int index = 0; index < operations.size(); index++) {
      checkErrors(index);
      checkReaderConflict(index);
      checkFinalEffect(index);
      checkIsolation(index);
      dependencies.addReads(index, readChecker.checkReads(index));
    }
    dependencies.reportCycles();
    for (Event.ClusterFailure failure : history.clusterFailures()) {
      violations.addViolation(
          Anomaly.CLUSTER_FAILURE,
          "at %s s, %s".formatted(failure.timeNanos() / 1_000_000_000, failure.description()));
    }
    SchemaChecker.checkRounds(history.schemaRounds(), DOCUMENTED_ERROR_CODES, violations);
    GuardChecker.checkGuards(history.guardEvents(), DOCUMENTED_ERROR_CODES, violations);
    Availability availability = new Availability(history);
    availability.checkLimits(limits, violations);
    return new Verdict(violations, availability, readChecker.getMaxStalenessNanos());
  }

  private void checkErrors(int index) {
    Operation operation = operations.get(index);
    for (Operation.Failure error : operation.errors()) {
      // A long snapshot holds its cut and that cut's schema, so no other client can fail it.
      if (!DOCUMENTED_ERROR_CODES.contains(error.code())
          || (operation.kind() == Operation.Kind.LONG_SNAPSHOT && error.isConflict())) {
        violations.addViolation(Anomaly.UNDOCUMENTED_ERROR, "error " + error.code(), index);
      }
    }
  }

  private void checkReaderConflict(int index) {
    Operation operation = operations.get(index);
    boolean hasConflict =
        operation.errors().stream().anyMatch(error -> error.code() == Operation.Failure.CONFLICT);
    if (hasConflict && operation.isLockFree() && !failovers.overlapsFault(operation)) {
      violations.addViolation(Anomaly.READER_CONFLICT, "it only read", index);
    }
  }

  private void checkFinalEffect(int index) {
    Operation operation = operations.get(index);
    List<Step.Row> appends = operation.listRows(Step.Type.APPEND);
    List<Step.Row> absentAppends =
        appends.stream()
            .filter(row -> orders.getOrder(row.key()).findElement(row.elements()) < 0)
            .toList();
    if (absentAppends.isEmpty()) {
      return;
    }
    String description = "the final lists lack " + absentAppends;
    if (operation.outcome() == Operation.Outcome.SUCCEEDED) {
      violations.addViolation(Anomaly.LOST_WRITE, description, index);
    }
    if (absentAppends.size() < appends.size()) {
      violations.addViolation(Anomaly.PARTIAL_COMMIT, description, index);
    }
  }

  private void checkIsolation(int index) {
    Operation operation = operations.get(index);
    if (!operation.isAcknowledgedWrite()) {
      return;
    }
    for (Event.Fault fault : history.faults()) {
      Event.Isolation isolation = fault.isolation();
      if (isolation != null
          && isolation.site().equals(operation.site())
          && operation.steps().getLast().startNanos() > isolation.startNanos()
          && operation.endNanos() < isolation.endNanos()) {
        violations.addViolation(Anomaly.ISOLATED_WRITE, "during " + fault.description(), index);
      }
    }
  }
}
