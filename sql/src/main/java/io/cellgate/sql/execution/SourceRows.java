package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.plan.WriteSource;
import io.cellgate.sql.schema.TextRows;
import io.cellgate.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads all rows of a {@link WriteSource} into the memory of its statement. */
final class SourceRows implements RowSink {
  private static final int VALUE_OVERHEAD_BYTES = 32;

  private final StepwiseExecution execution;
  private final Operation operation;
  private final List<@Nullable Object[]> rows = new ArrayList<>();
  private @Nullable QueryCursor queryCursor;
  private @Nullable TreeCursor treeCursor;

  SourceRows(WriteSource source, StepwiseExecution execution) {
    this.execution = execution;
    operation =
        execution.context.environment().isReadCommitted()
            ? source.atReadCommitted()
            : source.operation();
  }

  static long computeBytes(@Nullable Object[] values) {
    return Arrays.stream(values)
        .mapToLong(value -> VALUE_OVERHEAD_BYTES + Values.getVariableBytes(value))
        .sum();
  }

  /** Returns null, and may start an operation, until it has all rows. */
  @Nullable List<@Nullable Object[]> readRows() {
    if (operation instanceof Operation.Tree tree) {
      treeCursor = treeCursor == null ? TreeCursor.openValues(tree, execution) : treeCursor;
      if (!treeCursor.isFinished()) {
        treeCursor.transferValues(this::addRow);
      }
      if (!treeCursor.isFinished()) {
        return null;
      }
      execution.setUncheckedGuards(treeCursor.findUncheckedGuards());
      return rows;
    }
    queryCursor =
        queryCursor == null
            ? new QueryCursor((Operation.Query) operation, execution, false)
            : queryCursor;
    queryCursor.transferRows(this);
    return queryCursor.isFinished() ? rows : null;
  }

  @Override
  public void writeRow(byte[] buffer, int offset, int length) {
    ByteReader reader = new ByteReader(buffer, offset, length);
    List<BoundExpression> outputs = ((Operation.Query) operation).projection().outputs();
    @Nullable Object[] values = new Object[outputs.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = TextRows.readValue(reader, outputs.get(index).type());
    }
    addRow(values);
  }

  @Override
  public boolean isFull() {
    return false;
  }

  private void addRow(@Nullable Object[] values) {
    execution.memory.addBytes(computeBytes(values));
    rows.add(values);
  }
}
