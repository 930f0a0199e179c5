package io.cellgate.sql.execution;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.plan.Plan;
import io.cellgate.sql.plan.SafeUpdates;

/** One run of a {@link Plan}. It belongs to the event loop of its {@link StatementEnvironment}. */
public interface Execution {
  /**
   * Returns an execution that {@link #resume} starts. The caller owns the session: after a failure
   * it rolls back to a savepoint or closes the session, and it decides whether to retry.
   */
  static Execution create(
      Plan plan, ExecutionContext context, RowSink sink, Callback<StatementResult> callback) {
    if (context.commit()) {
      context.getTransaction().declareSingleStatement();
    }
    ExecutionContext complete = context.appendSessionValues(plan.sessionValues());
    SafeUpdates.checkPatterns(plan.keyPatterns(), complete.parameters());
    return switch (plan.operation()) {
      case Operation.PointRead read -> new KeyReadExecution(read, complete, sink, callback);
      case Operation.KeyListRead read ->
          complete.session() instanceof Transaction
                  || !read.isCheaperThanScan(complete.getShardCount())
              ? new QueryExecution(read.query(), complete, sink, callback)
              : new KeyReadExecution(read, complete, sink, callback);
      case Operation.Query query
          when context.parameters().length == 0 && query.selectsShortValues() ->
          new SingleRowExecution(query, complete, sink, callback);
      case Operation.Query query -> new QueryExecution(query, complete, sink, callback);
      case Operation.Insert insert -> new InsertExecution(insert, complete, callback);
      case Operation.Modify modify
          when modify.byKeys() != null
              && !context.commit()
              && context.environment().isReadCommitted() ->
          new ModifyByKeysExecution(modify.byKeys(), complete, callback);
      case Operation.Modify modify -> new ModifyExecution(modify, complete, callback);
      case Operation.ModifyByKeys modify -> new ModifyByKeysExecution(modify, complete, callback);
      case Operation.ModifyInRouter modify ->
          new ModifyInRouterExecution(modify, complete, callback);
      case Operation.Tree tree -> new TreeExecution(tree, false, complete, sink, callback);
      case Operation.ExplainAnalyze explain ->
          new TreeExecution(explain.tree(), true, complete, sink, callback);
      case Operation.Explain explain ->
          new ExplainExecution(explain.plan(), complete, sink, callback);
    };
  }

  /** Starts, or continues after the sink was full. The callback can run before this returns. */
  void resume();

  /**
   * Returns whether it has sent a program to a shard, which checks the table versions first.
   * Otherwise its rows, result or error rest on the router's catalog alone, and it wrote nothing.
   */
  boolean hasSentRequests();

  /**
   * Fails with {@code error} once the batch in flight, if any, has returned; closing the session
   * interrupts that batch. If the batch commits, the statement succeeds all the same.
   */
  void cancel(DatabaseException error);
}
