package io.cellgate.sql.operator;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.spill.RowStore;
import java.util.List;

/**
 * A join with SKIP LOCKED and LIMIT, which must not lock rows that other workers could take. It
 * joins only as many rows of {@code first} as the limit asks for, and starts again with twice as
 * many if the join has dropped some.
 *
 * @param first returns at most as many rows as {@code prefixLengthSlot} says
 * @param join reads those rows from {@code prefix}, and sets {@code resultSlots}
 * @param rowLimit LIMIT and OFFSET
 */
public record PrefixJoin(
    PlanNode first,
    int prefixLengthSlot,
    BufferedRows prefix,
    PlanNode join,
    int[] resultSlots,
    List<BoundExpression> rowLimit)
    implements PlanNode {
  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    long neededCount = Limit.evaluateSum(rowLimit, run);
    for (long prefixLength = neededCount; ; prefixLength *= 2) {
      run.setSlot(prefixLengthSlot, prefixLength);
      RowStore prefixRows = storeRows(run, first, prefix.slots());
      boolean isLastRound = prefixRows.getRowCount() < prefixLength;
      run.slots[prefix.storeSlot()] = prefixRows;
      RowStore results = storeRows(run, join, resultSlots);
      prefixRows.releaseMemory();
      isLastRound |= results.getRowCount() >= neededCount;
      boolean isComplete = isLastRound && run.replayRows(results, resultSlots, consumer);
      results.releaseMemory();
      if (isLastRound) {
        return isComplete;
      }
    }
  }

  private static RowStore storeRows(TreeRun run, PlanNode node, int[] slots) {
    RowStore rows = new RowStore(run.memory);
    run.produceRows(
        node,
        () -> {
          rows.addRowOrSpill(writer -> run.writeSlots(slots, writer));
          return true;
        });
    return rows;
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(first, join);
  }

  @Override
  public String describe() {
    return "join of a prefix";
  }
}
