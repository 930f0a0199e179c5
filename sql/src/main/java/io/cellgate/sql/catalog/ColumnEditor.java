package io.cellgate.sql.catalog;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.DdlStatement.Alteration;
import io.cellgate.sql.ast.DdlStatement.ColumnPosition;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the column clauses of one ALTER TABLE, in MySQL's two passes. The first drops and changes
 * columns under the names that they had before the statement, so names can be swapped. The second
 * adds and moves columns in the order of the clauses, and its AFTER uses the new names.
 */
final class ColumnEditor {
  private final TableDefinition original;
  private final Collation collation;
  private final List<Alteration> clauses;
  private final IntSupplier allocateStorageIndex;
  private final boolean convertsColumns;
  private final int firstVisibleColumn;

  /** The parts of the primary key that the statement adds, if any. */
  private final List<DdlStatement.KeyPart> addedKeyParts = new ArrayList<>();

  /** The clause that names each column of {@code original}, if any. */
  private final Map<Integer, Alteration> clausesByColumn = new HashMap<>();

  private final List<ColumnDefinition> columns;

  /**
   * {@code collation} is the table's default after the statement. {@code columns} is empty, and
   * gets the result.
   */
  ColumnEditor(
      TableDefinition original,
      List<ColumnDefinition> columns,
      Collation collation,
      List<Alteration> clauses,
      IntSupplier allocateStorageIndex) {
    this.original = original;
    this.columns = columns;
    this.collation = collation;
    this.clauses = clauses;
    this.allocateStorageIndex = allocateStorageIndex;
    convertsColumns = clauses.contains(new DdlStatement.ConvertColumns());
    firstVisibleColumn = RowIdColumn.getFirstVisibleColumn(original);
    for (Alteration clause : clauses) {
      if (clause instanceof DdlStatement.AddKey add
          && add.key().kind() == DdlStatement.KeyKind.PRIMARY) {
        addedKeyParts.addAll(add.key().parts());
      }
    }
  }

  ColumnSuccessors computeColumns(LocalDateTime statementTime, Runnable followChecks) {
    assignClauses();
    columns.addAll(original.columns().subList(0, firstVisibleColumn));
    for (int column : RowIdColumn.getVisibleColumns(original)) {
      if (!(clausesByColumn.get(column) instanceof DdlStatement.DropColumn)) {
        columns.add(changeColumn(column));
      }
    }
    for (Alteration clause : clauses) {
      if (clause instanceof DdlStatement.AddColumn add
          && !(add.ifNotExists() && findColumn(add.column().name()) >= 0)) {
        ColumnBuilder builder =
            convertColumn(
                new ColumnBuilder(
                    add.column(),
                    collation,
                    isInAddedKey(add.column().name()) || inheritsPrimaryKey(add.column().name())),
                false);
        insertColumn(
            builder
                .fillExistingRows(statementTime)
                .setStorageIndex(allocateStorageIndex.getAsInt())
                .build(),
            add.position());
      } else if (clause instanceof DdlStatement.ChangeColumn change && change.position() != null) {
        insertColumn(columns.remove(findColumn(change.column().name())), change.position());
      }
    }
    if (columns.size() == firstVisibleColumn) {
      throw SqlError.DROP_ALL_COLUMNS.toException(
          "You can't delete all columns with ALTER TABLE; use DROP TABLE instead");
    }
    ColumnSuccessors successors = new ColumnSuccessors(original, columns);
    // MySQL reports a check's dependency before a generated column's.
    followChecks.run();
    new GeneratedColumnEditor(
            original,
            columns,
            successors,
            column -> clausesByColumn.get(column) instanceof DdlStatement.ChangeColumn)
        .discardStaleValues(allocateStorageIndex);
    boolean hasPrimaryKey =
        !addedKeyParts.isEmpty()
            || RowIdColumn.getVisibleColumns(original).stream()
                .anyMatch(column -> isInRetainedKey(column) && hasSuccessor(column));
    if (hasPrimaryKey) {
      columns.removeIf(ColumnDefinition::isRowId);
    } else if (firstVisibleColumn == 0) {
      columns.addFirst(
          RowIdColumn.DEFINITION.withStorage(allocateStorageIndex.getAsInt(), List.of()));
    }
    return successors;
  }

  private boolean isInAddedKey(String columnName) {
    return addedKeyParts.stream().anyMatch(part -> part.namesColumn(columnName));
  }

  /** The key of a table with a row id can contain the shard key, but is no PRIMARY KEY. */
  private boolean isInRetainedKey(int column) {
    return firstVisibleColumn == 0
        && clauses.stream()
            .noneMatch(clause ->
                clause instanceof DdlStatement.DropKey drop
                    && drop.name().equalsIgnoreCase(IndexDefinition.PRIMARY_NAME))
        && original.getDeclaredPrimaryKey().columns().stream()
            .anyMatch(part -> KeyPartColumns.getDeclaredColumn(original, part) == column);
  }

  /** A new column inherits the indexes of a dropped one of its name. */
  private boolean hasSuccessor(int column) {
    return !(clausesByColumn.get(column) instanceof DdlStatement.DropColumn(String name))
        || clauses.stream()
            .anyMatch(clause ->
                clause instanceof DdlStatement.AddColumn add
                    && add.column().name().equalsIgnoreCase(name));
  }

  private boolean inheritsPrimaryKey(String columnName) {
    int namesake = original.findColumn(columnName);
    return clausesByColumn.get(namesake) instanceof DdlStatement.DropColumn
        && isInRetainedKey(namesake);
  }

  private void assignClauses() {
    for (Alteration clause : clauses) {
      if (clause instanceof DdlStatement.DropColumn(String name) && !assignClause(name, clause)) {
        throw SqlError.DROP_UNKNOWN_KEY.toException(
            "Can't DROP '" + name + "'; check that column/key exists");
      }
    }
    for (Alteration clause : clauses) {
      String name =
          switch (clause) {
            case DdlStatement.ChangeColumn change -> change.name();
            case DdlStatement.RenameColumn rename -> rename.name();
            case DdlStatement.SetColumnDefault set -> set.name();
            default -> null;
          };
      if (name != null && !assignClause(name, clause)) {
        throw createUnknownColumnError(
            name,
            original.findColumn(name) < firstVisibleColumn
                ? ""
                : "; an earlier clause has changed it");
      }
    }
  }

  /** Returns false if the table has no such column, or another clause names it. */
  private boolean assignClause(String columnName, Alteration clause) {
    int column = original.findColumn(columnName);
    return column >= firstVisibleColumn
        && !original.columns().get(column).isHidden()
        && clausesByColumn.putIfAbsent(column, clause) == null;
  }

  private ColumnDefinition changeColumn(int column) {
    ColumnDefinition previous = original.columns().get(column);
    Alteration clause = clausesByColumn.get(column);
    if (clause == null && !convertsColumns && !isInAddedKey(previous.name())) {
      return previous;
    }
    ColumnBuilder builder =
        switch (clause) {
          case DdlStatement.ChangeColumn change ->
              new ColumnBuilder(
                  change.column(),
                  collation,
                  isInRetainedKey(column) || isInAddedKey(change.column().name()));
          case DdlStatement.RenameColumn rename ->
              new ColumnBuilder(previous).setName(rename.newName());
          case DdlStatement.SetColumnDefault set when set.defaultValue() == null ->
              new ColumnBuilder(previous).dropDefault();
          case DdlStatement.SetColumnDefault set ->
              new ColumnBuilder(previous).setDefault(set.defaultValue());
          case null, default -> new ColumnBuilder(previous);
        };
    if (isInAddedKey(builder.build().name())) {
      builder.setNotNull();
    }
    return convertColumn(builder, !(clause instanceof DdlStatement.ChangeColumn))
        .replaceColumn(previous, allocateStorageIndex)
        .build();
  }

  private ColumnBuilder convertColumn(ColumnBuilder builder, boolean keepsCapacity) {
    return convertsColumns ? builder.convertTo(collation, keepsCapacity) : builder;
  }

  private void insertColumn(ColumnDefinition column, @Nullable ColumnPosition position) {
    String afterColumn = position == null ? null : position.afterColumn();
    if (afterColumn == null) {
      columns.add(position == null ? columns.size() : firstVisibleColumn, column);
    } else if (findColumn(afterColumn) >= 0) {
      columns.add(findColumn(afterColumn) + 1, column);
    } else {
      throw createUnknownColumnError(afterColumn, "");
    }
    TableRules.checkColumnCount(columns.size());
  }

  private int findColumn(String name) {
    return IntStream.range(firstVisibleColumn, columns.size())
        .filter(column -> columns.get(column).name().equalsIgnoreCase(name))
        .findFirst()
        .orElse(-1);
  }

  private DatabaseException createUnknownColumnError(String name, String suffix) {
    return SqlError.UNKNOWN_COLUMN.toException(
        "Unknown column '%s' in '%s'%s".formatted(name, original.name(), suffix));
  }
}
