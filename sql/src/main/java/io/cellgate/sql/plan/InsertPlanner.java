package io.cellgate.sql.plan;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Expression.Column;
import io.cellgate.sql.ast.Expression.InsertedValue;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.program.ColumnAssignment;
import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.program.InsertProgram;
import io.cellgate.sql.program.RowUpdate;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans INSERT and REPLACE. The router computes the rows, and each shard checks their keys. */
final class InsertPlanner {
  private static final String CLAUSE = "field list";

  private final Statement.Insert insert;
  private final NameScope targetScope;
  private final StatementBinder binder;
  private final GuardedTable table;
  private final int columnCount;
  private final AssignmentBinder assignments;
  private final Set<Expression> valuesCalls = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Null until an assignment needs a value of another table. */
  private @Nullable SourceValues sourceValues;

  /** Whether the query of INSERT ... SELECT names the target table, at any depth. */
  private boolean readsTarget;

  private boolean isQueryGrouped;

  InsertPlanner(Statement.Insert insert, StatementBinder binder) {
    this.insert = insert;
    this.binder = binder;
    FromClause from =
        new FromClause(new TableSource.Table(insert.table(), null, List.of()), null, binder);
    table = from.getTables().getFirst().table();
    columnCount = from.getSlotCount();
    targetScope = from.getScope();
    assignments = new AssignmentBinder(targetScope, binder);
  }

  Plan createPlan() {
    List<Integer> columns = getInsertedColumns();
    List<List<ColumnAssignment>> rows = new ArrayList<>();
    if (insert.query() != null) {
      rows.add(bindSelectedRow(columns, insert.query()));
    }
    for (var values : insert.rows()) {
      boolean usesDefaults = values.isEmpty() && insert.columns().isEmpty();
      if (values.size() != columns.size() && !usesDefaults) {
        throw SqlError.VALUE_COUNT_MISMATCH.toException(
            "Column count doesn't match value count at row " + (rows.size() + 1));
      }
      rows.add(bindRow(columns, values, this::resolveInValues));
    }
    RowUpdate update =
        insert.onDuplicateKey().isEmpty()
            ? null
            : assignments.bindUpdate(insert.onDuplicateKey(), this::resolveInUpdate);
    ForeignKeyGraph foreignKeys = binder.getForeignKeys();
    TableDefinition definition = table.definition();
    if (update != null
        && insert.mode() == Statement.Insert.Mode.IGNORE
        && update.canChangeAny(foreignKeys.getReferencedColumns(definition))) {
      throw SqlError.unsupported(
          "INSERT IGNORE whose ON DUPLICATE KEY UPDATE assigns a referenced key; omit IGNORE");
    }
    boolean involvesOtherShards =
        definition.hasRemoteEntries()
            || !foreignKeys.getEdgesToParents(definition).isEmpty()
            || (insert.mode() == Statement.Insert.Mode.REPLACE
                && !foreignKeys.getEdgesToChildren(definition).isEmpty())
            || (update != null
                && update.canChangeAny(foreignKeys.getReferencedColumns(definition)));
    WriteSource source = planSource();
    InsertProgram program = new InsertProgram(table, insert.mode(), update);
    EncodedProgram encodedProgram =
        EncodedProgram.of(
            program.encode(), update == null ? List.of() : update.getExpressions().toList());
    return binder.createPlan(
        List.of(),
        Plan.Access.WRITE,
        new Operation.Insert(
            program,
            encodedProgram,
            rows,
            valuesCalls.size(),
            involvesOtherShards ? Operation.RouterTarget.of(table, foreignKeys) : null,
            source,
            insert.query() == null ? 0 : columns.size(),
            insert.file() == null
                ? null
                : new FileBinder(insert.file(), definition, assignments).bindFile(),
            binder.getOptions().isLoadingDump()));
  }

  private List<Integer> getInsertedColumns() {
    if (insert.columns().isEmpty()) {
      return RowIdColumn.getVisibleColumns(table.definition());
    }
    Set<Integer> columns = new LinkedHashSet<>();
    for (String name : insert.columns()) {
      if (!columns.add(assignments.getColumnIndex(new Column(null, name)))) {
        throw SqlError.COLUMN_SPECIFIED_TWICE.toException("Column '" + name + "' specified twice");
      }
    }
    return List.copyOf(columns);
  }

  private List<ColumnAssignment> bindSelectedRow(List<Integer> columns, Select query) {
    QueryContext context = QueryContext.ofStatement(binder, null);
    QueryBlock block = QueryBinder.bindStatement(query, context);
    // The first reference is the target itself.
    readsTarget = binder.countReferences(table.definition().id()) > 1;
    isQueryGrouped = block.isGrouped();
    InsertRounding rounding = new InsertRounding(block, readsTarget);
    List<BoundExpression> outputs = block.outputs();
    if (outputs.size() != columns.size()) {
      throw SqlError.VALUE_COUNT_MISMATCH.toException(
          "Column count doesn't match value count at row 1");
    }
    Placeholders placeholders = new Placeholders(_ -> null);
    List<Expression> values =
        IntStream.range(0, outputs.size())
            .mapToObj(index ->
                placeholders.add(
                    outputs.get(index).isConstant()
                        ? outputs.get(index)
                        : rounding.roundValue(new ColumnSlot(index, outputs.get(index).type()))))
            .toList();
    return bindRow(columns, values, placeholders);
  }

  /**
   * Generated ids and duplicates depend on the order of the rows, which in a scan of InnoDB is the
   * primary key's.
   */
  private Select orderByPrimaryKey(Select query) {
    if (!query.orderBy().isEmpty()
        || query.distinct()
        || isQueryGrouped
        || !(query.from() instanceof TableSource.Table)
        || (table.definition().findAutoIncrementColumn() < 0
            && insert.mode() == Statement.Insert.Mode.INSERT
            && insert.onDuplicateKey().isEmpty())) {
      return query;
    }
    BoundTable scanned =
        getSourceValues().getScope().tables().stream()
            .filter(BoundTable::isStored)
            .findFirst()
            .orElse(null);
    if (scanned == null) {
      return query;
    }
    return query.withFinalClauses(
        JoinedModifyPlanner.orderByPrimaryKey(scanned),
        query.limit(),
        query.offset(),
        query.lock());
  }

  private @Nullable WriteSource planSource() {
    Select query = insert.query() == null ? null : orderByPrimaryKey(insert.query());
    if (sourceValues == null || sourceValues.getItems().isEmpty()) {
      return query == null ? null : planQuery(query);
    }
    Select select =
        query == null
            ? new Select(
                false,
                sourceValues.getItems(),
                null,
                null,
                List.of(),
                null,
                List.of(),
                null,
                null,
                Select.Lock.NONE,
                0)
            : query.withItems(
                Stream.concat(query.items().stream(), sourceValues.getItems().stream()).toList());
    if (select.distinct()) {
      throw SqlError.unsupported(
          "SELECT DISTINCT whose ON DUPLICATE KEY UPDATE reads other tables; use a derived table");
    }
    return planQuery(select);
  }

  private WriteSource planQuery(Select select) {
    if (readsTarget) {
      binder.markBuffered(select);
    }
    return WriteSource.plan(select, binder, insert.query() == null);
  }

  /** As in MySQL, an update cannot read the columns of a query with groups or a set operation. */
  private SourceValues getSourceValues() {
    if (sourceValues == null) {
      Select query = insert.query();
      QueryContext context = QueryContext.ofStatement(binder, null);
      boolean showsColumns =
          query != null && !isQueryGrouped && !(query.from() instanceof TableSource.SetOperation);
      sourceValues =
          new SourceValues(
              showsColumns ? requireNonNull(query).from() : null,
              query == null ? context : QueryBinder.addCommonTables(query, context));
      sourceValues.addInsertTarget(table.definition(), insert.rows().size());
    }
    return sourceValues;
  }

  private @Nullable BoundExpression resolveInUpdate(Expression node) {
    int firstSlot = 2 * columnCount;
    if (SubqueryBinder.hasSubquery(node)) {
      try {
        return getSourceValues().addValue(node, firstSlot, this::isSourceColumn);
      } catch (DatabaseException error) {
        throw error.hasCode(SqlError.UNKNOWN_COLUMN)
            ? SqlError.unsupported(
                "a subquery in ON DUPLICATE KEY UPDATE that reads the existing row: "
                    + error.getMessage())
            : error;
      }
    }
    if (insert.query() != null && node instanceof Column name && isSourceColumn(name)) {
      return getSourceValues().addValue(node, firstSlot);
    }
    return resolveInsertedValue(node);
  }

  /** Throws error 1052 if {@code name} can also mean a column of the target. */
  private boolean isSourceColumn(Column name) {
    NameScope sourceScope = getSourceValues().getScope();
    if (sourceScope.findColumn(name, CLAUSE) == null) {
      return false;
    }
    if (sourceScope.hasExactColumn(name) != targetScope.hasExactColumn(name)) {
      return sourceScope.hasExactColumn(name);
    }
    if (targetScope.findColumn(name, CLAUSE) != null) {
      throw NameScope.createAmbiguityError(name, CLAUSE);
    }
    return true;
  }

  private List<ColumnAssignment> bindRow(
      List<Integer> columns, List<Expression> values, NameResolver resolver) {
    List<ColumnAssignment> row = new ArrayList<>(columnCount);
    BitSet assignedColumns = new BitSet(columnCount);
    for (int index = 0; index < values.size(); index++) {
      int column = columns.get(index);
      assignedColumns.set(column);
      // mariadb-dump writes the values of generated columns too.
      Expression value =
          binder.getOptions().isLoadingDump()
                  && table.definition().columns().get(column).isGenerated()
              ? new Expression.Default()
              : values.get(index);
      if (assignments.isAssignable(column, value)) {
        row.add(new ColumnAssignment(column, assignments.bindValue(column, value, resolver)));
      }
    }
    for (int column = 0; column < columnCount; column++) {
      ColumnDefinition definition = table.definition().columns().get(column);
      if (!assignedColumns.get(column) && definition.hasDefault() && !definition.isGenerated()) {
        row.add(new ColumnAssignment(column, assignments.bindDefault(column)));
      }
    }
    return row;
  }

  private @Nullable BoundExpression resolveInValues(Expression node) {
    if (SubqueryBinder.hasSubquery(node)) {
      return getSourceValues().addValue(node, 0);
    }
    if (node instanceof Column name) {
      String columnName = table.definition().columns().get(assignments.getColumnIndex(name)).name();
      throw SqlError.unsupported("reading the column '" + columnName + "' in VALUES");
    }
    return null;
  }

  private @Nullable BoundExpression resolveInsertedValue(Expression node) {
    if (!(node instanceof InsertedValue(String name, boolean usesRowAlias))) {
      return null;
    }
    if (!usesRowAlias) {
      valuesCalls.add(node);
    }
    int column = assignments.getColumnIndex(new Column(null, name));
    if (usesRowAlias && !getInsertedColumns().contains(column)) {
      throw SqlError.UNKNOWN_COLUMN.toException(
          "Unknown column '"
              + name
              + "' in 'field list': the row alias has only the inserted columns");
    }
    return new ColumnSlot(columnCount + column, table.definition().getColumnType(column));
  }
}
