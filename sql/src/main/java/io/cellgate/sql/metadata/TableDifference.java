package io.cellgate.sql.metadata;

import static io.cellgate.sql.metadata.CreateStatements.quoteIdentifier;

import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.expression.SessionTimeZone;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The clauses of up to three ALTER TABLEs that turn one definition of a table into another. MySQL
 * cannot drop and add a constraint of one name at once, so those have their own statements.
 */
final class TableDifference {
  /** The binlog's statements run in UTC. */
  static final SessionTimeZone TIME_ZONE = SessionTimeZone.UTC;

  private final TableDefinition before;
  private final TableDefinition after;

  TableDifference(TableDefinition before, TableDefinition after) {
    this.before = before;
    this.after = after;
  }

  TableDefinition getBefore() {
    return before;
  }

  TableDefinition getAfter() {
    return after;
  }

  List<String> listConstraintDrops() {
    Map<String, String> constraints = listConstraints(before);
    constraints.keySet().removeAll(listConstraints(after).keySet());
    return List.copyOf(constraints.values());
  }

  List<String> listConstraintAdditions() {
    Map<String, String> constraints = listConstraints(after);
    constraints.keySet().removeAll(listConstraints(before).keySet());
    return constraints.keySet().stream().map(definition -> "ADD " + definition).toList();
  }

  /** Returns the clause that drops each constraint, by its definition. */
  private static Map<String, String> listConstraints(TableDefinition table) {
    Map<String, String> constraints = new LinkedHashMap<>();
    for (var key : table.constraints().foreignKeys()) {
      constraints.put(
          key.toSql(table.database()), "DROP FOREIGN KEY " + quoteIdentifier(key.name()));
    }
    for (var check : table.constraints().checks()) {
      constraints.put(
          CreateStatements.formatCheck(check), "DROP CHECK " + quoteIdentifier(check.name()));
    }
    return constraints;
  }

  /** Returns the changes of columns, indexes and options. */
  List<String> listDefinitionChanges() {
    List<String> clauses = new ArrayList<>();
    addColumnChanges(clauses);
    addIndexChanges(clauses);
    if (before.collation() != after.collation()) {
      clauses.add(
          "DEFAULT CHARSET = %s COLLATE = %s"
              .formatted(after.collation().getCharacterSet(), after.collation().getName()));
    }
    if (!before.comment().equals(after.comment())) {
      clauses.add("COMMENT = " + CreateStatements.quoteString(after.comment()));
    }
    return clauses;
  }

  private void addColumnChanges(List<String> clauses) {
    // The columns that no clause has placed yet, in their old order, by their new names.
    LinkedHashMap<String, ColumnDefinition> unplaced = new LinkedHashMap<>();
    for (ColumnDefinition column : listColumns(before)) {
      ColumnDefinition successor = findSuccessor(column);
      if (successor == null) {
        clauses.add("DROP COLUMN " + quoteIdentifier(column.name()));
      } else {
        unplaced.put(successor.name(), column);
      }
    }
    String position = " FIRST";
    for (ColumnDefinition column : listColumns(after)) {
      boolean isMoved =
          !unplaced.isEmpty() && !unplaced.firstEntry().getKey().equals(column.name());
      ColumnDefinition source = unplaced.remove(column.name());
      String definition = formatColumn(column) + (isMoved ? position : "");
      if (source == null) {
        clauses.add("ADD COLUMN " + definition);
      } else if (!definition.equals(formatColumn(source))) {
        clauses.add("CHANGE COLUMN " + quoteIdentifier(source.name()) + " " + definition);
      }
      position = " AFTER " + quoteIdentifier(column.name());
    }
  }

  /** A generated column gets a new id when its inputs change. */
  private @Nullable ColumnDefinition findSuccessor(ColumnDefinition column) {
    int sameId = after.findColumnById(column.getId());
    if (sameId >= 0) {
      return after.columns().get(sameId);
    }
    int sameName = after.findColumn(column.name());
    ColumnDefinition namesake = sameName < 0 ? null : after.columns().get(sameName);
    return namesake != null
            && column.isGenerated()
            && namesake.defaultKind() == column.defaultKind()
            && before.findColumnById(namesake.getId()) < 0
        ? namesake
        : null;
  }

  private void addIndexChanges(List<String> clauses) {
    TableDefinition renamed = renameColumns();
    List<IndexDefinition> added = new ArrayList<>(listIndexes(after));
    for (IndexDefinition index : listIndexes(before)) {
      IndexDefinition kept =
          added.stream()
              .filter(candidate ->
                  (candidate.name().equals(index.name())
                          || (candidate.id() == index.id()
                              && !candidate.isDeclaredPrimary()
                              && !index.isDeclaredPrimary()))
                      && CreateStatements.formatIndex(after, candidate)
                          .equals(
                              CreateStatements.formatIndex(
                                  renamed, index.withName(candidate.name()))))
              .findFirst()
              .orElse(null);
      added.remove(kept);
      if (kept == null) {
        clauses.add(
            index.isDeclaredPrimary()
                ? "DROP PRIMARY KEY"
                : "DROP KEY " + quoteIdentifier(index.name()));
      } else if (!kept.name().equals(index.name())) {
        clauses.add(
            "RENAME KEY " + quoteIdentifier(index.name()) + " TO " + quoteIdentifier(kept.name()));
      }
    }
    added.forEach(index -> clauses.add("ADD " + CreateStatements.formatIndex(after, index)));
  }

  /** Returns the old table with the new names of its columns. A dropped column has no name. */
  private TableDefinition renameColumns() {
    List<ColumnDefinition> columns = new ArrayList<>();
    for (ColumnDefinition column : before.columns()) {
      ColumnDefinition successor = findSuccessor(column);
      columns.add(
          column.isHidden()
              ? column
              : ColumnDefinition.of(
                  successor == null ? "" : successor.name(), column.type(), true));
    }
    return new TableDefinition(
        before.id(), "", "", columns, before.indexes(), 0, before.collation(), "");
  }

  private static List<ColumnDefinition> listColumns(TableDefinition table) {
    return RowIdColumn.getVisibleColumns(table).stream().map(table.columns()::get).toList();
  }

  private static List<IndexDefinition> listIndexes(TableDefinition table) {
    return RowIdColumn.getVisibleIndexes(table).stream()
        .filter(IndexDefinition::isEstablished)
        .toList();
  }

  /** Names the collation always, since the table's default can change in the same statement. */
  private static String formatColumn(ColumnDefinition column) {
    return CreateStatements.formatColumn(column, Collation.BINARY, TIME_ZONE);
  }
}
