package io.cellgate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.Locking;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.View;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.expression.VolatileFunctions;
import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.schema.IndexDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds FROM and WHERE to a {@link JoinGroup}. Simple derived tables are merged into it. */
final class FromBinder {
  private static final int MAX_TABLE_COUNT = 61;
  private static final int MAX_CONJUNCT_COUNT = 1024;

  /**
   * Merging repeats a column's expression at each use, so nested merges could grow exponentially.
   */
  private static final int MAX_MERGED_NODES = 256;

  /** A SELECT without FROM reads one row of no columns. */
  private static final TableSource NO_TABLE =
      new TableSource.Inline("", List.of(), List.of(List.of()));

  private final QueryContext context;
  private final SlotTable slots;
  private final Select.Lock lock;
  private final JoinGroup group = new JoinGroup();
  private final List<BoundTable> namedTables = new ArrayList<>();
  private final Set<String> aliases = new HashSet<>();
  private final NameScope scope;
  private int conjunctCount;

  /** How many tables merging can still add to the join. */
  private int spareTableCount;

  FromBinder(
      @Nullable TableSource source,
      @Nullable Expression where,
      Select.Lock lock,
      QueryContext context) {
    this.context = context;
    this.lock = lock;
    slots = context.slots();
    spareTableCount = MAX_TABLE_COUNT - countTables(source);
    collectAliases(source);
    scope = addSource(source == null ? NO_TABLE : source, group, false);
    LockPlanner.checkTableNames(lock, scope.tables());
    if (where != null) {
      addCondition(where, context.createResolver(scope, "where clause"), group);
    }
    // The filters include those of merged tables, and the count those of outer joins.
    slots.countJoin(group.getTables().size(), Math.max(group.filters.size(), conjunctCount));
    group.simplifyOuterJoins();
  }

  NameScope getScope() {
    return scope;
  }

  JoinGroup getGroup() {
    return group;
  }

  private static int countTables(@Nullable TableSource source) {
    return source instanceof TableSource.Join join
        ? countTables(join.left()) + countTables(join.right())
        : 1;
  }

  private void collectAliases(@Nullable TableSource source) {
    switch (source) {
      case TableSource.Table table -> aliases.add(getAlias(table));
      case TableSource.Derived derived -> aliases.add(derived.alias());
      case TableSource.Join join -> {
        collectAliases(join.left());
        collectAliases(join.right());
      }
      case null, default -> {}
    }
  }

  private static String getAlias(TableSource.Table table) {
    return table.alias() == null ? table.name().name() : table.alias();
  }

  private NameScope addSource(TableSource source, JoinGroup target, boolean isOuterJoined) {
    return switch (source) {
      case TableSource.Table table -> addNamedTable(table, target, isOuterJoined);
      case TableSource.Inline inline -> addInlineTable(inline, target);
      case TableSource.Join join -> addJoin(join, target, isOuterJoined);
      case TableSource.Derived derived -> {
        NameScope preceding = NameScope.ofTables(derived.lateral() ? namedTables : List.of());
        QueryContext nested =
            context
                .descend(preceding, context.createColumnResolver(preceding, "field list"))
                .withOrderIgnored(context.isOrderIgnored());
        BoundQuery query =
            bindTableQuery(null, () -> QueryBinder.bindQuery(derived.select(), nested));
        yield addQuery(derived.alias(), "", derived.columnNames(), query, target, isOuterJoined);
      }
      case TableSource.JsonTable table ->
          addQuery(
              table.alias(),
              "",
              List.of(),
              JsonTableBinder.bindTable(table, NameScope.ofTables(namedTables), context),
              target,
              isOuterJoined);
      case TableSource.SetOperation operation ->
          addQuery(
              "",
              "",
              List.of(),
              SetOperationBinder.bindSetOperation(operation, context),
              target,
              false);
    };
  }

  private NameScope addNamedTable(
      TableSource.Table table, JoinGroup target, boolean isOuterJoined) {
    String alias = getAlias(table);
    QueryContext.CommonTable commonTable = context.findCommonTable(table.name());
    if (commonTable != null) {
      int earlierCallCount = context.binder().getVolatileCallCount();
      BoundQuery query =
          bindTableQuery(
              null,
              () ->
                  context
                      .binder()
                      .getExpansion()
                      .bindCommonTable(
                          commonTable.definition().select(),
                          () ->
                              new CommonTableBinder(commonTable, context.depth())
                                  .bindReference(isOuterJoined)));
      if (context.binder().getVolatileCallCount() > earlierCallCount
          && !slots.addVolatileCommonTable(commonTable.definition().select())) {
        throw SqlError.unsupported("two references to a common table that calls RAND or UUID");
      }
      if (!(query instanceof BoundQuery.WorkTable)) {
        slots.addCommonTableReference(commonTable, query);
      }
      return addQuery(
          alias, "", commonTable.definition().columnNames(), query, target, isOuterJoined);
    }
    TableName name =
        new TableName(
            Catalog.resolveDatabaseName(table.name().database(), context.database()),
            table.name().name());
    if (Catalog.isInformationSchema(name.database())) {
      return addMetadataTable(name.name(), alias, target);
    }
    View view = context.binder().findView(requireNonNull(name.database()), name.name());
    if (view != null) {
      String database = view.shape().database();
      BoundQuery query = bindTableQuery(alias, () -> bindView(view, findLocking(database, alias)));
      return addQuery(alias, database, view.getColumnNames(), query, target, isOuterJoined);
    }
    GuardedTable stored = context.binder().getTable(name);
    BoundTable bound =
        addTable(
            alias,
            stored,
            BoundTable.selectIndexes(stored.definition(), table.indexHints()),
            List.of());
    Locking locking = findLocking(stored.definition().database(), alias);
    if (locking != null) {
      slots.addLocking(bound, locking);
    }
    if (context.depth() > 0) {
      slots.getSubqueryTables().add(new SubqueryTable(stored.definition().id(), alias, null));
    }
    target.members.add(new JoinGroup.Stored(bound));
    return NameScope.ofTable(bound);
  }

  /** Binds the query of a view, or of a derived or common table if {@code viewName} is null. */
  private BoundQuery bindTableQuery(@Nullable String viewName, Supplier<BoundQuery> binding) {
    List<SubqueryTable> allTables = slots.getSubqueryTables();
    int firstIndex = allTables.size();
    BoundQuery query = binding.get();
    List<SubqueryTable> tables = allTables.subList(firstIndex, allTables.size());
    // A view with * is stored as a query of a derived table.
    boolean isPartOfView = viewName != null || !slots.getOpenViews().isEmpty();
    if (isPartOfView && query instanceof QueryBlock block && block.isMergeableInMySql()) {
      if (context.depth() == 0) {
        removeJoinedTables(block.group, tables);
      }
      tables.replaceAll(table -> new SubqueryTable(table.tableId(), table.alias(), viewName));
    } else {
      tables.clear();
    }
    return query;
  }

  /**
   * The tables of a merged view become part of the statement's join, unlike those of its
   * subqueries.
   */
  private static void removeJoinedTables(JoinGroup group, List<SubqueryTable> tables) {
    for (JoinGroup.Member member : group.members) {
      switch (member) {
        case JoinGroup.Stored(BoundTable stored) ->
            tables.stream()
                .filter(table -> table.tableId() == stored.getDefinition().id())
                .findFirst()
                .ifPresent(tables::remove);
        case JoinGroup.Outer(JoinGroup nested) -> removeJoinedTables(nested, tables);
        case JoinGroup.Derived derived
            when derived.query() instanceof QueryBlock block && block.isMergeableInMySql() ->
            removeJoinedTables(block.group, tables);
        case JoinGroup.Derived _, JoinGroup.Inline _ -> {}
      }
    }
  }

  private BoundQuery bindView(View view, @Nullable Locking locking) {
    String name = view.shape().database() + "." + view.shape().name();
    view.requireReadableTables();
    if (!slots.getOpenViews().add(name)) {
      throw SqlError.RECURSIVE_VIEW.toException("`" + name + "` contains view recursion");
    }
    QueryContext viewContext =
        new QueryContext(
            context.binder(),
            slots,
            null,
            List.of(),
            null,
            view.shape().database(),
            locking,
            0,
            false);
    try {
      return context
          .binder()
          .bindInView(
              view,
              () ->
                  QueryBinder.bindQuery(
                      view.parseQuery(),
                      viewContext
                          .descend(context.depth())
                          .withOrderIgnored(context.isOrderIgnored())));
    } catch (DatabaseException e) {
      if (e.hasCode(SqlError.UNKNOWN_TABLE) || e.hasCode(SqlError.UNKNOWN_COLUMN)) {
        throw SqlError.INVALID_VIEW.toException(
            "View '%s' references invalid table(s) or column(s): %s"
                .formatted(name, e.getMessage()));
      }
      throw e;
    } finally {
      slots.getOpenViews().remove(name);
    }
  }

  private @Nullable Locking findLocking(String database, String alias) {
    Locking locking = LockPlanner.findLocking(lock, database, alias, aliases);
    return locking == null ? context.defaultLocking() : locking;
  }

  private NameScope addMetadataTable(String name, String alias, JoinGroup target) {
    NameScope names = addInlineTable(context.binder().readMetadataTable(name, alias), target);
    // Only a top-level query reads the counters from the shards.
    names.columns().stream()
        .filter(column -> column.hasName("AUTO_INCREMENT"))
        .forEach(column -> slots.markUnavailable(column.getSlot()));
    return names;
  }

  private NameScope addInlineTable(TableSource.Inline inline, JoinGroup target) {
    BoundTable bound =
        addTable(inline.alias(), slots.storeInlineTable(inline), List.of(), List.of());
    target.members.add(new JoinGroup.Inline(bound, inline));
    return NameScope.ofTable(bound);
  }

  private NameScope addQuery(
      String alias,
      String database,
      List<String> columnNames,
      BoundQuery query,
      JoinGroup target,
      boolean isOuterJoined) {
    boolean isSimple = query instanceof QueryBlock block && block.isMergeable();
    List<ResultColumn> columns =
        !isSimple && !alias.isEmpty() && query instanceof QueryBlock block
            ? DerivedTables.describeMaterialized(block)
            : query.columns();
    if (!columnNames.isEmpty() && database.isEmpty()) {
      context.binder().recordColumnOrder(columns);
    }
    GuardedTable table = DerivedTables.defineTable(alias, database, columnNames, columns);
    int addedTableCount = isSimple ? ((QueryBlock) query).group.getTables().size() - 1 : 0;
    if (isSimple
        && addedTableCount <= spareTableCount
        && query.outputs().stream().allMatch(output -> isMergeable(output, query, isOuterJoined))) {
      target.addAll(((QueryBlock) query).group);
      spareTableCount -= addedTableCount;
      slots.addMergedColumns(query.outputs());
      return NameScope.ofTable(addTable(alias, table, List.of(), query.outputs()));
    }
    int firstSlot = slots.getSlotCount();
    List<BoundExpression> columnSlots =
        IntStream.range(0, columns.size())
            .<BoundExpression>mapToObj(index ->
                ColumnSlot.ofValues(
                    firstSlot + index,
                    columns.get(index).type(),
                    List.of(query.outputs().get(index))))
            .toList();
    BoundTable bound = addTable(alias, table, List.of(), columnSlots);
    // What MySQL does not merge passes through a temporary table, which rounds quotients.
    List<BoundExpression> values =
        isSimple ? query.outputs() : QueryBinder.convertOutputs(query, query.columns());
    target.members.add(new JoinGroup.Derived(bound, query, values));
    return NameScope.ofTable(bound);
  }

  /**
   * Where an outer join finds no row, only a column of the merged tables becomes NULL by itself.
   */
  private boolean isMergeable(BoundExpression output, BoundQuery query, boolean isOuterJoined) {
    return isOuterJoined
        ? output instanceof ColumnSlot column && !query.outerSlots().get(column.slot())
        : Expressions.findAll(output, BoundExpression.class).size() <= MAX_MERGED_NODES;
  }

  private BoundTable addTable(
      String alias,
      GuardedTable table,
      List<IndexDefinition> indexes,
      List<BoundExpression> derivedColumns) {
    if (namedTables.size() == MAX_TABLE_COUNT) {
      throw SqlError.TOO_MANY_TABLES.toException(
          "Too many tables; a join can have " + MAX_TABLE_COUNT);
    }
    TableName qualifiedName = new TableName(table.definition().database(), alias);
    if (namedTables.stream().anyMatch(other -> other.hasName(qualifiedName))) {
      throw SqlError.DUPLICATE_ALIAS.toException("Not unique table/alias: '" + alias + "'");
    }
    context.binder().getExpansion().countTable(table.definition().columns().size());
    namedTables.add(slots.addTable(alias, table, indexes, derivedColumns));
    return namedTables.getLast();
  }

  private NameScope addJoin(TableSource.Join join, JoinGroup target, boolean isOuterJoined) {
    boolean isSwapped = join.type() == TableSource.JoinType.RIGHT;
    NameScope first = addSource(isSwapped ? join.right() : join.left(), target, isOuterJoined);
    boolean isOuter = join.type() != TableSource.JoinType.INNER;
    JoinGroup secondTarget = isOuter ? new JoinGroup() : target;
    int firstSlot = slots.getSlotCount();
    NameScope second =
        addSource(isSwapped ? join.left() : join.right(), secondTarget, isOuter || isOuterJoined);
    if (isOuter) {
      slots.markOuterJoined(firstSlot);
      target.members.add(new JoinGroup.Outer(secondTarget));
    }
    if (join.natural() || !join.usingColumns().isEmpty()) {
      return joinCommonColumns(join, first, second, secondTarget);
    }
    NameScope joined = isSwapped ? second.concatenate(first) : first.concatenate(second);
    if (join.condition() != null) {
      addCondition(join.condition(), context.createResolver(joined, "on clause"), secondTarget);
    }
    return joined;
  }

  /**
   * The common columns come first, with the order and values of the side that an outer join keeps.
   */
  private NameScope joinCommonColumns(
      TableSource.Join join, NameScope first, NameScope second, JoinGroup target) {
    List<String> names =
        join.natural()
            ? first.columns().stream()
                .filter(BoundColumn::isVisible)
                .map(column -> column.getDefinition().name())
                .filter(name -> second.columns().stream().anyMatch(column -> column.hasName(name)))
                .toList()
            : join.usingColumns();
    context
        .binder()
        .recordResolution(() ->
            "common columns: " + names.stream().sorted(String.CASE_INSENSITIVE_ORDER).toList());
    NameScope joined = first.concatenate(second);
    List<BoundColumn> columns = new ArrayList<>(joined.columns());
    List<BoundColumn> commonColumns = new ArrayList<>();
    for (String name : names) {
      BoundColumn firstColumn = first.getColumn(new Expression.Column(null, name), "from clause");
      BoundColumn secondColumn = second.getColumn(new Expression.Column(null, name), "from clause");
      Placeholders placeholders = new Placeholders(_ -> null);
      addCondition(
          new Expression.Binary(
              Expression.BinaryOperator.EQUAL,
              placeholders.add(firstColumn.toExpression()),
              placeholders.add(secondColumn.toExpression())),
          placeholders,
          target);
      commonColumns.add(firstColumn);
      columns.remove(secondColumn);
    }
    columns.sort(Comparator.comparing(column -> !commonColumns.contains(column)));
    return new NameScope(joined.tables(), columns);
  }

  private void addCondition(Expression condition, NameResolver resolver, JoinGroup target) {
    conjunctCount -= target.filters.size();
    target.addFilter(context.binder().bindCondition(condition, resolver));
    if (context.binder().getVolatileCallCount() > 0) {
      target.filters.replaceAll(filter -> deferIfVolatile(filter, target));
    }
    conjunctCount += target.filters.size();
    checkConjunctCount(conjunctCount);
  }

  /**
   * Makes a condition with RAND or UUID depend on every table, so that each joined row evaluates
   * it.
   */
  private static BoundExpression deferIfVolatile(BoundExpression filter, JoinGroup target) {
    if (!VolatileFunctions.isVolatile(filter)) {
      return filter;
    }
    List<BoundExpression> operands = new ArrayList<>(List.of(filter));
    target
        .getTables()
        .forEach(table ->
            table.getColumns().stream()
                .limit(1)
                .map(BoundColumn::toExpression)
                .forEach(operands::add));
    return new Call(Operator.FIRST_OPERAND, filter.type(), operands);
  }

  static void checkConjunctCount(int conjunctCount) {
    if (conjunctCount > MAX_CONJUNCT_COUNT) {
      throw SqlError.unsupported("more than " + MAX_CONJUNCT_COUNT + " conditions joined by AND");
    }
  }
}
