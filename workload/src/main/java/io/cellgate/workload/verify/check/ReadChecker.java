package io.cellgate.workload.verify.check;

import io.cellgate.workload.verify.history.History;
import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.history.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks each operation's reads by themselves: content, repeatability, atomicity and recency. */
final class ReadChecker {
  /** A read of the first {@code length} elements of a list, not counting the reader's appends. */
  record VersionRead(VersionOrder order, int length, int stepIndex, boolean isLocked) {}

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
  List<VersionRead> checkReads(int index) {
    Operation operation = operations.get(index);
    Map<Long, String> ownElements = new HashMap<>();
    Map<Long, VersionRead> snapshotReads = new HashMap<>();
    List<VersionRead> allReads = new ArrayList<>();
    for (int stepIndex = 0; stepIndex < operation.steps().size(); stepIndex++) {
      Step step = operation.steps().get(stepIndex);
      if (step.type() == Step.Type.APPEND) {
        step.rows().forEach(row -> ownElements.merge(row.key(), row.elements(), String::concat));
      } else if (step.type().isRead()) {
        if (step.rows().stream().mapToLong(Step.Row::key).distinct().count() < step.rows().size()) {
          violations.addViolation(Anomaly.INVALID_CONTENT, "a result repeats a row", index);
        }
        for (Step.Row row : step.rows()) {
          VersionRead read =
              checkRow(index, stepIndex, row, ownElements.getOrDefault(row.key(), ""));
          if (read != null) {
            allReads.add(read);
            checkRepeatability(index, row.key(), read, snapshotReads);
          }
        }
      }
      if (operation.hasStatementSnapshots() || stepIndex == operation.steps().size() - 1) {
        checkAtomicity(index, snapshotReads);
        snapshotReads.clear();
      }
    }
    return allReads;
  }

  /** Returns the age of the oldest acknowledged write that a replica read missed. */
  long getMaxStalenessNanos() {
    return maxStalenessNanos;
  }

  /** Returns null if {@code row} is no version of its list. */
  private @Nullable VersionRead checkRow(
      int index, int stepIndex, Step.Row row, String ownElements) {
    if (!row.elements().endsWith(ownElements)) {
      violations.addViolation(
          Anomaly.MISSED_OWN_WRITE, "%s does not end with [%s]".formatted(row, ownElements), index);
      return null;
    }
    Step.Row version =
        new Step.Row(
            row.key(), row.elements().substring(0, row.elements().length() - ownElements.length()));
    VersionOrder order = orders.getOrder(row.key());
    if (!order.checkVersion(version, index, violations)) {
      return null;
    }
    Operation reader = operations.get(index);
    Step step = reader.steps().get(stepIndex);
    // READ COMMITTED locks no absent row.
    boolean isLocked =
        reader.isLockingRead(step) && !(reader.hasStatementSnapshots() && row.elements().isEmpty());
    VersionRead read = new VersionRead(order, version.countElements(), stepIndex, isLocked);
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
    return read;
  }

  private void checkRepeatability(
      int index, long key, VersionRead read, Map<Long, VersionRead> snapshotReads) {
    VersionRead earlierRead = snapshotReads.putIfAbsent(key, read);
    if (earlierRead != null && earlierRead.length() != read.length()) {
      violations.addViolation(Anomaly.NON_REPEATABLE_READ, "list " + key + " changed", index);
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
    boolean readsCurrentRows = reader.hasStatementSnapshots() || reader.isLockingRead(step);
    long referenceNanos =
        (isOnPrimaries && !readsCurrentRows) || reader.kind() == Operation.Kind.LONG_SNAPSHOT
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
    if (reads.size() < 2) {
      return;
    }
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
