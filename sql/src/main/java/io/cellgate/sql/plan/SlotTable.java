package io.cellgate.sql.plan;

import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Locking;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.schema.IndexDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The slots of one SELECT and of all its nested queries: their columns and computed values. */
final class SlotTable {
  private static final int MAX_TABLE_COUNT = 1024;
  private static final int MAX_CONSTANT_ROW_COUNT = 10_000;

  /** Admits the largest single join, which has 61 tables and 1,024 conjuncts. */
  private static final int MAX_JOIN_SIZE = 80_000;

  /** The search for a join order costs as much for a table as this many conjuncts. */
  private static final long CONJUNCTS_PER_TABLE = 4;

  private final Map<Integer, BoundColumn> columns = new HashMap<>();
  private final Map<Integer, BoundSubquery> subqueries = new LinkedHashMap<>();
  private final Map<Integer, Locking> lockingByFirstSlot = new HashMap<>();
  private final NavigableMap<byte[], byte[]> inlineRows = new TreeMap<>(KeyRange.KEY_ORDER);
  private final BitSet outerJoinedSlots = new BitSet();
  private final BitSet unavailableSlots = new BitSet();
  private final Deque<OpenQuery> openQueries = new ArrayDeque<>();
  private final Set<String> openViews = new HashSet<>();
  private final List<SubqueryTable> subqueryTables = new ArrayList<>();
  private final Set<BoundExpression> mergedColumns = new HashSet<>();
  private final Set<Select> volatileCommonTables = new HashSet<>();
  private final IdentityHashMap<BoundQuery, List<BoundQuery>> referencesByQuery =
      new IdentityHashMap<>();
  private final IdentityHashMap<QueryContext.CommonTable, List<BoundQuery>> referencesByTable =
      new IdentityHashMap<>();
  private int slotCount;
  private int tableCount;
  private int constantRowCount;
  private long joinSize;

  private record OpenQuery(int firstSlot, BitSet outerSlots) {}

  int getSlotCount() {
    return slotCount;
  }

  int allocateSlot() {
    return slotCount++;
  }

  int[] allocateSlots(int count) {
    return IntStream.generate(this::allocateSlot).limit(count).toArray();
  }

  /** Allocates slots for a table's columns. See {@link BoundTable} for the parameters. */
  BoundTable addTable(
      String alias,
      GuardedTable table,
      List<IndexDefinition> indexes,
      List<BoundExpression> derivedColumns) {
    // Only the table of a SELECT without FROM has no columns.
    if (table.definition().columns().isEmpty()) {
      if (++constantRowCount > MAX_CONSTANT_ROW_COUNT) {
        throw SqlError.unsupported(
            "more than %d SELECTs without FROM in a statement; split it, or use INSERT with VALUES"
                .formatted(MAX_CONSTANT_ROW_COUNT));
      }
    } else if (++tableCount > MAX_TABLE_COUNT) {
      throw SqlError.unsupported(
          "more than " + MAX_TABLE_COUNT + " tables in a statement; split it");
    }
    BoundTable bound = new BoundTable(alias, table, slotCount, false, indexes, derivedColumns);
    bound.getColumns().forEach(column -> columns.put(allocateSlot(), column));
    return bound;
  }

  /** Limits the time of planning, in which each step of a join examines each conjunct. */
  void countJoin(int joinedTableCount, int conjunctCount) {
    joinSize += (joinedTableCount - 1L) * (conjunctCount + CONJUNCTS_PER_TABLE * joinedTableCount);
    if (joinSize > MAX_JOIN_SIZE) {
      throw SqlError.unsupported(
          "joins with a total size above %d in one statement; split it".formatted(MAX_JOIN_SIZE));
    }
  }

  GuardedTable storeInlineTable(TableSource.Inline inline) {
    return InlineTables.storeTable(inline, tableCount + constantRowCount, inlineRows);
  }

  NavigableMap<byte[], byte[]> getInlineRows() {
    return inlineRows;
  }

  /** Returns null unless {@code expression} is a column of a table. */
  @Nullable BoundColumn findColumn(BoundExpression expression) {
    return expression instanceof ColumnSlot column ? columns.get(column.slot()) : null;
  }

  /** Returns false if {@code definition}, which calls RAND or UUID, is already read elsewhere. */
  boolean addVolatileCommonTable(Select definition) {
    return volatileCommonTables.add(definition);
  }

  void addCommonTableReference(QueryContext.CommonTable table, BoundQuery query) {
    List<BoundQuery> references = referencesByTable.computeIfAbsent(table, _ -> new ArrayList<>());
    references.add(query);
    referencesByQuery.put(query, references);
  }

  /**
   * Returns all references to the common table that {@code query} reads, or else only {@code
   * query}.
   */
  List<BoundQuery> getReferences(BoundQuery query) {
    return referencesByQuery.getOrDefault(query, List.of(query));
  }

  void addMergedColumns(List<BoundExpression> values) {
    mergedColumns.addAll(values);
  }

  boolean isMergedColumn(BoundExpression expression) {
    return mergedColumns.contains(expression);
  }

  /** Notes that an outer join can make the slots from {@code firstSlot} to the last one NULL. */
  void markOuterJoined(int firstSlot) {
    outerJoinedSlots.set(firstSlot, slotCount);
  }

  boolean isNullable(BoundColumn column) {
    return column.getDefinition().nullable() || outerJoinedSlots.get(column.getSlot());
  }

  /** Makes a plan that reads {@code slot} fail with error 1235. */
  void markUnavailable(int slot) {
    unavailableSlots.set(slot);
  }

  void addLocking(BoundTable table, Locking locking) {
    lockingByFirstSlot.put(table.firstSlot(), locking);
  }

  boolean hasLocking() {
    return !lockingByFirstSlot.isEmpty();
  }

  @Nullable Locking findLocking(BoundTable table) {
    return lockingByFirstSlot.get(table.firstSlot());
  }

  void addSubquery(BoundSubquery subquery) {
    subqueries.put(subquery.slot(), subquery);
  }

  Collection<BoundSubquery> getSubqueries() {
    return subqueries.values();
  }

  /** Returns the subqueries whose results {@code expression} reads. */
  List<BoundSubquery> findSubqueries(BoundExpression expression) {
    return subqueries.isEmpty()
        ? List.of()
        : Expressions.findColumnSlots(Stream.of(expression))
            .flatMap(slot -> Stream.ofNullable(subqueries.get(slot)))
            .toList();
  }

  /** Returns the slots that must be set to evaluate {@code expression} and its subqueries. */
  BitSet findSlots(BoundExpression expression) {
    return findSlots(List.of(expression));
  }

  BitSet findSlots(List<BoundExpression> expressions) {
    BitSet slots = new BitSet();
    Expressions.findColumnSlots(expressions.stream())
        .forEach(slot -> {
          BoundSubquery subquery = subqueries.get(slot);
          if (subquery == null) {
            slots.set(slot);
          } else {
            slots.or(subquery.outerSlots());
          }
        });
    if (slots.intersects(unavailableSlots)) {
      throw SqlError.unsupported("information_schema.TABLES.AUTO_INCREMENT in a nested query");
    }
    return slots;
  }

  /** Returns the mutable list of the tables that a write may not also change. */
  List<SubqueryTable> getSubqueryTables() {
    return subqueryTables;
  }

  /** Returns the mutable set of the views whose queries are being bound. */
  Set<String> getOpenViews() {
    return openViews;
  }

  /** Starts to bind a query. The result collects the earlier slots that the query reads. */
  BitSet openQuery() {
    OpenQuery query = new OpenQuery(slotCount, new BitSet());
    openQueries.push(query);
    return query.outerSlots;
  }

  void closeQuery() {
    openQueries.pop();
  }

  void recordOuterReference(BoundExpression expression) {
    BitSet slots = findSlots(expression);
    openQueries.forEach(query -> query.outerSlots.or(slots.get(0, query.firstSlot)));
  }
}
