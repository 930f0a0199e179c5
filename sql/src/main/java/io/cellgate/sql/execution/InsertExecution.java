package io.cellgate.sql.execution;

import io.cellgate.core.runtime.Callback;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.plan.EncodedProgram;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.InsertProgram;
import io.cellgate.sql.program.WriteResult;
import io.cellgate.sql.schema.RowFormat;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Computes the rows of an INSERT, generates their ids and sends each row to its shard. */
final class InsertExecution extends WriteExecution {
  private enum Phase {
    EVALUATE_ROWS,
    ALLOCATE_IDS,
    ADD_REQUESTS
  }

  private final Operation.Insert insert;

  /** The AUTO_INCREMENT column, or -1. */
  private final int idColumn;

  private Phase phase = Phase.EVALUATE_ROWS;
  private List<@Nullable Object[]> rows = List.of();
  private long nextId;

  InsertExecution(
      Operation.Insert insert, ExecutionContext context, Callback<StatementResult> callback) {
    super(
        insert.program().table().definition(),
        context,
        discardTakenRange(insert, context, callback));
    this.insert = insert;
    idColumn = insert.program().table().findAutoIncrementColumn();
  }

  private static Callback<StatementResult> discardTakenRange(
      Operation.Insert insert, ExecutionContext context, Callback<StatementResult> callback) {
    return Callback.of(
        callback::onSuccess,
        error -> {
          if (error.hasCode(SqlError.GENERATED_ID_TAKEN)) {
            context
                .environment()
                .getAllocator()
                .discardRange(insert.program().table().definition());
          }
          callback.onFailure(error);
        });
  }

  @Override
  boolean prepareRequests() {
    switch (phase) {
      case EVALUATE_ROWS -> {
        rows = InsertedRows.evaluateRows(insert, context);
        phase = idColumn < 0 ? Phase.ADD_REQUESTS : Phase.ALLOCATE_IDS;
        if (idColumn >= 0) {
          advancePastExplicitIds();
        }
      }
      case ALLOCATE_IDS -> {
        phase = Phase.ADD_REQUESTS;
        allocateIds();
      }
      case ADD_REQUESTS -> {
        Map<Integer, List<InsertProgram.NewRow>> rowsByShard = groupRowsByShard();
        rowsByShard.forEach(this::addRequests);
        WriteResult predicted =
            context.commit() && rowsByShard.size() > 1
                ? insert
                    .program()
                    .predictResult(rowsByShard.values().stream().flatMap(List::stream))
                : null;
        if (predicted != null) {
          tryCommitDirectly(predicted);
        }
        return true;
      }
    }
    return false;
  }

  private void advancePastExplicitIds() {
    long highestId = 0;
    for (@Nullable Object[] values : rows) {
      if (values[idColumn] instanceof Long id) {
        highestId = Math.max(highestId, id);
      }
    }
    if (highestId > 0) {
      StatementEnvironment environment = context.environment();
      environment
          .getAllocator()
          .advancePast(
              environment.getCluster(),
              environment.getLoop(),
              table,
              highestId,
              awaitResult(_ -> {}));
    }
  }

  private void allocateIds() {
    int count = (int) rows.stream().filter(values -> values[idColumn] == null).count();
    if (count > 0) {
      StatementEnvironment environment = context.environment();
      environment
          .getAllocator()
          .allocate(
              environment.getCluster(),
              environment.getLoop(),
              table,
              count,
              awaitResult(firstId -> nextId = firstId));
    }
  }

  private Map<Integer, List<InsertProgram.NewRow>> groupRowsByShard() {
    SqlType shardKeyType = table.getColumnType(table.shardKeyColumn());
    Map<Integer, List<InsertProgram.NewRow>> rowsByShard = new TreeMap<>();
    for (@Nullable Object[] values : rows) {
      long generatedId = 0;
      if (idColumn >= 0 && values[idColumn] == null) {
        values[idColumn] = table.columns().get(idColumn).convertValue(nextId);
        generatedId = idColumn < RowIdColumn.getFirstVisibleColumn(table) ? 0 : nextId;
        nextId++;
      }
      int shard =
          ShardHash.getShard(shardKeyType, values[table.shardKeyColumn()], context.getShardCount());
      rowsByShard
          .computeIfAbsent(shard, _ -> new ArrayList<>())
          .add(new InsertProgram.NewRow(RowFormat.encode(table, values), generatedId));
    }
    rows = List.of();
    return rowsByShard;
  }

  private void addRequests(int shard, List<InsertProgram.NewRow> shardRows) {
    EncodedProgram program = insert.encodedProgram();
    @Nullable Object[] parameters = program.selectParameters(context.parameters());
    int maxRowCount = getRowsPerPage(program, table);
    int maxByteCount = getPageLimits(program).byteCount();
    int start = 0;
    long byteCount = 0;
    for (int end = 1; end <= shardRows.size(); end++) {
      byteCount += shardRows.get(end - 1).rowBytes().length;
      if (end == shardRows.size() || end - start == maxRowCount || byteCount >= maxByteCount) {
        addRequest(
            shard,
            program,
            InsertProgram.encodeArguments(shardRows.subList(start, end), parameters));
        start = end;
        byteCount = 0;
      }
    }
  }
}
