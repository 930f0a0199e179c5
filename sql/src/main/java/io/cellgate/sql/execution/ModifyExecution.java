package io.cellgate.sql.execution;

import io.cellgate.core.runtime.Callback;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.plan.Operation;

/** Runs an UPDATE or DELETE that changes rows as it finds them. */
final class ModifyExecution extends WriteExecution {
  private final Operation.Modify modify;

  ModifyExecution(
      Operation.Modify modify, ExecutionContext context, Callback<StatementResult> callback) {
    super(modify.route().table(), context, callback);
    this.modify = modify;
  }

  @Override
  boolean prepareRequests() {
    long rowLimit = context.evaluateRowCount(modify.limit(), Long.MAX_VALUE);
    if (rowLimit > 0) {
      GlobalLookup.findSpans(
          modify.route(),
          context.parameters(),
          this,
          (spansByShard, _) -> {
            long firstRowNumber = spansByShard.size() == 1 ? 1 : Warnings.UNKNOWN_ROW_NUMBER;
            spansByShard.forEach((shard, spans) ->
                addScanRequest(shard, modify.encodedProgram(), spans, rowLimit, firstRowNumber));
          });
    }
    return true;
  }
}
