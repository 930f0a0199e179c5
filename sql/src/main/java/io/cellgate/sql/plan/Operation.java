package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.program.ColumnAssignment;
import io.cellgate.sql.program.InsertProgram;
import io.cellgate.sql.program.Projection;
import io.cellgate.sql.program.SelectProgram;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.program.TableScan;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a {@link Plan} does. */
public sealed interface Operation {
  /** The short path of a SELECT of plain columns by the whole primary key. */
  record PointRead(Route route, byte[] program, @Nullable BoundExpression limit)
      implements Operation {}

  /**
   * A {@code query} of plain columns by a few whole primary keys. On replicas it runs as one {@code
   * pointProgram} per key.
   */
  record KeyListRead(Query query, byte[] pointProgram) implements Operation {}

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
   * default.
   */
  record Insert(
      InsertProgram program,
      EncodedProgram encodedProgram,
      List<List<ColumnAssignment>> rows,
      int valuesCallCount)
      implements Operation {}

  /** An UPDATE or DELETE that changes rows as it finds them. With a limit, it has one shard. */
  record Modify(
      Route route, TableScan scan, EncodedProgram encodedProgram, @Nullable BoundExpression limit)
      implements Operation {}

  /**
   * An UPDATE or DELETE that first collects the primary keys that {@code keyQuery} returns. That
   * applies ORDER BY and LIMIT across shards, and keeps a scan from meeting a row that it moved.
   */
  record ModifyByKeys(Query keyQuery, EncodedProgram encodedProgram) implements Operation {}

  record Explain(Plan plan) implements Operation {}
}
