package io.cellgate.workload.verify.check;

import io.cellgate.workload.verify.history.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The violations in one history: a count and the first few examples of each kind. */
public final class Violations {
  private static final int MAX_EXAMPLE_COUNT = 3;
  private static final int MAX_OPERATION_LENGTH = 1500;

  private final List<Operation> operations;
  private final Map<Anomaly, Integer> counts = new EnumMap<>(Anomaly.class);
  private final Map<Anomaly, List<String>> examples = new EnumMap<>(Anomaly.class);

  Violations(List<Operation> operations) {
    this.operations = operations;
  }

  /** Adds a violation, with the indexes of the operations that show it. */
  void addViolation(Anomaly anomaly, String description, int... operationIndexes) {
    if (counts.merge(anomaly, 1, Integer::sum) <= MAX_EXAMPLE_COUNT) {
      examples
          .computeIfAbsent(anomaly, _ -> new ArrayList<>())
          .add(
              Arrays.stream(operationIndexes)
                  .distinct()
                  .mapToObj(index -> "\n    " + describeOperation(index))
                  .collect(Collectors.joining("", description, "")));
    }
  }

  public Map<Anomaly, Integer> getCounts() {
    return Collections.unmodifiableMap(counts);
  }

  public List<String> getExamples(Anomaly anomaly) {
    return examples.getOrDefault(anomaly, List.of());
  }

  private String describeOperation(int index) {
    Operation operation = operations.get(index);
    String text =
        String.format(
            Locale.ROOT,
            "#%d %s at %s in site %s, %.3f to %.3f s, %s %s: %s",
            index,
            operation.kind(),
            operation.isolation(),
            operation.site(),
            operation.startNanos() / 1e9,
            operation.endNanos() / 1e9,
            operation.outcome(),
            operation.errors(),
            operation.steps());
    return text.length() > MAX_OPERATION_LENGTH
        ? text.substring(0, MAX_OPERATION_LENGTH) + "..."
        : text;
  }
}
