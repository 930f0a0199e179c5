package io.cellgate.workload.verify.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.workload.verify.history.Event;
import io.cellgate.workload.verify.history.History;
import io.cellgate.workload.verify.history.IsolationLevel;
import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.history.Operation.Kind;
import io.cellgate.workload.verify.history.Operation.Outcome;
import io.cellgate.workload.verify.history.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Builds a history of two shards. Operations run one after another, and each step takes 1 ms. */
final class HistoryBuilder {
  private final List<Operation> operations = new ArrayList<>();
  private final List<Event.Fault> faults = new ArrayList<>();
  private final List<Event.ClusterFailure> clusterFailures = new ArrayList<>();
  private long nowMillis;

  /** One operation, which succeeds in site a unless told otherwise. */
  final class OperationBuilder {
    private final Kind kind;
    private final long startNanos = advanceClock(1);
    private final List<Step> steps = new ArrayList<>();
    private final List<Integer> tokenSources = new ArrayList<>();
    private IsolationLevel isolation = IsolationLevel.REPEATABLE_READ;
    private String site = "a";
    private String router = "";
    private long maxStalenessMillis = 5000;

    private OperationBuilder(Kind kind) {
      this.kind = kind;
    }

    OperationBuilder read(long key, int... elements) {
      return addStep(Step.Type.READ, createRow(key, elements));
    }

    OperationBuilder lock(long key, int... elements) {
      return addStep(Step.Type.LOCKING_READ, createRow(key, elements));
    }

    OperationBuilder withIsolation(IsolationLevel newIsolation) {
      isolation = newIsolation;
      return this;
    }

    OperationBuilder append(long key, int element) {
      return addStep(Step.Type.APPEND, createRow(key, element));
    }

    OperationBuilder addStep(Step.Type type, Step.Row... rows) {
      steps.add(new Step(type, advanceClock(1), List.of(rows)));
      return this;
    }

    OperationBuilder withTokenOf(int sourceIndex) {
      tokenSources.add(sourceIndex);
      return this;
    }

    OperationBuilder withRouter(String newRouter) {
      router = newRouter;
      return this;
    }

    OperationBuilder withSite(String newSite) {
      site = newSite;
      return this;
    }

    OperationBuilder withMaxStaleness(long millis) {
      maxStalenessMillis = millis;
      return this;
    }

    int commit() {
      addStep(Step.Type.COMMIT);
      return finish(Outcome.SUCCEEDED);
    }

    int finish(Outcome outcome, int... errorCodes) {
      operations.add(
          new Operation(
              kind,
              isolation,
              site,
              router,
              startNanos,
              advanceClock(1),
              MILLISECONDS.toNanos(maxStalenessMillis),
              tokenSources,
              steps,
              outcome,
              Arrays.stream(errorCodes)
                  .mapToObj(code -> new Operation.Failure(code, ""))
                  .toList()));
      return operations.size() - 1;
    }
  }

  static Step.Row createRow(long key, int... elements) {
    return new Step.Row(
        key,
        Arrays.stream(elements).mapToObj(Step.Row::formatElement).collect(Collectors.joining()));
  }

  OperationBuilder begin(Kind kind) {
    return new OperationBuilder(kind);
  }

  OperationBuilder beginWrite() {
    return begin(Kind.WRITE_TRANSACTION);
  }

  OperationBuilder beginRead() {
    return begin(Kind.REPLICA_TRANSACTION);
  }

  OperationBuilder beginFinalRead() {
    return begin(Kind.FINAL_PRIMARY_READ);
  }

  /** Returns the new time in nanoseconds. */
  long advanceClock(long millis) {
    nowMillis += millis;
    return MILLISECONDS.toNanos(nowMillis);
  }

  /** Adds a fault that ends now. */
  void addFault(long startNanos, List<String> excusedSites, Event.Isolation isolation) {
    faults.add(new Event.Fault("a fault", startNanos, advanceClock(1), excusedSites, isolation));
  }

  void addClusterFailure() {
    clusterFailures.add(new Event.ClusterFailure("a node exited", advanceClock(1)));
  }

  History build() {
    return new History(
        new History.Header(7, 1_000_000, "test", List.of(0, 1)),
        operations,
        List.of(),
        new ArrayList<>(),
        faults,
        clusterFailures);
  }

  /** These histories lack some kinds of operation, so all have a low availability. */
  void assertAnomalies(Anomaly... expected) {
    assertThat(check().violations().getCounts().keySet())
        .filteredOn(anomaly -> anomaly != Anomaly.LOW_AVAILABILITY)
        .containsExactlyInAnyOrder(expected);
  }

  HistoryChecker.Verdict check() {
    return HistoryChecker.checkHistory(
        build(), new Availability.Limits(80, Duration.ofSeconds(30)));
  }
}
