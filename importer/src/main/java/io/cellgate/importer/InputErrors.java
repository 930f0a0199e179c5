package io.cellgate.importer;

import io.cellgate.importer.input.InputFile;
import io.cellgate.importer.input.InvalidInputException;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Collects the first problems of the input, so that one run names several. Thread-safe. */
final class InputErrors {
  private static final int MAX_COUNT = 20;

  private record Problem(int fileIndex, long recordNumber, String message) {}

  private final List<InputFile> files;
  private final NavigableSet<Problem> problems =
      new TreeSet<>(
          Comparator.comparingInt(Problem::fileIndex)
              .thenComparingLong(Problem::recordNumber)
              .thenComparing(Problem::message));

  InputErrors(List<InputFile> files) {
    this.files = files;
  }

  String describeRecord(int fileIndex, long recordNumber) {
    return files.get(fileIndex).describeRecord(recordNumber);
  }

  void addProblem(int fileIndex, long recordNumber, String cause) {
    addProblem(
        new Problem(
            fileIndex, recordNumber, describeRecord(fileIndex, recordNumber) + ": " + cause));
  }

  /** {@code error} names its location, and ends the file. */
  void addFileProblem(int fileIndex, InvalidInputException error) {
    addProblem(new Problem(fileIndex, Long.MAX_VALUE, String.valueOf(error.getMessage())));
  }

  private synchronized void addProblem(Problem problem) {
    problems.add(problem);
    if (problems.size() > MAX_COUNT) {
      problems.removeLast();
    }
  }

  synchronized boolean isEmpty() {
    return problems.isEmpty();
  }

  synchronized boolean isFull() {
    return problems.size() == MAX_COUNT;
  }

  synchronized void requireNone() {
    if (!problems.isEmpty()) {
      throw new InvalidInputException(
          problems.stream()
              .map(Problem::message)
              .collect(
                  Collectors.joining("\n", "", isFull() ? "\nThere may be more problems." : "")));
    }
  }
}
