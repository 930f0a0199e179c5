package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.DdlStatement.ColumnSpec;
import io.cellgate.sql.ast.DdlStatement.KeyKind;
import io.cellgate.sql.ast.DdlStatement.KeySpec;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A table definition while it is created or altered. */
final class TableBuilder {
  private final long id;
  private final @Nullable CatalogTable original;
  private final TableDefinition template;
  private final List<ColumnDefinition> columns = new ArrayList<>();
  private final List<IndexDefinition> indexes = new ArrayList<>();

  /** The columns of the original table that a clause of this alteration has changed. */
  private final Set<Integer> changedColumns = new HashSet<>();

  private String database;
  private String name;
  private Collation collation;
  private String comment = "";
  private int shardKeyColumn;
  private int nextIndexId = IndexDefinition.PRIMARY_ID + 1;
  private long autoIncrementStart = 1;
  private boolean resetsAutoIncrement;
  private boolean needsNewVersion;
  private boolean hasDroppedKey;
  private boolean checksSizes = true;

  /** Starts an alteration of {@code table}. */
  TableBuilder(CatalogTable table) {
    this(table.definition().id(), table, table.definition());
    nextIndexId = table.nextIndexId();
    autoIncrementStart = table.autoIncrementStart();
  }

  private TableBuilder(long id, @Nullable CatalogTable original, TableDefinition template) {
    this.id = id;
    this.original = original;
    this.template = template;
    database = template.database();
    name = template.name();
    collation = template.collation();
    comment = template.comment();
    shardKeyColumn = template.shardKeyColumn();
    columns.addAll(template.columns());
    indexes.addAll(template.indexes());
  }

  /** Returns a table like {@code source}, without its rows and its unfinished indexes. */
  static TableBuilder createEmptyCopy(CatalogTable source, long id) {
    TableBuilder builder = new TableBuilder(id, null, source.definition());
    builder.nextIndexId = source.nextIndexId();
    builder.removeIndexes(index -> !index.isEstablished());
    builder.markReadable(IndexDefinition::damaged);
    builder.sortIndexes();
    return builder;
  }

  static TableBuilder createTable(long id, Database database, DdlStatement.CreateTable create) {
    TableBuilder builder =
        new TableBuilder(
            id,
            null,
            new TableDefinition(
                id,
                database.name(),
                create.table().name(),
                List.of(),
                List.of(),
                0,
                database.collation(),
                ""));
    builder.setOptions(create.options());
    KeySpec primaryKey =
        create.keys().stream()
            .filter(key -> key.kind() == KeyKind.PRIMARY)
            .findFirst()
            .orElseGet(() -> builder.addRowId(create));
    for (ColumnSpec column : create.columns()) {
      boolean inPrimaryKey =
          primaryKey.columns().stream().anyMatch(column.name()::equalsIgnoreCase);
      builder.appendColumn(new ColumnBuilder(column, builder.collation, inPrimaryKey));
    }
    builder.indexes.add(
        builder.createIndex(IndexDefinition.PRIMARY_ID, "PRIMARY", primaryKey, false));
    List<KeySpec> secondaryKeys = new ArrayList<>(create.keys());
    secondaryKeys.remove(primaryKey);
    secondaryKeys.forEach(key -> builder.addKey(key, false, false));
    builder.markReadable(_ -> true);
    builder.sortIndexes();
    TableRules.checkAutoIncrement(builder.createDefinition());
    String shardColumn =
        Objects.requireNonNullElse(create.shardColumn(), primaryKey.columns().getFirst());
    builder.shardKeyColumn = builder.findColumn(shardColumn);
    if (builder.shardKeyColumn < 0) {
      throw SqlError.UNKNOWN_SHARD_COLUMN.toException(
          "Unknown column '" + shardColumn + "' in PARTITION BY");
    }
    builder.checkDuplicateIndexes();
    return builder;
  }

  void rename(String newDatabase, String newName) {
    database = newDatabase;
    name = newName;
  }

  void setOptions(DdlStatement.Options options) {
    collation = ColumnBuilder.resolveCollation(options, collation);
    comment = Names.checkComment(Objects.requireNonNullElse(options.comment(), comment));
    if (options.autoIncrement() != null) {
      autoIncrementStart = Math.max(1, options.autoIncrement());
      resetsAutoIncrement = true;
    }
  }

  boolean resetsAutoIncrement() {
    return resetsAutoIncrement;
  }

  void addColumn(DdlStatement.AddColumn add, LocalDateTime statementTime) {
    if (add.ifNotExists() && findColumn(add.column().name()) >= 0) {
      return;
    }
    String afterColumn = add.afterColumn();
    if (afterColumn != null
        && getColumnIndex(createDefinition(), afterColumn) != columns.size() - 1) {
      throw SqlError.unsupported("adding a column before existing columns");
    }
    appendColumn(new ColumnBuilder(add.column(), collation, false).fillExistingRows(statementTime));
  }

  void changeColumn(String columnName, ColumnSpec spec) {
    int column = claimOriginalColumn(columnName);
    boolean inPrimaryKey = indexes.getFirst().columns().contains(column);
    columns.set(
        column,
        new ColumnBuilder(spec, collation, inPrimaryKey)
            .replaceColumn(columns.get(column))
            .build());
  }

  void renameColumn(String columnName, String newName) {
    int column = claimOriginalColumn(columnName);
    columns.set(column, new ColumnBuilder(columns.get(column)).setName(newName).build());
  }

  void setColumnDefault(String columnName, DdlStatement.@Nullable ColumnDefault defaultValue) {
    int column = claimOriginalColumn(columnName);
    ColumnBuilder builder = new ColumnBuilder(columns.get(column));
    columns.set(
        column,
        (defaultValue == null ? builder.dropDefault() : builder.setDefault(defaultValue)).build());
  }

  /**
   * Adds a write-only index. It replaces one of the same name that is unfinished, or damaged and
   * equal.
   */
  void addKey(KeySpec key, boolean ifNotExists, boolean isResumable) {
    if (key.kind() == KeyKind.PRIMARY) {
      throw RowIdColumn.getFirstVisibleColumn(createDefinition()) > 0
          ? SqlError.unsupported("adding a primary key to a table")
          : SqlError.MULTIPLE_PRIMARY_KEYS.toException("Multiple primary key defined");
    }
    List<Integer> keyColumns = resolveKeyColumns(key);
    boolean isUnique = key.kind() == KeyKind.UNIQUE;
    String indexName = key.name() == null ? generateIndexName(keyColumns, isUnique) : key.name();
    IndexDefinition existing = findIndex(indexName);
    boolean isRebuild = existing != null && isDamagedEquivalent(existing, keyColumns, isUnique);
    if (existing != null && (isRebuild || isUnfinished(existing))) {
      indexes.remove(existing);
    } else if (existing != null && existing.isPrimary()) {
      throw SqlError.INVALID_INDEX_NAME.toException("Incorrect index name '" + indexName + "'");
    } else if (existing != null) {
      if (ifNotExists) {
        return;
      }
      throw SqlError.DUPLICATE_INDEX.toException("Duplicate key name '" + indexName + "'");
    }
    IndexDefinition index = createIndex(nextIndexId++, indexName, key, isResumable);
    indexes.add(isRebuild ? index.withState(index.id(), false, true) : index);
    TableRules.checkIndexCount(indexes.size());
  }

  void dropKey(DdlStatement.DropKey drop) {
    IndexDefinition index = findIndex(drop.name());
    if (index != null && index.isPrimary()) {
      throw SqlError.unsupported("dropping the primary key");
    }
    if (index != null && (index.unique() || !drop.isConstraint())) {
      indexes.remove(index);
      hasDroppedKey |= index.isEstablished();
    } else if (!drop.ifExists()) {
      throw drop.isConstraint()
          ? SqlError.UNKNOWN_CONSTRAINT.toException(
              "Constraint '" + drop.name() + "' does not exist.")
          : SqlError.DROP_UNKNOWN_KEY.toException(
              "Can't DROP '" + drop.name() + "'; check that the key exists");
    }
  }

  /** Gives the selected indexes new ids, and so no entries, and marks them as damaged. */
  void resetIndexes(Predicate<IndexDefinition> selector) {
    indexes.replaceAll(
        index -> selector.test(index) ? index.withState(nextIndexId++, false, true) : index);
  }

  void markReadable(Predicate<IndexDefinition> selector) {
    indexes.replaceAll(
        index -> selector.test(index) ? index.withState(index.id(), true, false) : index);
  }

  void appendIndex(IndexDefinition index) {
    indexes.add(index);
    nextIndexId = Math.max(nextIndexId, index.id() + 1);
  }

  /** Makes {@code added} readable, with the entries of the staged index {@code built}. */
  void adoptEntries(IndexDefinition added, IndexDefinition built) {
    indexes.set(indexes.indexOf(added), added.withState(built.id(), true, false));
  }

  void removeIndexes(Predicate<IndexDefinition> selector) {
    indexes.removeIf(selector);
  }

  void requireNewVersion() {
    needsNewVersion = true;
  }

  void setChecksSizes(boolean checksSizes) {
    this.checksSizes = checksSizes;
  }

  /** Warns of each new key that repeats another. */
  void checkDuplicateIndexes() {
    DdlWarnings.checkDuplicateIndexes(
        createDefinition(), original == null ? 0 : original.nextIndexId());
  }

  /** Validates the table. It gets {@code version} unless it is unchanged. */
  CatalogTable build(long version) {
    TableDefinition definition = createDefinition();
    TableRules.checkTable(definition);
    if (checksSizes) {
      TableSizeLimits.checkSizes(definition, template);
    }
    if (hasDroppedKey) {
      // Another statement's build can still fail, so its index is no substitute.
      TableRules.checkAutoIncrement(
          createDefinition(indexes.stream().filter(index -> !isUnfinished(index)).toList()));
    }
    boolean unchanged =
        original != null
            && original.definition().equals(definition)
            && !resetsAutoIncrement
            && !needsNewVersion;
    return unchanged
        ? requireNonNull(original)
        : new CatalogTable(definition, version, nextIndexId, autoIncrementStart);
  }

  /** Rows are then spread by the row id, which takes the table's AUTO_INCREMENT counter. */
  private KeySpec addRowId(DdlStatement.CreateTable create) {
    if (create.shardColumn() != null
        || create.columns().stream().anyMatch(ColumnSpec::autoIncrement)) {
      throw SqlError.PRIMARY_KEY_REQUIRED.toException(
          "Table '" + name + "' needs a PRIMARY KEY, because it has a shard key or AUTO_INCREMENT");
    }
    columns.add(RowIdColumn.DEFINITION);
    return KeySpec.ofColumn(KeyKind.PRIMARY, RowIdColumn.DEFINITION.name());
  }

  private TableDefinition createDefinition() {
    return createDefinition(indexes);
  }

  private TableDefinition createDefinition(List<IndexDefinition> selectedIndexes) {
    return new TableDefinition(
        id, database, name, columns, selectedIndexes, shardKeyColumn, collation, comment);
  }

  private void sortIndexes() {
    TableDefinition unsorted = createDefinition();
    indexes.sort(Comparator.comparingInt(index -> index.getRank(unsorted)));
  }

  private IndexDefinition createIndex(
      int indexId, String indexName, KeySpec key, boolean isResumable) {
    if (key.requestsHash()) {
      Warnings.raiseNote(
          SqlError.UNSUPPORTED_INDEX_ALGORITHM,
          "This storage engine does not support the HASH index algorithm, storage engine default was used instead.");
    }
    return new IndexDefinition(
        indexId,
        Names.checkName(indexName, SqlError.INVALID_INDEX_NAME, "index"),
        resolveKeyColumns(key),
        key.kind() != KeyKind.NON_UNIQUE,
        false,
        false,
        isResumable,
        key.options(),
        List.of());
  }

  private void appendColumn(ColumnBuilder column) {
    columns.add(column.build());
    TableRules.checkColumnCount(columns.size());
  }

  /** Returns whether an earlier statement is building {@code index}, or stopped building it. */
  private boolean isUnfinished(IndexDefinition index) {
    return original != null && !index.isEstablished() && index.id() < original.nextIndexId();
  }

  private static boolean isDamagedEquivalent(
      IndexDefinition index, List<Integer> keyColumns, boolean isUnique) {
    return index.damaged() && index.unique() == isUnique && index.columns().equals(keyColumns);
  }

  private String generateIndexName(List<Integer> keyColumns, boolean isUnique) {
    String baseName = columns.get(keyColumns.getFirst()).name();
    for (int suffix = 1; ; suffix++) {
      String candidate = suffix == 1 ? baseName : baseName + "_" + suffix;
      IndexDefinition existing = findIndex(candidate);
      if (existing == null
          || isDamagedEquivalent(existing, keyColumns, isUnique)
          || (isUnfinished(existing)
              && (existing.columns().equals(keyColumns) || !existing.stagedColumns().isEmpty()))) {
        return candidate;
      }
    }
  }

  private List<Integer> resolveKeyColumns(KeySpec key) {
    List<Integer> keyColumns = new ArrayList<>();
    for (String columnName : key.columns()) {
      int column = findColumn(columnName);
      if (column
          < (key.kind() == KeyKind.PRIMARY
              ? 0
              : RowIdColumn.getFirstVisibleColumn(createDefinition()))) {
        throw SqlError.UNKNOWN_KEY_COLUMN.toException(
            "Key column '" + columnName + "' doesn't exist in table");
      }
      if (keyColumns.contains(column)) {
        throw TableRules.createDuplicateColumnError(columnName);
      }
      keyColumns.add(column);
    }
    return keyColumns;
  }

  private @Nullable IndexDefinition findIndex(String indexName) {
    return indexes.stream()
        .filter(index -> index.name().equalsIgnoreCase(indexName))
        .findFirst()
        .orElse(null);
  }

  private int findColumn(String columnName) {
    return createDefinition().findColumn(columnName);
  }

  /**
   * As in MySQL, a clause names a column as it was before the statement, so names can be swapped.
   */
  private int claimOriginalColumn(String columnName) {
    int column = getColumnIndex(requireNonNull(original).definition(), columnName);
    if (!changedColumns.add(column)) {
      throw SqlError.UNKNOWN_COLUMN.toException(
          "Unknown column '%s' in '%s'; an earlier clause has changed it"
              .formatted(columnName, name));
    }
    return column;
  }

  private int getColumnIndex(TableDefinition table, String columnName) {
    int column = table.findColumn(columnName);
    if (column < RowIdColumn.getFirstVisibleColumn(table)) {

      throw SqlError.UNKNOWN_COLUMN.toException(
          "Unknown column '" + columnName + "' in '" + name + "'");
    }
    return column;
  }
}
