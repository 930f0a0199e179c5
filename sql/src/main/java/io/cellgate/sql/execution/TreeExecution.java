package io.cellgate.sql.execution;

import io.cellgate.core.runtime.Callback;
import io.cellgate.sql.plan.Operation;
import org.jspecify.annotations.Nullable;

/** Streams the rows of a plan tree, or those of its EXPLAIN ANALYZE, to a sink. */
final class TreeExecution extends StepwiseExecution {
  private final Operation.Tree tree;
  private final boolean analyzes;
  private final RowSink sink;
  private @Nullable TreeCursor cursor;

  TreeExecution(
      Operation.Tree tree,
      boolean analyzes,
      ExecutionContext context,
      RowSink sink,
      Callback<StatementResult> callback) {
    super(context, callback);
    this.tree = tree;
    this.analyzes = analyzes;
    this.sink = sink;
  }

  @Override
  boolean runStep() {
    if (cursor == null) {
      cursor = analyzes ? TreeCursor.openAnalysis(tree, this) : TreeCursor.openResult(tree, this);
    }
    if (!cursor.isFinished()) {
      return cursor.transferRows(sink);
    }
    complete(StatementResult.ofQuery(cursor.getRowCount()));
    return true;
  }
}
