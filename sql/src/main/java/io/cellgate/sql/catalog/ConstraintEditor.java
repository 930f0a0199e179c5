package io.cellgate.sql.catalog;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.schema.CheckConstraint;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.ForeignKey;
import io.cellgate.sql.schema.RowExpression;
import io.cellgate.sql.schema.TableConstraints;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The CHECK constraints and foreign keys of one table while a statement changes them. */
final class ConstraintEditor {
  private static final String CHECK_INFIX = "_chk_";
  private static final String FOREIGN_KEY_INFIX = "_ibfk_";

  private final TableDefinition original;
  private final List<CheckConstraint> checks;
  private final List<ForeignKey> foreignKeys;

  ConstraintEditor(TableDefinition original) {
    this.original = original;
    checks = new ArrayList<>(original.constraints().checks());
    foreignKeys = new ArrayList<>(original.constraints().foreignKeys());
  }

  TableConstraints build(List<String> implicitIndexes) {
    return new TableConstraints(checks, foreignKeys, implicitIndexes);
  }

  /**
   * For CREATE TABLE ... LIKE, which copies no foreign key and generates the names of the checks.
   */
  void detachCopy(String tableName) {
    foreignKeys.clear();
    for (int index = 0; index < checks.size(); index++) {
      CheckConstraint check = checks.get(index);
      checks.set(
          index,
          new CheckConstraint(
              tableName + CHECK_INFIX + (index + 1), check.condition(), check.enforced()));
    }
  }

  /** Generated names and references to the table itself follow its name. */
  void renameTable(TableDefinition table, String newDatabase, String newName) {
    checks.replaceAll(check ->
        new CheckConstraint(
            replacePrefix(check.name(), table.name(), newName, CHECK_INFIX),
            check.condition(),
            check.enforced()));
    foreignKeys.replaceAll(key ->
        (key.refersTo(table) ? key.withParent(newDatabase, newName, key.parentColumns()) : key)
            .withChild(
                replacePrefix(key.name(), table.name(), newName, FOREIGN_KEY_INFIX),
                key.columns()));
  }

  void replaceForeignKey(ForeignKey key, ForeignKey replacement) {
    foreignKeys.set(foreignKeys.indexOf(key), replacement);
  }

  void dropCheck(String name) {
    checks.remove(getCheck(name));
  }

  void dropForeignKey(String name) {
    if (!foreignKeys.removeIf(key -> key.name().equalsIgnoreCase(name))) {
      throw SqlError.DROP_UNKNOWN_KEY.toException(
          "Can't DROP '" + name + "'; check that column/key exists");
    }
  }

  /** Applies DROP CONSTRAINT, or returns false if no check or foreign key has {@code name}. */
  boolean dropConstraint(String name, boolean namesUniqueKey) {
    boolean isCheck = checks.removeIf(check -> check.name().equalsIgnoreCase(name));
    boolean isForeignKey = foreignKeys.removeIf(key -> key.name().equalsIgnoreCase(name));
    if ((isCheck && isForeignKey) || (namesUniqueKey && (isCheck || isForeignKey))) {
      throw SqlError.AMBIGUOUS_CONSTRAINT.toException(
          "Table has multiple constraints with the name '"
              + name
              + "'. Use constraint specific 'DROP' clause.");
    }
    return isCheck || isForeignKey;
  }

  void setEnforced(DdlStatement.SetCheckEnforced clause) {
    CheckConstraint check = getCheck(clause.name());
    checks.set(
        checks.indexOf(check),
        new CheckConstraint(check.name(), check.condition(), clause.enforced()));
  }

  /** Applies to the checks the drops and renames that have led to {@code alteredColumns}. */
  void followCheckedColumns(List<ColumnDefinition> alteredColumns) {
    checks.removeIf(check -> isDroppedWithColumn(check, alteredColumns));
  }

  /**
   * Applies to the foreign keys the drops and renames of columns that have led to {@code altered}.
   */
  void followColumns(TableDefinition altered) {
    foreignKeys.replaceAll(key -> {
      List<String> columns =
          key.columns().stream()
              .map(name ->
                  findNewName(original, altered, name)
                      .orElseThrow(() ->
                          SqlError.FOREIGN_KEY_COLUMN_DROPPED.toException(
                              "Cannot drop column '%s': needed in a foreign key constraint '%s'"
                                  .formatted(name, key.name()))))
              .toList();
      return (key.refersTo(altered) ? followParent(key, altered, original, altered) : key)
          .withChild(key.name(), columns);
    });
  }

  /** Returns {@code key} of {@code child} after an alteration of its parent. */
  static ForeignKey followParent(
      ForeignKey key, TableDefinition child, TableDefinition oldParent, TableDefinition newParent) {
    return key.withParent(
        newParent.database(),
        newParent.name(),
        key.parentColumns().stream()
            .map(name ->
                findNewName(oldParent, newParent, name)
                    .orElseThrow(() ->
                        SqlError.REFERENCED_COLUMN_DROPPED.toException(
                            "Cannot drop column '%s': needed in a foreign key constraint '%s' of table '%s'"
                                .formatted(name, key.name(), child.name()))))
            .toList());
  }

  /** Adds the constraints among {@code clauses}, and returns the new foreign keys. */
  List<ForeignKey> addConstraints(List<DdlStatement.Alteration> clauses, TableDefinition table) {
    long checkNumber =
        findHighestNumber(checks.stream().map(CheckConstraint::name), table.name() + CHECK_INFIX);
    long keyNumber =
        findHighestNumber(
            original.constraints().foreignKeys().stream().map(ForeignKey::name),
            original.name() + FOREIGN_KEY_INFIX);
    List<ForeignKey> addedKeys = new ArrayList<>();
    for (DdlStatement.Alteration clause : clauses) {
      if (clause instanceof DdlStatement.AddCheck add) {
        String name = add.name() == null ? table.name() + CHECK_INFIX + ++checkNumber : add.name();
        CheckConstraint check =
            new CheckConstraint(name, new RowExpression(add.text()), add.enforced());
        ExpressionRules.checkNewConstraint(table, check, add.column());
        checks.add(check);
      } else if (clause instanceof DdlStatement.AddForeignKey add) {
        addedKeys.add(
            createForeignKey(
                add.name() == null ? table.name() + FOREIGN_KEY_INFIX + ++keyNumber : add.name(),
                add,
                table));
      }
    }
    foreignKeys.addAll(addedKeys);
    return addedKeys;
  }

  private static ForeignKey createForeignKey(
      String name, DdlStatement.AddForeignKey add, TableDefinition table) {
    if (add.columns().size() != add.parentColumns().size()) {
      throw SqlError.FOREIGN_KEY_COLUMN_COUNT.toException(
          "Incorrect foreign key definition for '%s': Key reference and table reference don't match"
              .formatted(Objects.requireNonNullElse(add.name(), "foreign key without name")));
    }
    return new ForeignKey(
        name,
        add.columns().stream()
            .map(column -> table.columns().get(table.findColumn(column)).name())
            .toList(),
        Objects.requireNonNullElse(add.parent().database(), table.database()),
        add.parent().name(),
        add.parentColumns(),
        add.onDelete(),
        add.onUpdate());
  }

  /**
   * As in MySQL, a check goes with the only column that it reads, and prevents any other drop or
   * rename.
   */
  private boolean isDroppedWithColumn(CheckConstraint check, List<ColumnDefinition> altered) {
    List<Integer> sources = check.condition().findSourceColumns(original.columns());
    for (int source : sources) {
      String name = original.columns().get(source).name();
      Optional<String> newName = findNewName(original, altered, name);
      if (newName.isEmpty() && sources.size() == 1) {
        return true;
      }
      if (newName.filter(name::equalsIgnoreCase).isEmpty()) {
        throw SqlError.COLUMN_USED_BY_CHECK.toException(
            "Check constraint '%s' uses column '%s', hence column cannot be dropped or renamed."
                .formatted(check.name(), name));
      }
    }
    return false;
  }

  /**
   * Returns the name in {@code after} of a column of {@code before}. A generated column gets
   * another id when its values change.
   */
  static Optional<String> findNewName(TableDefinition before, TableDefinition after, String name) {
    return findNewName(before, after.columns(), name);
  }

  private static Optional<String> findNewName(
      TableDefinition before, List<ColumnDefinition> after, String name) {
    int id = before.columns().get(before.findColumn(name)).getId();
    return Stream.concat(
            after.stream().filter(column -> column.getId() == id),
            after.stream()
                .filter(column -> column.isGenerated() && column.name().equalsIgnoreCase(name)))
        .map(ColumnDefinition::name)
        .findFirst();
  }

  private CheckConstraint getCheck(String name) {
    return checks.stream()
        .filter(check -> check.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() ->
            SqlError.UNKNOWN_CHECK.toException(
                "Check constraint '" + name + "' is not found in the table."));
  }

  private static long findHighestNumber(Stream<String> names, String prefix) {
    return names
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .filter(suffix -> suffix.matches("[0-9]{1,18}"))
        .mapToLong(Long::parseLong)
        .max()
        .orElse(0);
  }

  private static String replacePrefix(String name, String oldTable, String newTable, String infix) {
    return name.startsWith(oldTable + infix) ? newTable + name.substring(oldTable.length()) : name;
  }
}
