package io.cellgate.export;

import io.cellgate.core.shard.KeyRange;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.KeyPartColumns;
import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.Scope;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.plan.FilterPaths;
import io.cellgate.sql.plan.Route;
import io.cellgate.sql.program.AccessPath;
import io.cellgate.sql.program.ExportProgram;
import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.program.KeySpan;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One table of an export, resolved against the catalog of the cut.
 *
 * @param spansByShard the keys that each shard scans; a shard without an entry has no such row
 */
record TablePlan(ExportProgram program, Map<Integer, List<KeySpan>> spansByShard) {
  /**
   * Throws if a table, column or filter of {@code job} is invalid.
   *
   * @param sinceCatalog that of the earlier cut of an incremental export
   */
  static List<TablePlan> createAll(ExportJob job, Catalog catalog, @Nullable Catalog sinceCatalog) {
    String database = catalog.getDatabase(job.definition().database()).name();
    List<TablePlan> plans = new ArrayList<>();
    for (ExportDefinition.Table selection : job.definition().tables()) {
      if (catalog.findView(database, selection.name()) != null) {
        throw new ExportException(
            "'"
                + selection.name()
                + "' is a view; export its tables, or read it with SET read_cut");
      }
      TableDefinition table = catalog.getTable(new TableName(database, selection.name()), null);
      if (catalog.isImporting(table.id())
          || (sinceCatalog != null && sinceCatalog.isImporting(table.id()))) {
        throw new ExportException(
            "table '%s' is incomplete at a cut from during its import. Use a later cut"
                .formatted(table.name()));
      }
      if (catalog.findLock(table.id()) != null) {
        throw new ExportException(
            "table '%s' may be incomplete at this cut, because a connection that restores a dump has locked it with LOCK TABLES. Use a cut from after UNLOCK TABLES; any query of the table removes an expired lock"
                .formatted(table.name()));
      }
      TablePlan plan = createPlan(job, selection, new GuardedTable(table, catalog.getGuard(table)));
      if (sinceCatalog != null) {
        plan.checkComparable(sinceCatalog.findTable(database, table.name()), selection);
      }
      plans.add(plan);
    }
    return plans;
  }

  String getName() {
    return program.table().name();
  }

  List<ColumnDefinition> getColumns() {
    return Stream.concat(
            program.columns().stream().map(program.table().columns()::get),
            Stream.of(ExportProgram.CHANGE_COLUMN)
                .filter(_ -> program.source() == ExportProgram.Source.CHANGES))
        .toList();
  }

  /** Returns no names for a table without a primary key. */
  List<String> getKeyNames() {
    return getKeyNames(program.table());
  }

  private static List<String> getKeyNames(TableDefinition table) {
    return RowIdColumn.getFirstVisibleColumn(table) > 0
        ? List.of()
        : table.getDeclaredPrimaryKey().columns().stream()
            .map(column -> KeyPartColumns.describePart(table.columns().get(column)).text())
            .distinct()
            .toList();
  }

  List<KeyRange> getRanges(int shard) {
    return spansByShard.getOrDefault(shard, List.of()).stream().map(KeySpan::toRange).toList();
  }

  private static TablePlan createPlan(
      ExportJob job, ExportDefinition.Table selection, GuardedTable guarded) {
    TableDefinition table = guarded.definition();
    boolean isIncremental = job.sinceCut() != null;
    List<Integer> columns = selectColumns(table, selection);
    LocalDateTime now =
        LocalDateTime.ofInstant(Instant.parse(job.startTime()), ZoneOffset.UTC)
            .truncatedTo(ChronoUnit.MICROS);
    BoundExpression filter =
        selection.filter() == null
            ? null
            : new Binder(new FilterScope(table, isIncremental ? null : now))
                .bindCondition(Parser.parseExpression(selection.filter()));
    List<IndexDefinition> indexes =
        table.indexes().stream()
            .filter(index -> index.isPrimary() || (index.readable() && !isIncremental))
            .toList();
    AccessPath path =
        filter == null || !job.usesIndexes()
            ? AccessPath.ofFullScan(table)
            : FilterPaths.findPath(guarded, indexes, filter);
    ExportProgram.Source source =
        path.index().isPrimary() ? ExportProgram.Source.ROWS : ExportProgram.Source.PRIMARY_KEYS;
    Route route = new Route(table, path, null);
    return new TablePlan(
        new ExportProgram(
            table, columns, filter, isIncremental ? ExportProgram.Source.CHANGES : source),
        new Warnings()
            .callCollecting(() -> route.computeSpans(new Object[0], job.cut().shards().size())));
  }

  private static List<Integer> selectColumns(
      TableDefinition table, ExportDefinition.Table selection) {
    return selection.columns().isEmpty()
        ? RowIdColumn.getVisibleColumns(table)
        : selection.columns().stream().map(name -> getColumn(table, name)).distinct().toList();
  }

  /**
   * Throws unless the changes, applied to an export of {@code older}, give one of this table. Both
   * exports must have the same columns in the same order, and the same primary key.
   */
  private void checkComparable(@Nullable TableDefinition older, ExportDefinition.Table selection) {
    TableDefinition table = program.table();
    List<Integer> keyColumns = getKeyNames().stream().map(table::findColumn).toList();
    if (older == null || older.id() != table.id()) {
      throw createIncrementalError("it was created, renamed or truncated between the cuts");
    } else if (keyColumns.isEmpty()) {
      throw createIncrementalError("it has no primary key");
    } else if (!program.columns().containsAll(keyColumns)) {
      throw createIncrementalError("--columns must include its primary key " + getKeyNames());
    } else if (program.columns().contains(table.findColumn(ExportProgram.CHANGE_COLUMN.name()))) {
      throw createIncrementalError("it has a column named " + ExportProgram.CHANGE_COLUMN.name());
    }
    IntStream.concat(
            program.columns().stream().mapToInt(Integer::intValue), findColumns(program.filter()))
        .forEach(index -> {
          ColumnDefinition column = table.columns().get(index);
          int olderIndex = older.findColumn(column.name());
          if (olderIndex < 0
              || older.columns().get(olderIndex).storageIndex() != column.storageIndex()
              || !older.getColumnType(olderIndex).equals(column.type())
              || (program.columns().contains(index)
                  && older.columns().get(olderIndex).nullable() != column.nullable())) {
            throw createIncrementalError(
                "its column '" + column.name() + "' was added or changed between the cuts");
          }
        });
    if (!getColumnIds(older, selectColumns(older, selection))
        .equals(getColumnIds(table, program.columns()))) {
      throw createIncrementalError("a column was dropped or moved between the cuts");
    } else if (!getKeyNames(older).stream().map(table::findColumn).toList().equals(keyColumns)) {
      throw createIncrementalError("its primary key was changed between the cuts");
    }
  }

  private static List<Integer> getColumnIds(TableDefinition table, List<Integer> columns) {
    return columns.stream().map(column -> table.columns().get(column).getId()).toList();
  }

  private static IntStream findColumns(@Nullable BoundExpression expression) {
    return switch (expression) {
      case null -> IntStream.empty();
      case ColumnSlot column -> IntStream.of(column.slot());
      default -> expression.getOperands().stream().flatMapToInt(TablePlan::findColumns);
    };
  }

  private ExportException createIncrementalError(String cause) {
    return new ExportException(
        "--since cannot export table '%s': %s. Export it without --since"
            .formatted(getName(), cause));
  }

  private static int getColumn(TableDefinition table, String name) {
    int column = table.findColumn(name);
    if (column < RowIdColumn.getFirstVisibleColumn(table)) {
      throw SqlError.UNKNOWN_COLUMN.toException(
          "Unknown column '" + name + "' in table '" + table.name() + "'");
    }
    return column;
  }

  /** {@code now} is null in an incremental export, whose filter must mean the same at both cuts. */
  private record FilterScope(TableDefinition table, @Nullable LocalDateTime now) implements Scope {
    @Override
    public @Nullable BoundExpression resolve(Expression node) {
      if (!(node instanceof Expression.Column name)) {
        return null;
      }
      TableName qualifier = name.table();
      int column =
          getColumn(
              table,
              qualifier == null || qualifier.name().equalsIgnoreCase(table.name())
                  ? name.name()
                  : qualifier.name() + "." + name.name());
      return new ColumnSlot(column, table.getColumnType(column));
    }

    @Override
    public BoundExpression bindSessionValue(SessionValue value) {
      if (value != SessionValue.NOW) {
        throw SqlError.unsupported(value + " in the filter of an export");
      }
      if (now == null) {
        throw SqlError.unsupported("NOW() in the filter of an export with --since; use a constant");
      }
      return new Constant(now, value.getType());
    }
  }
}
