package io.cellgate.sql.plan;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Operator;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables that one program joins, and the conditions that their rows must satisfy. */
final class FromClause {
  private final List<BoundTable> tables;
  private final List<BoundExpression> filters;
  private final List<List<BoundExpression>> joinConditions;
  private final @Nullable NavigableMap<byte[], byte[]> inlineRows;
  private final IdentityHashMap<BoundExpression, List<Integer>> slotsByExpression =
      new IdentityHashMap<>();
<<<<<<< HEAD
  private final TimeLookups timeLookups = new TimeLookups();
  private int inlineTableCount;
  private final NameScope scope;
||||||| 8202c94b
  private int inlineTableCount;
  private final NameScope scope;
=======
  private int firstTableIndex = -1;
>>>>>>> patch

  /** The slots of {@code tables} start at 0. */
  FromClause(
      List<BoundTable> tables,
      List<BoundExpression> filters,
      List<List<BoundExpression>> joinConditions,
      @Nullable NavigableMap<byte[], byte[]> inlineRows) {
    this.tables = tables;
    this.filters = new ArrayList<>(filters);
    this.joinConditions = joinConditions;
    this.inlineRows = inlineRows;
  }

  /** Binds the one table of a write, with a condition that has no subquery. */
  FromClause(TableSource.Table source, @Nullable Expression where, StatementBinder binder) {
    this(List.of(BoundTable.bindStored(source, binder)), List.of(), List.of(List.of()), null);
    if (where != null) {
      addFilter(binder.bindCondition(where, getScope().createResolver("where clause")));
      FromBinder.checkConjunctCount(filters.size());
    }
  }

  NameScope getScope() {
    return NameScope.ofTables(tables);
  }

  /** Makes the join start at table {@code tableIndex}, unless an earlier call has chosen one. */
  void setFirstTable(int tableIndex) {
    firstTableIndex = firstTableIndex < 0 ? tableIndex : firstTableIndex;
  }

  boolean canStartAt(int tableIndex) {
    return firstTableIndex < 0 ? !tables.get(tableIndex).outer() : tableIndex == firstTableIndex;
  }

  List<BoundTable> getTables() {
    return tables;
  }

  int getSlotCount() {
    return tables.isEmpty() ? 0 : tables.getLast().getEndSlot();
  }

  /** Returns the conjuncts of WHERE and of the conditions of inner joins. */
  List<BoundExpression> getFilters() {
    return filters;
  }

  void addFilter(BoundExpression condition) {
    filters.addAll(Expressions.flattenOperands(condition, Operator.AND));
  }

  /**
   * Applies {@link TimeLookups} and {@link IntegerLookups}, as only a SELECT does. If it {@code
   * hasMinOrMax}, MySQL can take the result from an index and check no condition.
   */
  void convertLookups(boolean hasMinOrMax) {
    for (int index = 0; index < tables.size(); index++) {
      BoundTable table = tables.get(index);
      timeLookups.convertConjuncts(filters, table, false);
      if (table.outer()) {
        timeLookups.convertConjuncts(joinConditions.get(index), table, true);
        IntegerLookups.convertConjuncts(joinConditions.get(index), table, false);
      } else {
        IntegerLookups.convertConjuncts(filters, table, !hasMinOrMax);
      }
    }
  }

  /** Returns the conjuncts of the LEFT JOIN whose right side is table {@code tableIndex}. */
  List<BoundExpression> getJoinConditions(int tableIndex) {
    return joinConditions.get(tableIndex);
  }

  /** Returns null if the tables are stored on shards. */
  @Nullable NavigableMap<byte[], byte[]> getInlineRows() {
    return inlineRows;
  }

  int findTableIndex(int slot) {
    int index = 0;
    while (!tables.get(index).containsSlot(slot)) {
      index++;
    }
    return index;
  }

  /** Cached, since the search for a join order asks about each condition many times. */
  List<Integer> getColumnSlots(BoundExpression expression) {
    return slotsByExpression.computeIfAbsent(
        expression, _ -> Expressions.findColumnSlots(Stream.of(expression)).distinct().toList());
  }

  /** Returns a mask with bit i set if {@code expression} reads table i. */
  int getTableMask(BoundExpression expression) {
    int mask = 0;
    for (int slot : getColumnSlots(expression)) {
      mask |= 1 << findTableIndex(slot);
    }
    return mask;
  }
<<<<<<< HEAD

  /**
   * A LEFT JOIN whose rows of NULLs the filters reject is an inner join, which can be reordered.
   */
  private void simplifyOuterJoins() {
    // The conditions of a simplified join become filters, which can simplify earlier joins.
    for (int index = tables.size() - 1; index > 0; index--) {
      BoundTable table = tables.get(index);
      if (table.outer() && filters.stream().anyMatch(filter -> rejectsNulls(filter, table))) {
        tables.set(index, table.toInner());
        filters.addAll(joinConditions.set(index, List.of()));
      }
    }
  }

  private static boolean rejectsNulls(BoundExpression filter, BoundTable table) {
    if (!(filter instanceof Call call)) {
      return false;
    }
    List<BoundExpression> operands =
        switch (call.operator()) {
          case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> call.operands();
          case IN, LIKE -> call.operands().subList(0, 1);
          default -> List.of();
        };
    return operands.stream()
        .anyMatch(
            operand -> operand instanceof ColumnSlot column && table.containsSlot(column.slot()));
  }

  private NameScope addSource(TableSource source, boolean outer) {
    return switch (source) {
      case TableSource.Table table -> {
        GuardedTable stored = binder.getTable(table.name());
        String alias = table.alias() == null ? table.name().name() : table.alias();
        yield addTable(
            alias, stored, outer, selectIndexes(stored.definition(), table.indexHints()));
      }
      case TableSource.Inline inline -> {
        GuardedTable table = InlineTables.storeTable(inline, inlineTableCount++, inlineRows);
        yield addTable(inline.alias(), table, outer, List.of());
      }
      case TableSource.Join join -> {
        if (outer) {
          throw SqlError.unsupported("a nested join as the right side of LEFT JOIN");
        }
        yield addJoin(join);
      }
      case TableSource.Derived _ -> throw SqlError.unsupported("subqueries in FROM");
    };
  }

  private NameScope addTable(
      String alias, GuardedTable table, boolean outer, List<IndexDefinition> indexes) {
    if (tables.size() == MAX_TABLE_COUNT) {
      throw SqlError.TOO_MANY_TABLES.toException(
          "Too many tables; a join can have " + MAX_TABLE_COUNT);
    }
    TableName qualifiedName = new TableName(table.definition().database(), alias);
    if (tables.stream().anyMatch(other -> other.hasName(qualifiedName))) {
      throw SqlError.DUPLICATE_ALIAS.toException("Not unique table/alias: '" + alias + "'");
    }
    BoundTable bound = new BoundTable(alias, table, getSlotCount(), outer, indexes);
    tables.add(bound);
    joinConditions.add(new ArrayList<>());
    return NameScope.ofTable(bound);
  }

  private NameScope addJoin(TableSource.Join join) {
    boolean isLeftJoin = join.type() == TableSource.JoinType.LEFT;
    NameScope left = addSource(join.left(), false);
    NameScope right = addSource(join.right(), isLeftJoin);
    List<BoundColumn> columns = new ArrayList<>(left.columns());
    columns.addAll(right.columns());
    NameScope joined =
        new NameScope(
            Stream.concat(left.tables().stream(), right.tables().stream()).toList(), columns);
    List<BoundExpression> conditions = isLeftJoin ? joinConditions.getLast() : filters;
    if (join.condition() != null) {
      conditions.addAll(bindConjuncts(join.condition(), joined, "on clause"));
    }
    List<BoundColumn> commonColumns = new ArrayList<>();
    for (String name : join.usingColumns()) {
      BoundColumn leftColumn = left.getColumn(new Column(null, name), "from clause");
      BoundColumn rightColumn = right.getColumn(new Column(null, name), "from clause");
      var equality =
          new Binary(BinaryOperator.EQUAL, qualifyName(leftColumn), qualifyName(rightColumn));
      conditions.addAll(bindConjuncts(equality, joined, "from clause"));
      commonColumns.add(leftColumn);
      columns.remove(rightColumn);
    }
    // The common columns come first, in the order of the left side.
    columns.sort(Comparator.comparing(column -> !commonColumns.contains(column)));
    return joined;
  }

  private List<BoundExpression> bindConjuncts(
      Expression condition, NameScope names, String clause) {
    Binder clauseBinder = binder.createBinder(names.createResolver(clause));
    List<BoundExpression> conjuncts =
        Expressions.flattenOperands(clauseBinder.bindCondition(condition), Operator.AND);
    timeLookups.recordConjuncts(conjuncts, clauseBinder);
    return conjuncts;
  }

  private static Column qualifyName(BoundColumn column) {
    BoundTable table = column.table();
    return new Column(
        new TableName(table.getDefinition().database(), table.alias()),
        column.getDefinition().name());
  }

  private static List<IndexDefinition> selectIndexes(
      TableDefinition table, List<TableSource.IndexHint> hints) {
    List<IndexDefinition> ignored = new ArrayList<>();
    List<IndexDefinition> named = new ArrayList<>();
    for (TableSource.IndexHint hint : hints) {
      hint.indexNames()
          .forEach(name -> (hint.ignored() ? ignored : named).add(getIndex(table, name)));
    }
    boolean usesAll = hints.stream().allMatch(TableSource.IndexHint::ignored);
    return table.indexes().stream()
        .filter(index -> index.readable() && !ignored.contains(index))
        .filter(index -> usesAll || named.contains(index))
        .toList();
  }

  private static IndexDefinition getIndex(TableDefinition table, String name) {
    return table.indexes().stream()
        .filter(index -> index.readable() && index.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() ->
            SqlError.UNKNOWN_INDEX.toException(
                "Key '%s' doesn't exist in table '%s'".formatted(name, table.name())));
  }
||||||| 8202c94b

  /**
   * A LEFT JOIN whose rows of NULLs the filters reject is an inner join, which can be reordered.
   */
  private void simplifyOuterJoins() {
    // The conditions of a simplified join become filters, which can simplify earlier joins.
    for (int index = tables.size() - 1; index > 0; index--) {
      BoundTable table = tables.get(index);
      if (table.outer() && filters.stream().anyMatch(filter -> rejectsNulls(filter, table))) {
        tables.set(index, table.toInner());
        filters.addAll(joinConditions.set(index, List.of()));
      }
    }
  }

  private static boolean rejectsNulls(BoundExpression filter, BoundTable table) {
    if (!(filter instanceof Call call)) {
      return false;
    }
    List<BoundExpression> operands =
        switch (call.operator()) {
          case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> call.operands();
          case IN, LIKE -> call.operands().subList(0, 1);
          default -> List.of();
        };
    return operands.stream()
        .anyMatch(
            operand -> operand instanceof ColumnSlot column && table.containsSlot(column.slot()));
  }

  private NameScope addSource(TableSource source, boolean outer) {
    return switch (source) {
      case TableSource.Table table -> {
        GuardedTable stored = binder.getTable(table.name());
        String alias = table.alias() == null ? table.name().name() : table.alias();
        yield addTable(
            alias, stored, outer, selectIndexes(stored.definition(), table.indexHints()));
      }
      case TableSource.Inline inline -> {
        GuardedTable table = InlineTables.storeTable(inline, inlineTableCount++, inlineRows);
        yield addTable(inline.alias(), table, outer, List.of());
      }
      case TableSource.Join join -> {
        if (outer) {
          throw SqlError.unsupported("a nested join as the right side of LEFT JOIN");
        }
        yield addJoin(join);
      }
      case TableSource.Derived _ -> throw SqlError.unsupported("subqueries in FROM");
    };
  }

  private NameScope addTable(
      String alias, GuardedTable table, boolean outer, List<IndexDefinition> indexes) {
    if (tables.size() == MAX_TABLE_COUNT) {
      throw SqlError.TOO_MANY_TABLES.toException(
          "Too many tables; a join can have " + MAX_TABLE_COUNT);
    }
    TableName qualifiedName = new TableName(table.definition().database(), alias);
    if (tables.stream().anyMatch(other -> other.hasName(qualifiedName))) {
      throw SqlError.DUPLICATE_ALIAS.toException("Not unique table/alias: '" + alias + "'");
    }
    BoundTable bound = new BoundTable(alias, table, getSlotCount(), outer, indexes);
    tables.add(bound);
    joinConditions.add(new ArrayList<>());
    return NameScope.ofTable(bound);
  }

  private NameScope addJoin(TableSource.Join join) {
    boolean isLeftJoin = join.type() == TableSource.JoinType.LEFT;
    NameScope left = addSource(join.left(), false);
    NameScope right = addSource(join.right(), isLeftJoin);
    List<BoundColumn> columns = new ArrayList<>(left.columns());
    columns.addAll(right.columns());
    NameScope joined =
        new NameScope(
            Stream.concat(left.tables().stream(), right.tables().stream()).toList(), columns);
    List<BoundExpression> conditions = isLeftJoin ? joinConditions.getLast() : filters;
    if (join.condition() != null) {
      conditions.addAll(bindConjuncts(join.condition(), joined, "on clause"));
    }
    List<BoundColumn> commonColumns = new ArrayList<>();
    for (String name : join.usingColumns()) {
      BoundColumn leftColumn = left.getColumn(new Column(null, name), "from clause");
      BoundColumn rightColumn = right.getColumn(new Column(null, name), "from clause");
      var equality =
          new Binary(BinaryOperator.EQUAL, qualifyName(leftColumn), qualifyName(rightColumn));
      conditions.addAll(bindConjuncts(equality, joined, "from clause"));
      commonColumns.add(leftColumn);
      columns.remove(rightColumn);
    }
    // The common columns come first, in the order of the left side.
    columns.sort(Comparator.comparing(column -> !commonColumns.contains(column)));
    return joined;
  }

  private List<BoundExpression> bindConjuncts(
      Expression condition, NameScope names, String clause) {
    return Expressions.flattenOperands(
        binder.bindCondition(condition, names.createResolver(clause)), Operator.AND);
  }

  private static Column qualifyName(BoundColumn column) {
    BoundTable table = column.table();
    return new Column(
        new TableName(table.getDefinition().database(), table.alias()),
        column.getDefinition().name());
  }

  private static List<IndexDefinition> selectIndexes(
      TableDefinition table, List<TableSource.IndexHint> hints) {
    List<IndexDefinition> ignored = new ArrayList<>();
    List<IndexDefinition> named = new ArrayList<>();
    for (TableSource.IndexHint hint : hints) {
      hint.indexNames()
          .forEach(name -> (hint.ignored() ? ignored : named).add(getIndex(table, name)));
    }
    boolean usesAll = hints.stream().allMatch(TableSource.IndexHint::ignored);
    return table.indexes().stream()
        .filter(index -> index.readable() && !ignored.contains(index))
        .filter(index -> usesAll || named.contains(index))
        .toList();
  }

  private static IndexDefinition getIndex(TableDefinition table, String name) {
    return table.indexes().stream()
        .filter(index -> index.readable() && index.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() ->
            SqlError.UNKNOWN_INDEX.toException(
                "Key '%s' doesn't exist in table '%s'".formatted(name, table.name())));
  }
=======
>>>>>>> patch
}
