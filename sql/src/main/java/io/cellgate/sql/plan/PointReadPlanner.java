package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.program.KeyCondition;
import io.cellgate.sql.program.PointReadProgram;
import io.cellgate.sql.program.Projection;
import io.cellgate.sql.program.TableScan;

/**
 * Finds the queries that only copy columns of rows with known primary keys, or with one global
 * unique key.
 */
final class PointReadPlanner {
  /** Bounds the time for which one statement's requests hold an event loop. */
  private static final int MAX_LISTED_KEYS = 512;

  /** The rows of a key list are not paged, so their declared width is limited. */
  private static final int MAX_LISTED_ROW_LENGTH = 8192;

  private static final int MAX_LISTED_TOTAL_LENGTH = 32 * MAX_LISTED_ROW_LENGTH;

  private PointReadPlanner() {}

  /** Returns a cheaper equivalent of {@code query}, or else {@code query}. */
  static Operation simplifyQuery(Operation.Query query) {
    if (!copiesRowsByPrimaryKey(query)) {
      return query;
    }
    TableScan scan = query.program().scans().getFirst();
    Route route = query.route();
    boolean hasShardKey =
        scan.path().index().isPrimary()
            && scan.path().index().columns().contains(route.table().shardKeyColumn());
    if (scan.path().selectsAtMostOneRow() && (hasShardKey || route.lookup() != null)) {
      KeyTemplate keys = route.lookup() == null ? new KeyTemplate(route) : null;
      return new Operation.PointRead(route, keys, encodeProgram(query), query.limit());
    }
    int keyCount =
        (int) scan.path().conditions().stream().mapToDouble(KeyCondition::getSpanCount).sum();
    return hasShardKey && route.constantCondition() == null && isShortKeyList(query, keyCount)
        ? new Operation.KeyListRead(query, new KeyTemplate(route), encodeProgram(query), keyCount)
        : query;
  }

  private static boolean copiesRowsByPrimaryKey(Operation.Query query) {
    TableScan scan = query.program().scans().getFirst();
    return query.program().scans().size() == 1
        && (scan.path().index().isPrimary() || query.route().lookup() != null)
        && scan.path().selectsSingleKeys()
        && scan.filters().isEmpty()
        && !query.program().locking()
        && query.offset() == null
        && query.program().rowOutput() instanceof Projection projection
        && projection.outputs().stream().allMatch(ColumnSlot.class::isInstance);
  }

  private static boolean isShortKeyList(Operation.Query query, int keyCount) {
    Projection projection = query.projection();
    long rowLength = projection.outputs().stream().mapToLong(PointReadPlanner::getMaxLength).sum();
    return query.inlineRows() == null
        && query.limit() == null
        && projection.sortKeys().isEmpty()
        && !projection.distinct()
        && keyCount <= MAX_LISTED_KEYS
        && rowLength <= MAX_LISTED_ROW_LENGTH
        && keyCount * rowLength <= MAX_LISTED_TOTAL_LENGTH;
  }

  private static long getMaxLength(BoundExpression column) {
    return switch (column.type().kind()) {
      case TEXT, BLOB, JSON -> Integer.MAX_VALUE;
      default -> column.type().length();
    };
  }

  private static byte[] encodeProgram(Operation.Query query) {
    int[] columns =
        Expressions.findColumnSlots(query.projection().outputs().stream())
            .mapToInt(Integer::intValue)
            .toArray();
    return new PointReadProgram(query.program().scans().getFirst().table(), columns).encode();
  }
}
