package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.Row;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of one {@link Execution}.
 *
 * @param session null if the plan's access is {@link Plan.Access#ROUTER}
 * @param commit whether the execution commits {@code session}, which then is a {@link Transaction};
 *     the caller closes it in any case
 */
public record ExecutionContext(
    StatementEnvironment environment,
    @Nullable ShardSession session,
    boolean commit,
    @Nullable Object[] parameters) {
  ExecutionContext appendSessionValues(List<SessionValue> sessionValues) {
    if (sessionValues.isEmpty()) {
      return this;
    }
    @Nullable Object[] values = Arrays.copyOf(parameters, parameters.length + sessionValues.size());
    for (int index = 0; index < sessionValues.size(); index++) {
      values[parameters.length + index] = environment.getSessionValue(sessionValues.get(index));
    }
    return new ExecutionContext(environment, session, commit, values);
  }

  ShardSession getSession() {
    return requireNonNull(session);
  }

  Transaction getTransaction() {
    return (Transaction) getSession();
  }

  /** Returns the limits of each page of a batch to {@code shardCount} shards. */
  PageLimits getPageLimits(int shardCount) {
    return environment.getResources().getPageLimits(shardCount, session instanceof Transaction);
  }

  public int getShardCount() {
    return environment.getCluster().getShardCount();
  }

  /** Evaluates LIMIT or OFFSET, and returns {@code absentCount} if the statement has none. */
  public long evaluateRowCount(@Nullable BoundExpression expression, long absentCount) {
    if (expression == null) {
      return absentCount;
    }
    Object value = expression.evaluate(Row.EMPTY, parameters);
    double count = value == null ? -1 : Numbers.toDouble(value);
    if (count < 0 || count != Math.rint(count)) {
      throw SqlError.WRONG_ARGUMENTS.toException(
          "LIMIT and OFFSET must not be negative, fractional or NULL");
    }
    return Math.round(count);
  }
}
