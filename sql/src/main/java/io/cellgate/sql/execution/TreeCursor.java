package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.operator.Limit;
import io.cellgate.sql.operator.PlanNode;
import io.cellgate.sql.operator.RowConsumer;
import io.cellgate.sql.operator.SubqueryPrefetch;
import io.cellgate.sql.operator.TreeProfile;
import io.cellgate.sql.operator.TreeRun;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.schema.TextRows;
import io.cellgate.sql.type.Values;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs an {@link Operation.Tree} on a {@link QueryWorker}. Until {@link #isFinished}, the session
 * belongs to the cursor, so its execution sends no batch.
 */
final class TreeCursor {
  private final QueryWorker worker;
  private long rowCount;

  private TreeCursor(
      Operation.Tree tree,
      StepwiseExecution execution,
      Function<TreeCursor, Consumer<QueryWorker>> createTask) {
    if (execution.context.session() instanceof Transaction transaction && tree.readsSnapshot()) {
      transaction.requireSnapshot();
    }
    execution.memory.addBytes(tree.expandedBytes());
    worker =
        new QueryWorker(
            execution, execution.createCursorMemory(), tree.guardProgram(), createTask.apply(this));
  }

  /** Opens a cursor for {@link #transferRows}, whose rows are a client's result. */
  static TreeCursor openResult(Operation.Tree tree, StepwiseExecution execution) {
    long limit =
        tree.hasLimit() ? Long.MAX_VALUE : execution.context.environment().getSelectLimit();
    return new TreeCursor(
        tree, execution, cursor -> worker -> cursor.produceRows(tree, worker, limit, true));
  }

  /** Opens a cursor for {@link #transferValues}. */
  static TreeCursor openValues(Operation.Tree tree, StepwiseExecution execution) {
    return new TreeCursor(
        tree,
        execution,
        cursor -> worker -> cursor.produceRows(tree, worker, Long.MAX_VALUE, false));
  }

  /** Opens a cursor for {@link #transferRows}, which runs {@code tree} and describes the run. */
  static TreeCursor openAnalysis(Operation.Tree tree, StepwiseExecution execution) {
    return new TreeCursor(tree, execution, cursor -> worker -> cursor.analyzeTree(tree, worker));
  }

  /** Like {@link QueryCursor#transferRows}. */
  boolean transferRows(RowSink sink) {
    return worker.transferRows(sink);
  }

  /** Passes the exact values of the available rows to {@code consumer}, and awaits the others. */
  void transferValues(Consumer<@Nullable Object[]> consumer) {
    worker.transferRows(
        new RowSink() {
          @Override
          public void writeRow(byte[] buffer, int offset, int length) {
            consumer.accept(Values.readAll(new ByteReader(buffer, offset, length)));
          }

          @Override
          public boolean isFull() {
            return false;
          }
        });
  }

  boolean isFinished() {
    return worker.isFinished();
  }

  /** Returns, once a cursor of values has finished, the guard program if no batch has run it. */
  byte @Nullable [] findUncheckedGuards() {
    return worker.findUncheckedGuards();
  }

  /** Returns FOUND_ROWS(), once the cursor has finished. */
  long getRowCount() {
    return rowCount;
  }

  private void produceRows(Operation.Tree tree, QueryWorker thread, long limit, boolean isText) {
    if (!isText) {
      thread.deferGuards();
    }
    TreeRun run = new TreeRun(tree, thread, null);
    ByteWriter row = new ByteWriter();
    RowConsumer writeRow =
        () -> {
          @Nullable Object[] values = run.evaluateAll(tree.outputs());
          long valueBytes = 0;
          for (Object value : values) {
            valueBytes += Values.getVariableBytes(value);
          }
          thread.reserveRowCopies(valueBytes);
          row.truncate(0);
          if (isText) {
            for (int index = 0; index < values.length; index++) {
              TextRows.writeValue(row, tree.outputs().get(index).type(), values[index]);
            }
          } else {
            Values.writeAll(row, values);
          }
          thread.writeRow(row.getBuffer(), 0, row.getSize());
          return ++rowCount < limit;
        };
    if (limit > 0) {
      run.produceRows(tree.root(), writeRow);
      PlanNode top =
          tree.root() instanceof SubqueryPrefetch prefetch ? prefetch.input() : tree.root();
      rowCount += top instanceof Limit last ? run.getSkippedRowCount(last) : 0;
    }
  }

  private void analyzeTree(Operation.Tree tree, QueryWorker thread) {
    TreeProfile profile = new TreeProfile();
    TreeRun run = new TreeRun(tree, thread, profile);
    run.produceRows(
        tree.root(),
        () -> {
          run.evaluateAll(tree.outputs());
          return true;
        });
    for (List<String> values : profile.describeTree(tree, thread.getMemory().getSpilledBytes())) {
      ByteWriter row = ExplainExecution.encodeTextRow(values);
      thread.writeRow(row.getBuffer(), 0, row.getSize());
      rowCount++;
    }
  }
}
