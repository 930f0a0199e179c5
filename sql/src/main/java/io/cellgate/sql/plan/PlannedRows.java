package io.cellgate.sql.plan;

import io.cellgate.sql.operator.PlanNode;
import java.util.BitSet;

/**
 * An operator, and what is known about its rows.
 *
 * @param slots those that change from row to row; only the ones that were asked for are set
 * @param rowCount an estimate
 * @param isSorted whether the rows have the order that was asked for
 */
record PlannedRows(PlanNode node, BitSet slots, double rowCount, boolean isSorted) {
  PlannedRows(PlanNode node, BitSet slots, double rowCount) {
    this(node, slots, rowCount, false);
  }

  PlannedRows withNode(PlanNode newNode) {
    return new PlannedRows(newNode, slots, rowCount, isSorted);
  }

  /** Returns the slots that an operator which buffers these rows must keep. */
  int[] findLiveSlots(BitSet requiredSlots) {
    return SlotSets.toArray(SlotSets.intersect(slots, requiredSlots));
  }
}
