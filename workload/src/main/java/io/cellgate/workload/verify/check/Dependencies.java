package io.cellgate.workload.verify.check;

import io.cellgate.workload.verify.check.DependencyGraph.Dependency;
import io.cellgate.workload.verify.check.ReadChecker.VersionRead;
import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.history.Step;
import java.util.List;
import java.util.stream.Collectors;

/** Turns reads, writes, locks and tokens into edges, by each operation's isolation level. */
final class Dependencies {
  private final List<Operation> operations;
  private final VersionOrders orders;
  private final Violations violations;
  private final DependencyGraph graph;

  Dependencies(List<Operation> operations, VersionOrders orders, Violations violations) {
    this.operations = operations;
    this.orders = orders;
    this.violations = violations;
    this.graph =
        new DependencyGraph(
            operations.stream()
                .mapToInt(operation ->
                    operation.hasStatementSnapshots() ? Math.max(1, operation.steps().size()) : 1)
                .toArray());
  }

  void addReads(int index, List<VersionRead> reads) {
    for (int source : operations.get(index).tokenSources()) {
      graph.addEdge(graph.getCommit(source), Dependency.TOKEN, graph.getSnapshot(index, 0));
    }
    for (VersionRead read : reads) {
      int snapshot = graph.getSnapshot(index, read.stepIndex());
      if (read.length() > 0) {
        int writerIndex = read.order().getWriter(read.length() - 1);
        graph.addEdge(graph.getCommit(writerIndex), Dependency.WRITE_READ, snapshot);
      }
      if (read.length() < read.order().getLength()) {
        int writerIndex = read.order().getWriter(read.length());
        graph.addEdge(snapshot, Dependency.READ_WRITE, graph.getCommit(writerIndex));
        if (read.isLocked() && writerIndex != index && isCommitted(operations.get(index))) {
          addLock(index, writerIndex);
        }
      }
    }
  }

  /** Call once, after the reads of all operations. */
  void reportCycles() {
    orders.getOrdersByKey().forEach(this::addWrites);
    graph.findCycles().forEach(this::reportCycle);
  }

  /** The lock lasted until its holder's commit, so the next writer of the list came after that. */
  private void addLock(int holderIndex, int writerIndex) {
    graph.addEdge(graph.getCommit(holderIndex), Dependency.LOCK, graph.getCommit(writerIndex));
    Operation writer = operations.get(writerIndex);
    if (writer.outcome() == Operation.Outcome.SUCCEEDED
        && writer.endNanos() < operations.get(holderIndex).steps().getLast().startNanos()) {
      violations.addViolation(
          Anomaly.LOST_LOCK,
          "a locked list was written before its holder sent COMMIT",
          holderIndex,
          writerIndex);
    }
  }

  private boolean isCommitted(Operation operation) {
    return operation.outcome() == Operation.Outcome.SUCCEEDED
        || operation.listRows(Step.Type.APPEND).stream()
            .anyMatch(row -> orders.getOrder(row.key()).findElement(row.elements()) >= 0);
  }

  private void addWrites(long key, VersionOrder order) {
    for (int i = 1; i < order.getLength(); i++) {
      int previousIndex = order.getWriter(i - 1);
      int index = order.getWriter(i);
      if (previousIndex != index) {
        graph.addEdge(
            graph.getCommit(previousIndex),
            Dependency.WRITE_WRITE,
            graph.getSnapshot(index, findFirstAppend(operations.get(index).steps(), key)));
      }
    }
  }

  private static int findFirstAppend(List<Step> steps, long key) {
    int stepIndex = 0;
    while (steps.get(stepIndex).type() != Step.Type.APPEND
        || steps.get(stepIndex).rows().stream().noneMatch(row -> row.key() == key)) {
      stepIndex++;
    }
    return stepIndex;
  }

  private void reportCycle(List<DependencyGraph.Edge> cycle) {
    List<Dependency> kinds = cycle.stream().map(DependencyGraph.Edge::dependency).toList();
    violations.addViolation(
        kinds.contains(Dependency.TOKEN) ? Anomaly.OLDER_THAN_TOKEN : Anomaly.DEPENDENCY_CYCLE,
        cycle.stream()
            .filter(edge -> edge.dependency() != Dependency.PROGRAM_ORDER)
            .map(edge ->
                "#%s %s #%s".formatted(edge.fromOperation(), edge.dependency(), edge.toOperation()))
            .collect(Collectors.joining(", ")),
        cycle.stream().mapToInt(DependencyGraph.Edge::fromOperation).toArray());
  }
}
