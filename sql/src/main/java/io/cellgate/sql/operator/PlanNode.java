package io.cellgate.sql.operator;

import java.util.List;

/**
 * An operator of a plan tree. Immutable and thread-safe. All operators of a statement share one
 * array of slots: a row is the current content of the slots that its operators set.
 */
public interface PlanNode {
  /** Calls {@code consumer} for each row, and returns false if that stopped it. */
  boolean produceRows(TreeRun run, RowConsumer consumer);

  List<PlanNode> getInputs();

  /** Returns this operator's line of EXPLAIN. */
  String describe();
}
