package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Footprint;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.catalog.IdCounter;
import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.catalog.StatementIds;
import io.cellgate.sql.plan.EncodedProgram;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.InsertProgram;
import io.cellgate.sql.program.InsertResult;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.RowFormat;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Computes the rows of an INSERT, generates their ids and sends each row to its shard. */
final class InsertExecution extends WriteExecution {
  private static final Object[] NO_VALUES = {};

  private final Operation.Insert insert;
  private final InsertProgram program;

  /** Null if each shard can write its rows alone. */
  private final Operation.@Nullable RouterTarget routerTarget;

  private final @Nullable SourceRows source;
  private final @Nullable FileRows fileRows;
  private List<@Nullable Object[]> sourceRows = List.of();
  private int rowCount;
  private @Nullable InsertedRows inserted;

  /** Null unless the table has an AUTO_INCREMENT column. */
  private @Nullable InsertIds ids;

  private InsertOutcome outcome;
  private int savepoint;

  /** The warnings before any shard has added its own. */
  private @Nullable Warnings evaluationWarnings;

  InsertExecution(
      Operation.Insert insert, ExecutionContext context, Callback<StatementResult> callback) {
    super(insert.program().table().definition(), context, callback);
    this.insert = insert;
    program = insert.program();
    routerTarget =
        context.environment().checksForeignKeys() || table.hasRemoteEntries()
            ? insert.routerTarget()
            : null;
    outcome = new InsertOutcome(0, null);
    source = insert.source() == null ? null : new SourceRows(insert.source(), this);
    fileRows = insert.file() == null ? null : new FileRows(insert, context, memory);
    warnings.setStrict(program.isStrict());
  }

  @Override
  boolean prepareRequests() {
    if (inserted == null) {
      List<@Nullable Object[]> readRows = source == null ? sourceRows : source.readRows();
      if (readRows == null) {
        return false;
      }
      InsertedRows loaded = fileRows == null ? null : fileRows.evaluateBatch();
      if (fileRows != null && loaded == null) {
        Callback<Long> resume = awaitIds(_ -> {});
        context.environment().getLoop().executeAfterIo(() -> resume.onSuccess(0L));
        return false;
      }
      sourceRows = readRows;
      if (insert.hasQuery() && program.isPlain() && context.environment().isReadCommitted()) {
        // No stored value depends on a later read, so the source need not hold at a later cut.
        context.getTransaction().beginStatement(Footprint.LOCK);
      }
      if (source == null && program.isPlain()) {
        // As in InnoDB, a key that the snapshot lacks is a duplicate, and no reason to roll back.
        context.getTransaction().deferSnapshotMove();
      }
      if (loaded == null) {
        rowCount = insert.hasQuery() ? sourceRows.size() : insert.rows().size();
        inserted = InsertedRows.evaluate(insert, context, sourceRows, memory);
      } else {
        rowCount = loaded.rows().size() + (loaded.failure() == null ? 0 : 1);
        inserted = loaded;
      }
      if (table.findAutoIncrementColumn() >= 0) {
        ids =
            new InsertIds(
                program,
                inserted.rows(),
                rowCount,
                insert.hasQuery(),
                getStatementIds(),
                !context.commit());
      }
    }
    if (ids != null && !ids.assignIds(this)) {
      return false;
    }
    if (ids != null && ids.canRepeat()) {
      evaluationWarnings = new Warnings().copyFrom(warnings);
      savepoint = context.getTransaction().createSavepoint();
    }
    int shardCount = addRequests(inserted);
    if (inserted.failure() != null) {
      // The earlier rows still run, because an error of theirs comes first.
      deferCommit();
    } else if (ids != null && ids.needsVerification()) {
      deferCommit();
    } else if (context.commit() && (shardCount > 1 || routerTarget != null) && program.isPlain()) {
      tryCommitDirectly(createResult());
    }
    return true;
  }

  @Override
  List<Long> addOutput(int shard, ByteReader output) {
    InsertResult result = InsertResult.readFrom(output);
    outcome.add(result);
    if (result.failure() != null) {
      // Its shard's later rows would see half of this one.
      discardRequests(shard);
    }
    return ids == null ? result.unclaimedIds() : ids.findIdsToClaim(result);
  }

  @Override
  boolean readsRowsAfterSource() {
    return true;
  }

  @Override
  List<Long> selectIdsToClaim(List<Long> writtenIds) {
    return ids == null ? writtenIds : ids.selectIdsToClaim(writtenIds, outcome);
  }

  @Override
  boolean rollBackForRepetition() {
    if (ids == null || !ids.correctIds(outcome)) {
      return false;
    }
    // The transaction keeps its locks, so the same rows are duplicates again.
    context.getTransaction().rollbackTo(savepoint);
    warnings.copyFrom(requireNonNull(evaluationWarnings));
    return true;
  }

  /**
   * Two inserts of one global key can deadlock on its global and its local entry. The router
   * repeats only a first statement, and a race is likeliest after a read that missed the key.
   */
  @Override
  boolean locksBeforeWriting() {
    return context.environment().mayHaveReadTable(table)
        && table.getGlobalIndexes().stream().anyMatch(IndexDefinition::unique);
  }

  @Override
  boolean hasFailedRow() {
    return outcome.getFailure() != null;
  }

  @Override
  StatementResult finishStatement() {
    InsertResult.Failure failure = outcome.getFailure();
    warnings.sortByRowNumber(failure == null ? Long.MAX_VALUE : failure.rowNumber());

    if (ids != null) {
      ids.releaseUnusedIds(outcome);
    }

    StatementResult result = createResult();
    if (failure == null) {
      return result;
    }
    if (result.idGenerated()) {
      context.environment().setLastInsertId(result.lastInsertId());
    }
    throw failure.error();
  }

  @Override
  void handleFailure(DatabaseException error) {
    if (IdCounter.isUncheckedRangeError(error)) {
      getStatementIds().reportUncheckedRange();
    } else if (ids != null && StatementIds.isRefusal(error)) {
      ids.reportRefusal();
    } else if (ids != null && rowCount == 1 && InsertResult.isRowError(error)) {
      ids.releaseUnusedIds(new InsertOutcome(1, new InsertResult.Failure(1, error)));
    } else if (ids != null
        && context.commit()
        && (error.hasCode(ClusterError.SCHEMA_CHANGED) || error.hasCode(ClusterError.CONFLICT))) {
      // The router repeats the statement, and its client sees no reason for a gap.
      getStatementIds().release(0);
    }
  }

  private StatementResult createResult() {
    boolean isIdVisible = RowIdColumn.getFirstVisibleColumn(table) == 0;
    return outcome.toResult(isIdVisible ? ids : null, program, insert.hasQuery());
  }

  /** Returns the number of shards. */
  private int addRequests(InsertedRows rows) {
    outcome = new InsertOutcome(rowCount, rows.failure());
    SqlType shardKeyType = table.getColumnType(table.shardKeyColumn());
    Map<Integer, List<InsertProgram.NewRow>> rowsByShard = new TreeMap<>();
    for (int index = 0; index < rows.rows().size(); index++) {
      @Nullable Object[] values = rows.rows().get(index);
      int shard =
          routerTarget != null
              ? ALL_SHARDS
              : ShardHash.getShard(
                  shardKeyType, values[table.shardKeyColumn()], context.getShardCount());
      InsertProgram.IdSource idSource =
          ids == null ? InsertProgram.IdSource.CLAIMED : ids.getSource(index);
      rowsByShard
          .computeIfAbsent(shard, _ -> new ArrayList<>())
          .add(
              new InsertProgram.NewRow(
                  index + 1,
                  RowFormat.encode(table, values),
                  idSource,
                  ids == null ? InsertProgram.IdInterval.EMPTY : ids.getInterval(index),
                  getOtherValues(index)));
    }
    rowsByShard.forEach(this::addShardRequests);
    return rowsByShard.size();
  }

  /** Returns what the update of the row at {@code index} reads of subqueries and other tables. */
  private @Nullable Object[] getOtherValues(int index) {
    if (program.update() == null || sourceRows.isEmpty()) {
      return NO_VALUES;
    }
    @Nullable Object[] sourceRow = sourceRows.get(insert.hasQuery() ? index : 0);
    return Arrays.copyOfRange(sourceRow, insert.selectedCount(), sourceRow.length);
  }

  private void addShardRequests(int shard, List<InsertProgram.NewRow> shardRows) {
    EncodedProgram encoded = insert.encodedProgram();
    @Nullable Object[] parameters = encoded.selectParameters(context.parameters());
    int maxRowCount = getRowsPerPage(encoded, table);
    int maxByteCount = getPageLimits(encoded).byteCount();
    boolean reportsFailure =
        rowCount > 1
            || (ids != null
                && (ids.locksUnclaimedId(0) || (program.assignsId() && !context.commit())));
    long checkPosition =
        ids == null ? IdCounter.NO_RANGE_USED : getStatementIds().getCheckPosition();
    for (List<InsertProgram.NewRow> page :
        splitIntoPages(shardRows, maxRowCount, maxByteCount, row -> row.rowBytes().length)) {
      addPageRequest(
          shard, InsertProgram.encodeArguments(page, parameters, reportsFailure, checkPosition));
    }
  }

  private void addPageRequest(int shard, byte[] arguments) {
    if (routerTarget == null) {
      addRequest(shard, insert.encodedProgram(), arguments);
    } else {
      memory.addBytes(arguments.length);
      addRouterWrite(
          routerTarget,
          program.isStrict(),
          (shards, output) -> program.writeRows(shards, arguments, output));
    }
  }
}
