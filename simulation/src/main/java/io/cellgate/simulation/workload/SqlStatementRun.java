package io.cellgate.simulation.workload;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.SqlTable.PlannedStatement;
import io.cellgate.sql.execution.Execution;
import io.cellgate.sql.execution.ExecutionContext;
import io.cellgate.sql.execution.RowSink;
import io.cellgate.sql.execution.StatementResult;
import io.cellgate.sql.plan.Footprints;
import io.cellgate.sql.schema.TextRows;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Runs a statement, whose operations are all reads or all of one kind, as SQL. */
final class SqlStatementRun extends StatementRun implements RowSink {
  private static final int NO_LIMIT = 1_000_000;

  private final SqlTable table;
  private final SqlEnvironment environment;
  private final Kind kind;
  private final String condition;
  private final boolean isDescending;
  private final int limit;
  private final PlannedStatement planned;
  private final Map<Integer, int[]> listsByAddress = new HashMap<>();
  private int lastAddress;

  SqlStatementRun(
      SqlTable table,
      Gateway gateway,
      SessionRecord session,
      int statementIndex,
      int firstWriteId,
      long startTime) {
    super(session, statementIndex, firstWriteId, startTime);
    SplittableRandom random = new SplittableRandom(startTime + firstWriteId);
    this.table = table;
    this.environment = new SqlEnvironment(gateway, statement.pageSize());
    this.kind = accesses.getFirst().kind();
    this.condition = table.formatCondition(statement, random.nextInt(3) == 0);
    this.isDescending = random.nextBoolean();
    boolean isOrdered = random.nextInt(3) == 0;
    // The final state is read by a scan of all rows.
    boolean isFullScan =
        statement.operations().values().stream()
            .anyMatch(list -> list.contains(Statement.FULL_SCAN));
    this.limit =
        isOrdered && !kind.isWrite() && !isFullScan && random.nextBoolean()
            ? random.nextInt(1, 4)
            : NO_LIMIT;
    String order =
        isOrdered
            ? "ORDER BY address %s LIMIT %d ".formatted(isDescending ? "DESC" : "", limit)
            : "";
    this.planned = table.planStatement(formatSql(order));
  }

  private String formatSql(String order) {
    return switch (kind) {
      case GET, SCAN, SCAN_DESCENDING -> SqlTable.formatSelect(condition, order);
      case SHARE, SCAN_FOR_SHARE -> SqlTable.formatSelect(condition, order + "FOR SHARE");
      case LOCK, SCAN_FOR_UPDATE -> SqlTable.formatSelect(condition, order + "FOR UPDATE");
      case SCAN_SKIP_LOCKED -> SqlTable.formatSelect(condition, order + "FOR UPDATE SKIP LOCKED");
      case SCAN_NOWAIT -> SqlTable.formatSelect(condition, order + "FOR UPDATE NOWAIT");
      case APPEND, GET_AND_APPEND -> table.formatUpsert(accesses);
      case UPDATE -> SqlTable.formatUpdate(accesses, condition, order);
      case GUARD, FAIL -> throw new IllegalArgumentException(kind + " has no SQL");
    };
  }

  @Override
  Footprint getFootprint() {
    return Footprints.findFootprint(planned.plan());
  }

  @Override
  void execute(ShardSession shards, boolean commits, Callback<Long> callback) {
    run(
        planned,
        shards,
        commits,
        callback,
        result -> {
          if (kind == Kind.UPDATE) {
            findUpdatedRows(shards, result.affectedRows(), callback);
            return;
          }
          if (!kind.isWrite()) {
            accesses.stream()
                .filter(this::isWithinLimit)
                .forEach(access -> recordObservation(access, getList(access)));
          }
          callback.onSuccess(shards.getPosition());
        });
  }

  @Override
  public void writeRow(byte[] buffer, int offset, int length) {
    ByteReader reader = new ByteReader(buffer, offset, length);
    lastAddress = Integer.parseInt(new String(readValue(reader), StandardCharsets.US_ASCII));
    if (listsByAddress.put(lastAddress, ListValue.decode(readValue(reader))) != null) {
      throw new InvariantViolation("AtomicVisibility", session + " saw " + lastAddress + " twice");
    }
  }

  @Override
  public boolean isFull() {
    return false;
  }

  /** An UPDATE returns no rows, so a query finds those that end with its writes. */
  private void findUpdatedRows(ShardSession shards, long affectedRows, Callback<Long> callback) {
    PlannedStatement query = table.planStatement(SqlTable.formatSelect(condition, ""));
    shards.beginStatement(Footprints.findFootprint(query.plan()));
    run(
        query,
        shards,
        false,
        callback,
        _ -> {
          int updatedCount = 0;
          for (Access access : accesses) {
            int[] list = getList(access);
            boolean isUpdated = list.length > 0 && list[list.length - 1] == access.writeId();
            recordObservation(access, Arrays.copyOf(list, isUpdated ? list.length - 1 : 0));
            updatedCount += isUpdated ? 1 : 0;
          }
          if (updatedCount != affectedRows) {
            throw new InvariantViolation(
                "ReadYourWrites",
                "%s changed %d rows, and saw %d".formatted(session, affectedRows, updatedCount));
          }
          callback.onSuccess(shards.getPosition());
        });
  }

  private void run(
      PlannedStatement sql,
      ShardSession shards,
      boolean commits,
      Callback<Long> callback,
      Consumer<StatementResult> onResult) {
    Consumer<DatabaseException> onFailure =
        error -> {
          if (Arrays.stream(ClusterError.values()).noneMatch(error::hasCode)) {
            throw new InvariantViolation(
                "NoUncaughtException", session + ": " + error.getMessage());
          }
          callback.onFailure(error);
        };
    Execution.create(
            sql.plan(),
            new ExecutionContext(environment, shards, commits, sql.parameters()),
            this,
            new CheckedCallback<>(session, onResult, onFailure))
        .resume();
  }

  private boolean isWithinLimit(Access access) {
    int address = SqlTable.getAddress(access.row());
    return listsByAddress.size() < limit
        || (isDescending ? address >= lastAddress : address <= lastAddress);
  }

  private int[] getList(Access access) {
    return listsByAddress.getOrDefault(SqlTable.getAddress(access.row()), new int[0]);
  }

  private static byte[] readValue(ByteReader reader) {
    return reader.readRaw(TextRows.readLength(reader));
  }
}
