package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.sql.plan.Plan;
import io.cellgate.sql.schema.TextRows;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One running statement: the sink and callback that a connection would provide. */
final class TestStatement implements RowSink, Callback<StatementResult> {
  final List<String> rows = new ArrayList<>();
  final Plan plan;
  final Execution execution;
  int rowCapacity = Integer.MAX_VALUE;
  StatementResult result;
  DatabaseException error;

  TestStatement(Plan plan, ExecutionContext context) {
    this.plan = plan;
    execution = Execution.create(plan, context, this, this);
  }

  boolean isFinished() {
    return result != null || error != null;
  }

  @Override
  public void writeRow(byte[] buffer, int offset, int length) {
    ByteReader reader = new ByteReader(buffer, offset, length);
    List<String> values = new ArrayList<>();
    while (reader.getRemaining() > 0) {
      values.add(Objects.toString(TextRows.readValue(reader, SqlType.STRING), "NULL"));
    }
    assertThat(values).hasSameSizeAs(plan.getColumns());
    rows.add(String.join(" | ", values));
  }

  @Override
  public boolean isFull() {
    return rows.size() >= rowCapacity;
  }

  @Override
  public void onSuccess(StatementResult statementResult) {
    assertThat(isFinished()).isFalse();
    result = statementResult;
  }

  @Override
  public void onFailure(DatabaseException statementError) {
    assertThat(isFinished()).isFalse();
    error = statementError;
  }
}
