package io.cellgate.sql.plan;

import io.cellgate.sql.operator.PlanNode;
import java.util.BitSet;

/**
 * What the router joins in one step.
 *
 * @param slots those that it sets
 * @param outerSlots the other slots that it reads
 * @param rowCount an estimate, as is {@code cost}, of reading all its rows
 */
record JoinInput(Source source, BitSet slots, BitSet outerSlots, double rowCount, double cost) {
  sealed interface Source {}

  record OnShards(ShardJoin join) implements Source {}

  record InRouter(PlanNode node) implements Source {}

  record OuterJoined(JoinGroup group) implements Source {}
}
