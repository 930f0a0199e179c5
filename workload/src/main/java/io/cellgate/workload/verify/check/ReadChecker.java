package io.cellgate.workload.verify.check;

import io.cellgate.workload.verify.history.History;
import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.history.Step;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks each operation's reads by themselves: content, repeatability, atomicity and recency. */
final class ReadChecker {
  /** A read of the first {@code length} elements of a list, not counting the reader's appends. */
  record VersionRead(VersionOrder order, int length) {}

  private final List<Operation> operations;
  private final List<List<Step.Row>> appendsByOperation;
  private final RouterWrites routerWrites;
  private final VersionOrders orders;
  private final Violations violations;
  private long maxStalenessNanos;

  ReadChecker(History history, VersionOrders orders, Violations violations) {
    this.operations = history.operations();
    this.routerWrites = new RouterWrites(history);
    this.appendsByOperation =
        operations.stream().map(operation -> operation.listRows(Step.Type.APPEND)).toList();
    this.orders = orders;
    this.violations = violations;
  }

  /** Returns the versions that the operation read. One that failed later is held to them too. */
  Collection<VersionRead> checkReads(int index) {
    Map<Long, String> ownElements = new HashMap<>();
    Map<Long, VersionRead> reads = new HashMap<>();
    for (Step step : operations.get(index).steps()) {
      if (step.type() == Step.Type.APPEND) {
        step.rows().forEach(row -> ownElements.merge(row.key(), row.elements(), String::concat));
      } else if (step.type() == Step.Type.READ) {
        if (step.rows().stream().mapToLong(Step.Row::key).distinct().count() < step.rows().size()) {
          violations.addViolation(Anomaly.INVALID_CONTENT, "a result repeats a row", index);
        }
        for (Step.Row row : step.rows()) {
          checkRow(index, step, row, ownElements.getOrDefault(row.key(), ""), reads);
        }
      }
    }
    if (reads.size() > 1) {
      checkAtomicity(index, reads);
    }
    return reads.values();
  }

  /** Returns the age of the oldest acknowledged write that a replica read missed. */
  long getMaxStalenessNanos() {
    return maxStalenessNanos;
  }

  private void checkRow(
      int index, Step step, Step.Row row, String ownElements, Map<Long, VersionRead> reads) {
    if (!row.elements().endsWith(ownElements)) {
      violations.addViolation(
          Anomaly.MISSED_OWN_WRITE, "%s does not end with [%s]".formatted(row, ownElements), index);
      return;
    }
    Step.Row version =
        new Step.Row(
            row.key(), row.elements().substring(0, row.elements().length() - ownElements.length()));
    VersionOrder order = orders.getOrder(row.key());
    if (!order.checkVersion(version, index, violations)) {
      return;
    }
    VersionRead read = new VersionRead(order, version.countElements());
    VersionRead earlierRead = reads.putIfAbsent(row.key(), read);
    if (earlierRead != null && earlierRead.length() != read.length()) {
      violations.addViolation(Anomaly.NON_REPEATABLE_READ, "list " + row.key() + " changed", index);
    }
    checkRecency(index, step, version, order);
    if (read.length() > 0) {
      int writerIndex = order.getWriter(read.length() - 1);
      if (operations.get(writerIndex).steps().getLast().startNanos()
          > operations.get(index).endNanos()) {
        violations.addViolation(
            Anomaly.DIRTY_READ,
            version + " was read before its commit was sent",
            index,
            writerIndex);
      }
    }
  }

  private void checkRecency(int index, Step step, Step.Row version, VersionOrder order) {
    int missedIndex = order.findFirstMissedWriter(version.countElements());
    if (missedIndex < 0) {
      return;
    }
    Operation reader = operations.get(index);
    boolean isOnPrimaries = reader.kind().isOnPrimaries();
    long missedNanos = operations.get(missedIndex).endNanos();
    if (reader.kind().isStrong() && missedNanos < reader.startNanos()) {
      violations.addViolation(
          Anomaly.STALE_STRONG_READ, version + " misses an earlier write", index, missedIndex);
      return;
    }
    if (!isOnPrimaries && missedNanos < reader.startNanos()) {
      checkRouterWrites(index, version, order);
    }
    long referenceNanos =
        isOnPrimaries || reader.kind() == Operation.Kind.LONG_SNAPSHOT
            ? reader.startNanos()
            : step.startNanos();
    long stalenessNanos = referenceNanos - missedNanos;
    long boundNanos = isOnPrimaries ? 0 : reader.maxStalenessNanos();
    if (!isOnPrimaries) {
      maxStalenessNanos = Math.max(maxStalenessNanos, stalenessNanos);
    }
    if (stalenessNanos > boundNanos) {
      violations.addViolation(
          isOnPrimaries ? Anomaly.STALE_PRIMARY_READ : Anomaly.STALE_REPLICA_READ,
          "%s misses a write acknowledged %s ms earlier; the bound is %s ms"
              .formatted(version, stalenessNanos / 1_000_000, boundNanos / 1_000_000),
          index,
          missedIndex);
    }
  }

  private void checkRouterWrites(int index, Step.Row version, VersionOrder order) {
    int missedIndex =
        routerWrites.findMissedWriter(operations.get(index), order, version.countElements());
    if (missedIndex >= 0) {
      violations.addViolation(
          Anomaly.MISSED_ROUTER_WRITE,
          version + " misses an earlier write of its router",
          index,
          missedIndex);
    }
  }

  private void checkAtomicity(int index, Map<Long, VersionRead> reads) {
    for (VersionRead read : reads.values()) {
      for (int elementIndex = 0; elementIndex < read.length(); elementIndex++) {
        int writerIndex = read.order().getWriter(elementIndex);
        for (Step.Row append : appendsByOperation.get(writerIndex)) {
          VersionRead otherRead = reads.get(append.key());
          if (otherRead != null
              && otherRead.order().findElement(append.elements()) >= otherRead.length()) {
            violations.addViolation(
                Anomaly.FRACTURED_READ,
                "the reader saw a transaction without its append " + append,
                index,
                writerIndex);
            return;
          }
        }
      }
    }
  }
}
