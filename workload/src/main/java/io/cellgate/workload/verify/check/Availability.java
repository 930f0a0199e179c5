package io.cellgate.workload.verify.check;

import io.cellgate.workload.verify.history.Event;
import io.cellgate.workload.verify.history.History;
import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.history.Step;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * How many requests were served, and for how long each shard served none. A request is excused if
 * it overlaps a fault that took its router away, or that is more than the loss of one site.
 */
public final class Availability {
  /** {@code minPercent} applies to each kind of operation. */
  public record Limits(double minPercent, Duration maxOutage) {}

  /** The requests of one kind. A rollback that the client chose counts as served. */
  public record Counts(long served, long conflicts, long failed, long unknown, long excused) {
    private static final Counts ZERO = new Counts(0, 0, 0, 0, 0);

    /** Returns the served share of the requests that were neither conflicts nor excused. */
    public double computePercent() {
      return served == 0 ? 0 : 100.0 * served / (served + failed + unknown);
    }

    private Counts addCounts(Counts other) {
      return new Counts(
          served + other.served,
          conflicts + other.conflicts,
          failed + other.failed,
          unknown + other.unknown,
          excused + other.excused);
    }
  }

  /** An interval in which a shard acknowledged no write, though writes were sent. */
  public record Outage(int shard, long startNanos, long durationNanos) {}

  private static final Set<Operation.Kind> LOAD_KINDS =
      EnumSet.range(Operation.Kind.REPLICA_READ, Operation.Kind.WRITE_TRANSACTION);

  private final History history;
  private final long siteCount;
  private final Map<Operation.Kind, Counts> countsByKind = new EnumMap<>(Operation.Kind.class);
  private Outage longestOutage = new Outage(0, 0, 0);

  Availability(History history) {
    this.history = history;
    this.siteCount = history.operations().stream().map(Operation::site).distinct().count();
    LOAD_KINDS.forEach(kind -> countsByKind.put(kind, Counts.ZERO));
    for (Operation operation : history.operations()) {
      countsByKind.computeIfPresent(
          operation.kind(), (_, counts) -> counts.addCounts(classifyOperation(operation)));
    }
    findLongestOutage();
  }

  public Map<Operation.Kind, Counts> getCountsByKind() {
    return Collections.unmodifiableMap(countsByKind);
  }

  public Outage getLongestOutage() {
    return longestOutage;
  }

  void checkLimits(Limits limits, Violations violations) {
    countsByKind.forEach((kind, counts) -> {
      if (counts.computePercent() < limits.minPercent() || counts.conflicts() >= counts.served()) {
        violations.addViolation(
            Anomaly.LOW_AVAILABILITY,
            "%s has %s; expected at least %s%% served, and fewer conflicts than that"
                .formatted(kind, counts, limits.minPercent()));
      }
    });
    if (longestOutage.durationNanos() > limits.maxOutage().toNanos()) {
      violations.addViolation(
          Anomaly.LONG_OUTAGE,
          "shard %s acknowledged no write for %s ms from %s s; the limit is %s ms"
              .formatted(
                  longestOutage.shard(),
                  longestOutage.durationNanos() / 1_000_000,
                  longestOutage.startNanos() / 1_000_000_000,
                  limits.maxOutage().toMillis()));
    }
  }

  private Counts classifyOperation(Operation operation) {
    Operation.Outcome outcome = operation.outcome();
    if (outcome == Operation.Outcome.SUCCEEDED || outcome == Operation.Outcome.ROLLED_BACK) {
      return new Counts(1, 0, 0, 0, 0);
    }
    if (overlapsFault(operation, fault -> fault.excusedSites().contains(operation.site()))) {
      return new Counts(0, 0, 0, 0, 1);
    }
    if (outcome == Operation.Outcome.UNKNOWN) {
      return new Counts(0, 0, 0, 1, 0);
    }
    return operation.errors().getLast().isConflict()
        ? new Counts(0, 1, 0, 0, 0)
        : new Counts(0, 0, 1, 0, 0);
  }

  /**
   * An outage runs from the first write that a shard has not answered to its next acknowledgement.
   */
  private void findLongestOutage() {
    Map<Integer, Long> lastServiceNanos = new HashMap<>();
    Map<Integer, Long> outageStartNanos = new HashMap<>();
    List<Operation> writes =
        history.operations().stream()
            .filter(operation -> operation.kind().isWrite())
            .filter(operation -> operation.outcome() != Operation.Outcome.ROLLED_BACK)
            .sorted(Comparator.comparingLong(Operation::endNanos))
            .toList();
    for (Operation write : writes) {
      boolean isAcknowledged = write.isAcknowledgedWrite();
      boolean isExcused = overlapsFault(write, fault -> fault.excusedSites().size() >= siteCount);
      for (int shard : findShards(write)) {
        long startNanos =
            outageStartNanos.merge(
                shard,
                Math.max(write.startNanos(), lastServiceNanos.getOrDefault(shard, 0L)),
                Math::min);
        if (!isExcused && write.endNanos() - startNanos > longestOutage.durationNanos()) {
          longestOutage = new Outage(shard, startNanos, write.endNanos() - startNanos);
        }
        if (isAcknowledged || isExcused) {
          outageStartNanos.remove(shard);
          lastServiceNanos.put(shard, write.endNanos());
        }
      }
    }
  }

  /**
   * Returns the shards that {@code write} tried to change. One without any answer counts for all.
   */
  private Set<Integer> findShards(Operation write) {
    return write.steps().stream().allMatch(step -> step.rows().isEmpty())
        ? Set.copyOf(history.header().shardsBySlot())
        : write.listRows(Step.Type.APPEND).stream()
            .map(row -> history.header().getShard(row.key()))
            .collect(Collectors.toSet());
  }

  private boolean overlapsFault(Operation operation, Predicate<Event.Fault> condition) {
    return history.faults().stream()
        .anyMatch(fault ->
            operation.startNanos() <= fault.endNanos()
                && operation.endNanos() >= fault.startNanos()
                && condition.test(fault));
  }
}
