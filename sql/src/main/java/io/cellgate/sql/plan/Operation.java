package io.cellgate.sql.plan;

import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.ParameterSlot;
import io.cellgate.sql.operator.PlanNode;
import io.cellgate.sql.operator.Subquery;
import io.cellgate.sql.program.ColumnAssignment;
import io.cellgate.sql.program.EntryProgram;
import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.program.InsertProgram;
import io.cellgate.sql.program.KeyCondition;
import io.cellgate.sql.program.Projection;
import io.cellgate.sql.program.RowChange;
import io.cellgate.sql.program.RowUpdate;
import io.cellgate.sql.program.SelectProgram;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.program.TableScan;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a {@link Plan} does. */
public sealed interface Operation {
  /** A SELECT of plain columns that can run as one call of {@code program} per key. */
  sealed interface KeyRead extends Operation {
    Route route();

    /** Returns null if the route has a global lookup. */
    @Nullable KeyTemplate keys();

    byte[] program();

    @Nullable BoundExpression limit();
  }

  /** A {@link KeyRead} by the whole primary key, or by a global unique key. */
  record PointRead(
      Route route, @Nullable KeyTemplate keys, byte[] program, @Nullable BoundExpression limit)
      implements KeyRead {}

  /** A {@code query} by a few whole primary keys. It is a {@link KeyRead} only on replicas. */
  record KeyListRead(Query query, KeyTemplate keys, byte[] program, int keyCount)
      implements KeyRead {
    private static final int MIN_KEY_LIMIT = 32;
    private static final int MAX_KEYS_PER_SHARD = 2;

    @Override
    public Route route() {
      return query.route();
    }

    @Override
    public @Nullable BoundExpression limit() {
      return null;
    }

    /** Keys that miss the cache and share a shard cost less in one scan. */
    public boolean isCheaperThanScan(int shardCount) {
      return keyCount <= Math.max(MIN_KEY_LIMIT, MAX_KEYS_PER_SHARD * shardCount);
    }
  }

  /**
   * Any other SELECT. {@code program} outputs rows of {@code projection}, or partial groups that
   * the router merges, filters by {@code having} and then projects.
   *
   * @param inlineRows if not null, the keys and rows that {@code program} runs on in the router
   */
  record Query(
      Route route,
      SelectProgram program,
      EncodedProgram encodedProgram,
      @Nullable NavigableMap<byte[], byte[]> inlineRows,
      @Nullable BoundExpression having,
      Projection projection,
      @Nullable BoundExpression limit,
      @Nullable BoundExpression offset)
      implements Operation {
    /**
     * Returns whether the result is one row of integer constants and session values, provided that
     * the statement has no parameters.
     */
    public boolean selectsShortValues() {
      if (inlineRows == null
          || program.scans().size() != 1
          // Only the one row of a SELECT without FROM has no columns.
          || !route.table().columns().isEmpty()
          || !(program.rowOutput() instanceof Projection)
          || having != null
          || limit != null
          || offset != null
          || route.constantCondition() != null
          || !program.scans().getFirst().filters().isEmpty()
          || !route.path().conditions().getFirst().equals(KeyCondition.ALL_KEYS)
          || !projection.sortKeys().isEmpty()) {
        return false;
      }
      for (BoundExpression output : projection.outputs()) {
        if (!(output instanceof ParameterSlot
            || (output instanceof Constant constant && constant.value() instanceof Long))) {
          return false;
        }
      }
      return true;
    }

    /** Returns the size of the expressions that the router evaluates for each group. */
    public long countRouterNodes() {
      return Stream.of(
              Stream.ofNullable(having),
              projection.outputs().stream(),
              projection.sortKeys().stream().map(SortKey::expression))
          .flatMap(expressions -> expressions)
          .mapToLong(expression -> Expressions.findAll(expression, BoundExpression.class).size())
          .sum();
    }
  }

  /**
   * INSERT or REPLACE. Each of {@code rows} assigns, in order, every column that is given or has a
   * default, except generated ones. With a {@code routerTarget}, the router runs {@code program}
   * for all shards.
   *
   * @param source gives the values that {@code rows} read: {@code selectedCount} of a SELECT, and
   *     then those of subqueries and other columns, which {@code program} can read too
   * @param file if not null, it replaces {@code rows}
   * @param isLoadingDump see {@link PlanOptions}
   */
  record Insert(
      InsertProgram program,
      EncodedProgram encodedProgram,
      List<List<ColumnAssignment>> rows,
      int valuesCallCount,
      @Nullable RouterTarget routerTarget,
      @Nullable WriteSource source,
      int selectedCount,
      @Nullable BoundFile file,
      boolean isLoadingDump)
      implements Operation {
    /**
     * Returns whether it is INSERT ... SELECT, whose one element of {@code rows} applies to each
     * source row, or LOAD DATA, which generates ids in the same way.
     */
    public boolean hasQuery() {
      return selectedCount > 0 || file != null;
    }
  }

  /**
   * An UPDATE or DELETE that changes rows as it finds them. With a limit, it has one shard.
   *
   * @param byKeys if not null, replaces this in a transaction of READ COMMITTED, where the router
   *     must learn which entries of a global lookup to unlock
   */
  record Modify(
      Route route,
      TableScan scan,
      EncodedProgram encodedProgram,
      @Nullable BoundExpression limit,
      @Nullable ModifyByKeys byKeys,
      boolean changesPrimaryKey)
      implements Operation {}

  /**
   * An UPDATE or DELETE that first collects the primary keys that {@code keyQuery} returns. That
   * applies ORDER BY and LIMIT across shards, and keeps a scan from meeting a row that it moved.
   */
  record ModifyByKeys(Query keyQuery, EncodedProgram encodedProgram, boolean changesPrimaryKey)
      implements Operation {}

  /**
   * An UPDATE or DELETE in which one row involves several shards, or other tables. {@code source}
   * locks and returns the whole rows of {@code tables}, and then the other values that their
   * changes read.
   *
   * @param numbersRows whether the rank of a row in {@code source} is what MySQL's messages call it
   */
  record ModifyInRouter(WriteSource source, List<ModifiedTable> tables, boolean numbersRows)
      implements Operation {}

  /**
   * A table of {@link ModifyInRouter}, whose columns start at value {@code firstValue} of a source
   * row.
   */
  record ModifiedTable(RowChange change, RouterTarget routerTarget, int firstValue) {
    /** {@code targets} are all tables that the statement changes. */
    static ModifiedTable of(
        GuardedTable table,
        @Nullable RowUpdate update,
        int firstValue,
        Collection<BoundTable> targets,
        ForeignKeyGraph foreignKeys) {
      boolean rereadsRows =
          update == null
              && targets.stream()
                  .anyMatch(target ->
                      foreignKeys
                          .findDeleteEffects(target.getDefinition())
                          .canChange(table.definition().id()));
      return new ModifiedTable(
          new RowChange(table.definition(), update, rereadsRows),
          RouterTarget.of(table, foreignKeys),
          firstValue);
    }

    public int getEndValue() {
      return firstValue + change.table().columns().size();
    }
  }

  /**
   * A SELECT as operators, which run on a worker thread of the router.
   *
   * @param outputs evaluated on each row of {@code root}
   * @param guardProgram a {@link GuardProgram} of all tables, or null if there are none
   * @param hasLimit whether the statement has a LIMIT of its own
   * @param readsSnapshot whether it reads any table without locks
   */
  record Tree(
      PlanNode root,
      List<BoundExpression> outputs,
      List<Subquery> subqueries,
      int slotCount,
      long expandedBytes,
      byte @Nullable [] guardProgram,
      boolean hasLimit,
      boolean readsSnapshot,
      boolean locks)
      implements Operation {}

  /** What the router needs to compute the writes to one table. */
  record RouterTarget(byte[] entryProgram, ForeignKeyGraph foreignKeys) {
    static RouterTarget of(GuardedTable table, ForeignKeyGraph foreignKeys) {
      return new RouterTarget(new EntryProgram(table).encode(), foreignKeys);
    }
  }

  record Explain(Plan plan) implements Operation {}

  record ExplainAnalyze(Tree tree) implements Operation {}
}
