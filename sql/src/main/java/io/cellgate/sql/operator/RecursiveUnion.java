package io.cellgate.sql.operator;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.plan.ResultColumn;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.spill.RowStore;
import io.cellgate.sql.type.Assignment;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A recursive common table expression. Each run of {@code step} reads the previous run's rows from
 * {@code storeSlot}; it and {@code anchor} set {@code slots}.
 *
 * @param distinctKeys empty for UNION ALL
 * @param maxDepth {@code cte_max_recursion_depth}
 */
public record RecursiveUnion(
    PlanNode anchor,
    PlanNode step,
    int storeSlot,
    int[] slots,
    List<ResultColumn> columns,
    List<SortKey> distinctKeys,
    BoundExpression maxDepth)
    implements PlanNode {
  private static final int KEY_OVERHEAD_BYTES = 112;

  @Override
  public boolean produceRows(TreeRun run, RowConsumer consumer) {
    long maxIterationCount = (Long) requireNonNull(run.evaluate(maxDepth));
    Set<ByteBuffer> keys = new HashSet<>();
    long[] keyBytes = {0};
    RowStore previousRows = new RowStore(run.memory);
    boolean proceeds = true;
    for (long depth = 0; proceeds && (depth == 0 || previousRows.getRowCount() > 0); depth++) {
      if (depth > maxIterationCount) {
        throw SqlError.RECURSION_TOO_DEEP.toException(
            "Recursive query aborted after %d iterations. Try increasing @@cte_max_recursion_depth to a larger value."
                .formatted(depth));
      }
      RowStore rows = new RowStore(run.memory);
      run.slots[storeSlot] = previousRows;
      RowConsumer addRow =
          () -> {
            if (!distinctKeys.isEmpty()) {
              byte[] key = run.encodeSortKey(distinctKeys);
              if (!keys.add(ByteBuffer.wrap(key))) {
                return true;
              }
              keyBytes[0] += KEY_OVERHEAD_BYTES + key.length;
              run.memory.addBytes((long) KEY_OVERHEAD_BYTES + key.length);
            }
            rows.addRowOrSpill(writer -> run.writeSlots(slots, writer));
            return consumer.acceptRow();
          };
      proceeds =
          depth == 0
              ? run.produceRows(anchor, addRow)
              : run.produceRows(
                  step,
                  () -> {
                    convertValues(run);
                    return addRow.acceptRow();
                  });
      previousRows.releaseMemory();
      previousRows = rows;
    }
    previousRows.releaseMemory();
    run.memory.addBytes(-keyBytes[0]);
    return proceeds;
  }

  /** The anchor alone decides the columns' types, so a value that does not fit is an error. */
  private void convertValues(TreeRun run) {
    new Warnings()
        .setStrict(true)
        .runCollecting(() -> {
          for (int index = 0; index < slots.length; index++) {
            ResultColumn column = columns.get(index);
            run.slots[slots[index]] =
                Assignment.convert(column.type(), run.slots[slots[index]], column.name());
          }
        });
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(anchor, step);
  }

  @Override
  public String describe() {
    return distinctKeys.isEmpty() ? "recursive union all" : "recursive union";
  }
}
