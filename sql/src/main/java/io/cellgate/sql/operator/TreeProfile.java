package io.cellgate.sql.operator;

import io.cellgate.sql.plan.Operation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;

/** What each operator did in one execution, for EXPLAIN ANALYZE. */
public final class TreeProfile {
  public static final List<String> COLUMN_NAMES =
      List.of("operator", "rows", "executions", "shards", "time_ms");

  private final IdentityHashMap<PlanNode, Counters> countersByNode = new IdentityHashMap<>();

  private static final class Counters {
    final BitSet shards = new BitSet();
    long rowCount;
    long executionCount;

    /** The time of the operator and its inputs, without that of its consumer. */
    long nanos;
  }

  /** Calls {@code visitor} with each operator of {@code tree} and its indented description. */
  public static void visitTree(Operation.Tree tree, BiConsumer<PlanNode, String> visitor) {
    visitNode(tree.root(), "", visitor);
    tree.subqueries().forEach(subquery -> visitNode(subquery, "", visitor));
  }

  /** Returns the values of {@link #COLUMN_NAMES} for each operator; an empty one is NULL. */
  public List<List<String>> describeTree(Operation.Tree tree, long spilledBytes) {
    List<List<String>> rows = new ArrayList<>();
    visitTree(
        tree,
        (node, description) -> {
          Counters counters = getCounters(node);
          rows.add(
              List.of(
                  description,
                  Long.toString(counters.rowCount),
                  Long.toString(counters.executionCount),
                  counters.shards.isEmpty() ? "" : Integer.toString(counters.shards.cardinality()),
                  String.format(Locale.ROOT, "%.3f", counters.nanos / 1e6)));
        });
    if (spilledBytes > 0) {
      rows.add(List.of("spilled " + spilledBytes + " bytes", "", "", "", ""));
    }
    return rows;
  }

  boolean measure(PlanNode node, TreeRun run, RowConsumer consumer) {
    Counters counters = getCounters(node);
    counters.executionCount++;
    counters.nanos -= System.nanoTime();
    boolean isComplete =
        node.produceRows(
            run,
            () -> {
              counters.rowCount++;
              counters.nanos += System.nanoTime();
              boolean proceeds = consumer.acceptRow();
              counters.nanos -= System.nanoTime();
              return proceeds;
            });
    counters.nanos += System.nanoTime();
    return isComplete;
  }

  void recordShards(PlanNode node, List<Integer> shards) {
    shards.forEach(getCounters(node).shards::set);
  }

  private Counters getCounters(PlanNode node) {
    return countersByNode.computeIfAbsent(node, _ -> new Counters());
  }

  private static void visitNode(
      PlanNode node, String indent, BiConsumer<PlanNode, String> visitor) {
    visitor.accept(node, indent + node.describe());
    node.getInputs().forEach(input -> visitNode(input, indent + "  ", visitor));
  }
}
