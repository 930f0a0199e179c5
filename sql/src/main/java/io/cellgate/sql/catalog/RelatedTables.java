package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.CheckConstraint;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.ForeignKey;
import io.cellgate.sql.schema.ForeignKeyLink;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.PendingDefinition;
import io.cellgate.sql.schema.TableConstraints;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks and applies what DDL on one table means for the constraints of the others. */
final class RelatedTables {
  private final CatalogEditor editor;
  private final boolean checksForeignKeys;

  private record Reference(TableDefinition child, ForeignKey key) {}

  /** Unless {@code checksForeignKeys}, a parent table may be absent, dropped or truncated. */
  RelatedTables(CatalogEditor editor, boolean checksForeignKeys) {
    this.editor = editor;
    this.checksForeignKeys = checksForeignKeys;
  }

  /**
   * Checks {@code table} before it is stored. {@code addedKeys} are the foreign keys that its
   * statement defines.
   */
  void checkTable(TableDefinition table, List<ForeignKey> addedKeys) {
    CatalogTable previous = editor.getObjects().tables.get(table.id());
    requireUniqueNames(
        table,
        constraints -> constraints.checks().stream().map(CheckConstraint::name),
        name ->
            SqlError.DUPLICATE_CHECK.toException(
                "Duplicate check constraint name '" + name + "'."));
    for (ForeignKey key : table.constraints().foreignKeys()) {
      boolean isAdded = addedKeys.contains(key);
      ForeignKeyRules.checkChild(key, table);
      if (previous != null && !isAdded) {
        requireSameValues(key, key.columns(), previous.definition(), table);
        requireIndex(ForeignKeyLink.findChildIndex(key, table), previous, table);
      }
      TableDefinition parent = findParent(key, table);
      if (parent != null) {
        if (isAdded) {
          requireNoPendingChange(key, parent);
        } else {
          requireEqualCollations(key, table, parent);
        }
        checkParent(key, table, parent, isAdded || parent.id() != table.id() ? null : previous);
      } else if (isAdded && checksForeignKeys) {
        throw SqlError.UNKNOWN_REFERENCED_TABLE.toException(
            "Failed to open the referenced table '" + key.parentTable() + "'");
      }
    }
    requireUniqueNames(
        table,
        constraints -> constraints.foreignKeys().stream().map(ForeignKey::name),
        name ->
            SqlError.DUPLICATE_FOREIGN_KEY.toException(
                "Duplicate foreign key constraint name '" + name + "'"));
    if (previous != null) {
      for (Reference reference : findReferences(previous.definition())) {
        ForeignKey key =
            ConstraintEditor.followParent(
                reference.key, reference.child, previous.definition(), table);
        requireEqualCollations(key, reference.child, table);
        checkParent(key, reference.child, table, previous);
      }
    }
    if (previous == null || !hasSameName(previous.definition(), table)) {
      findReferences(table).forEach(reference -> checkLateParent(reference, table));
    }
  }

  /**
   * Without foreign_key_checks, MySQL converts one table at a time. Keys and shard hashes need
   * equal collations.
   */
  private void requireEqualCollations(
      ForeignKey key, TableDefinition child, TableDefinition parent) {
    for (int part = 0; !checksForeignKeys && part < key.columns().size(); part++) {
      int parentColumn = parent.findColumn(key.parentColumns().get(part));
      SqlType type = child.getColumnType(child.findColumn(key.columns().get(part)));
      if (parentColumn >= 0
          && type.getFamily() == parent.getColumnType(parentColumn).getFamily()
          && type.collation() != parent.getColumnType(parentColumn).collation()) {
        throw SqlError.unsupported(
            "different collations in foreign key '%s'; drop it, convert both tables, and add it again"
                .formatted(key.name()));
      }
    }
  }

  /** Checks a table that gets the name to which an existing key refers. */
  private void checkLateParent(Reference reference, TableDefinition parent) {
    requireNoPendingChange(reference.key, parent);
    try {
      checkParent(reference.key, reference.child, parent, null);
    } catch (DatabaseException error) {
      throw error.hasCode(SqlError.FOREIGN_KEY_TYPE_MISMATCH)
          ? SqlError.INVALID_FOREIGN_KEY.toException(
              "Cannot add foreign key constraint: " + error.getMessage())
          : error;
    }
  }

  /**
   * Returns the links of {@code addedKeys} that a schema job must validate, when it starts and when
   * it completes. Throws error 1027 if a parent has the uncommitted rows of a load.
   */
  List<ForeignKeyLink> resolveLinks(TableDefinition table, List<ForeignKey> addedKeys) {
    return checksForeignKeys
        ? addedKeys.stream()
            .map(key -> ForeignKeyLink.resolve(key, table, findCommittedParent(key, table)))
            .toList()
        : List.of();
  }

  /** Call this once all tables of a statement, such as {@code table}, are removed. */
  void checkDropped(TableDefinition table) {
    List<Reference> references = checksForeignKeys ? findReferences(table) : List.of();
    if (!references.isEmpty()) {
      throw SqlError.DROP_REFERENCED_TABLE.toException(
          "Cannot drop table '%s' referenced by a foreign key constraint '%s' on table '%s'."
              .formatted(
                  table.name(),
                  references.getFirst().key.name(),
                  references.getFirst().child.name()));
    }
  }

  void checkTruncated(TableDefinition table) {
    List<Reference> references = checksForeignKeys ? findReferences(table) : List.of();
    if (!references.isEmpty()) {
      Reference first = references.getFirst();
      throw SqlError.TRUNCATE_REFERENCED_TABLE.toException(
          "Cannot truncate a table referenced in a foreign key constraint (`%s`.`%s`, CONSTRAINT `%s`)"
              .formatted(first.child.database(), first.child.name(), first.key.name()));
    }
  }

  /**
   * Makes the children of the stored {@code table} follow its names. Both tables of a new
   * relationship get a new version, so that no write commits that was planned without it.
   */
  void updateRelatives(@Nullable TableDefinition previous, TableDefinition table) {
    if (previous != null) {
      for (Reference reference : findReferences(previous)) {
        ForeignKey followed =
            ConstraintEditor.followParent(reference.key, reference.child, previous, table);
        if (!followed.equals(reference.key)) {
          TableBuilder child =
              new TableBuilder(
                  requireNonNull(editor.getObjects().tables.get(reference.child.id())));
          child.getConstraints().replaceForeignKey(reference.key, followed);
          editor.putTable(child);
        }
      }
    }
    if (previous == null || !hasSameName(previous, table)) {
      findReferences(table).forEach(reference -> editor.raiseVersion(reference.child.id()));
    }
    for (ForeignKey key : table.constraints().foreignKeys()) {
      TableDefinition parent = findParent(key, table);
      if (parent != null
          && (previous == null || !previous.constraints().foreignKeys().contains(key))) {
        editor.raiseVersion(parent.id());
      }
    }
    for (ForeignKeyLink link : table.getPendingLinks()) {
      if (previous == null || !previous.getPendingLinks().contains(link)) {
        editor.raiseVersion(requireNonNull(link.parentKey()).tableId());
      }
    }
  }

  /**
   * {@code previousParent} is null unless the key existed before, and the statement alters its
   * parent.
   */
  private void checkParent(
      ForeignKey key,
      TableDefinition child,
      TableDefinition parent,
      @Nullable CatalogTable previousParent) {
    ForeignKeyRules.checkParentColumns(key, child, parent);
    IndexDefinition index = ForeignKeyLink.findParentIndex(key, parent);
    if (previousParent != null) {
      requireSameValues(key, key.parentColumns(), previousParent.definition(), parent);
      requireIndex(index, previousParent, parent);
    } else if (index == null) {
      throw SqlError.NO_REFERENCED_UNIQUE_KEY.toException(
          "Failed to add the foreign key constraint. Missing unique key for constraint '%s' in the referenced table '%s'"
              .formatted(key.name(), parent.name()));
    } else if (!index.isEstablished()) {
      throw SqlError.unsupported(
          "a foreign key to index '%s' before that is built; add the index first"
              .formatted(index.name()));
    }
  }

  /** An index that another statement is building can still fail, so it is no substitute. */
  private static void requireIndex(
      @Nullable IndexDefinition index, CatalogTable previous, TableDefinition table) {
    if (index == null || (!index.isEstablished() && index.id() < previous.nextIndexId())) {
      String name =
          previous.definition().indexes().stream()
              .filter(old ->
                  table.indexes().stream()
                      .noneMatch(kept ->
                          kept.id() == old.id() && kept.columns().size() == old.columns().size()))
              .map(IndexDefinition::name)
              .collect(Collectors.joining("', '"));
      throw SqlError.INDEX_NEEDED_BY_FOREIGN_KEY.toException(
          "Cannot drop index '" + name + "': needed in a foreign key constraint");
    }
  }

  /** A conversion or a new expression could turn a child into an orphan. */
  private void requireSameValues(
      ForeignKey key, List<String> columnNames, TableDefinition previous, TableDefinition table) {
    for (String name : columnNames) {
      if (checksForeignKeys
          && !hasSameValues(previous, table.columns().get(table.findColumn(name)))) {
        throw SqlError.FOREIGN_KEY_COLUMN_CHANGED.toException(
            "Cannot change column '%s': used in a foreign key constraint '%s'"
                .formatted(name, key.name()));
      }
    }
  }

  /** A job runs {@link #requireSameValues} when it starts, so only for the keys that exist then. */
  private static void requireNoPendingChange(ForeignKey key, TableDefinition parent) {
    PendingDefinition pending = parent.pending();
    if (pending != null
        && key.parentColumns().stream()
            .map(parent::findColumn)
            .anyMatch(column ->
                column >= 0 && !hasSameValues(pending.target(), parent.columns().get(column)))) {
      throw JobPlanner.createLockedError(parent, pending.jobId());
    }
  }

  /** Returns whether {@code otherVersion} of its table has {@code column}, with equal values. */
  private static boolean hasSameValues(TableDefinition otherVersion, ColumnDefinition column) {
    int index = otherVersion.findColumnById(column.getId());
    return index >= 0
        && otherVersion.columns().get(index).storageIndex() == column.storageIndex()
        && otherVersion.getColumnType(index).collation() == column.type().collation();
  }

  private void requireUniqueNames(
      TableDefinition table,
      Function<TableConstraints, Stream<String>> listNames,
      Function<String, DatabaseException> createError) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    listOtherTables(table)
        .filter(other -> other.database().equals(table.database()))
        .flatMap(other -> listNames.apply(other.constraints()))
        .forEach(names::add);
    for (String name : listNames.apply(table.constraints()).toList()) {
      if (!names.add(name)) {
        throw createError.apply(name);
      }
    }
  }

  private @Nullable TableDefinition findParent(ForeignKey key, TableDefinition child) {
    return key.refersTo(child)
        ? child
        : listOtherTables(child).filter(key::refersTo).findFirst().orElse(null);
  }

  private @Nullable TableDefinition findCommittedParent(ForeignKey key, TableDefinition child) {
    TableDefinition parent = findParent(key, child);
    TableLock lock = parent == null ? null : editor.getObjects().locks.get(parent.id());
    if (lock != null && lock.isLoading()) {
      throw lock.createLockedError(key.parentTable());
    }
    return parent;
  }

  private List<Reference> findReferences(TableDefinition parent) {
    return listOtherTables(parent)
        .flatMap(child ->
            child.constraints().foreignKeys().stream()
                .filter(key -> key.refersTo(parent))
                .map(key -> new Reference(child, key)))
        .toList();
  }

  private Stream<TableDefinition> listOtherTables(TableDefinition table) {
    return editor.getObjects().tables.values().stream()
        .map(CatalogTable::definition)
        .filter(other -> other.id() != table.id());
  }

  private static boolean hasSameName(TableDefinition first, TableDefinition second) {
    return first.name().equals(second.name()) && first.database().equals(second.database());
  }
}
