package io.cellgate.workload.verify.check;

import static java.util.Objects.requireNonNull;

import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.history.Step;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The final value of one list. Every version that the list ever had is a prefix of it. */
final class VersionOrder {
  /** Sent by the operation {@code writerIndex}. */
  record Append(int writerIndex, boolean mayHaveEffect) {}

  private final Map<String, Append> appendsByElement = new HashMap<>();
  private final Map<String, Integer> indexesByElement = new HashMap<>();
  private @Nullable String finalElements;
  private int[] writerIndexes = {};

  /** At n, the write that was acknowledged first among the elements from n on; or -1. */
  private int[] firstAcknowledgedWriters = {-1};

  void addAppend(String element, Append append) {
    appendsByElement.put(element, append);
  }

  /** Call after all appends were added. An invalid list is reported and yields no order. */
  void setFinalRead(
      Step.Row row, int readerIndex, List<Operation> operations, Violations violations) {
    finalElements = row.elements();
    List<String> elements = row.splitElements();
    for (int i = 0; i < elements.size(); i++) {
      indexesByElement.put(elements.get(i), i);
    }
    if (reportInvalidElement(row, readerIndex, violations)) {
      return;
    }
    writerIndexes =
        elements.stream()
            .mapToInt(element -> requireNonNull(appendsByElement.get(element)).writerIndex())
            .toArray();
    firstAcknowledgedWriters = new int[writerIndexes.length + 1];
    int first = -1;
    firstAcknowledgedWriters[writerIndexes.length] = first;
    for (int i = writerIndexes.length - 1; i >= 0; i--) {
      Operation writer = operations.get(writerIndexes[i]);
      if (writer.outcome() == Operation.Outcome.SUCCEEDED
          && (first < 0 || writer.endNanos() < operations.get(first).endNanos())) {
        first = writerIndexes[i];
      }
      firstAcknowledgedWriters[i] = first;
    }
  }

  /** Returns whether {@code row} is a version of this list, and reports it if not. */
  boolean checkVersion(Step.Row row, int readerIndex, Violations violations) {
    if (finalElements == null) {
      // A list that was never appended to has no final read, and must be empty.
      return appendsByElement.isEmpty() && !reportInvalidElement(row, readerIndex, violations);
    }
    if (finalElements.startsWith(row.elements())
        && row.elements().length() % Step.Row.ELEMENT_LENGTH == 0) {
      return row.countElements() <= writerIndexes.length;
    }
    if (!reportInvalidElement(row, readerIndex, violations)) {
      violations.addViolation(
          Anomaly.DIVERGENT_READ,
          "%s is not a prefix of the final list [%s]".formatted(row, finalElements),
          readerIndex);
    }
    return false;
  }

  /** Returns the index of {@code element} in the final list, or -1. */
  int findElement(String element) {
    return indexesByElement.getOrDefault(element, -1);
  }

  int getLength() {
    return writerIndexes.length;
  }

  int getWriter(int elementIndex) {
    return writerIndexes[elementIndex];
  }

  /**
   * Returns the earliest acknowledged write that a read of {@code length} elements missed, or -1.
   */
  int findFirstMissedWriter(int length) {
    return firstAcknowledgedWriters[length];
  }

  private boolean reportInvalidElement(Step.Row row, int readerIndex, Violations violations) {
    Set<String> seenElements = new HashSet<>();
    for (String element : row.splitElements()) {
      Append append = appendsByElement.get(element);
      if (append == null || !seenElements.add(element)) {
        violations.addViolation(
            Anomaly.INVALID_CONTENT,
            "%s has element '%s' more often than it was sent".formatted(row, element),
            readerIndex);
        return true;
      }
      if (!append.mayHaveEffect()) {
        violations.addViolation(
            Anomaly.ABORTED_WRITE,
            "%s has element '%s', whose append failed or was undone".formatted(row, element),
            readerIndex,
            append.writerIndex());
        return true;
      }
    }
    return false;
  }
}
