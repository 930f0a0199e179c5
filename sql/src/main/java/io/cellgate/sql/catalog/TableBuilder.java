package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.DdlStatement.ColumnSpec;
import io.cellgate.sql.ast.DdlStatement.KeyKind;
import io.cellgate.sql.ast.DdlStatement.KeySpec;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.ForeignKey;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.PendingDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A table definition while it is created or altered. */
final class TableBuilder {
  /** A router that another has replaced in a job reads the outcome from these. */
  private static final int MAX_ENDED_JOBS = 4;

  /** {@link LostCopy} finds the table's former ids in these, so other jobs do not displace them. */
  private static final int MAX_COMPLETED_KEY_CHANGES = 32;

  private final long id;
  private final @Nullable CatalogTable original;
  private final TableDefinition template;
  private final List<ColumnDefinition> columns = new ArrayList<>();
  private final List<IndexDefinition> indexes = new ArrayList<>();

  private final List<StatementJob> jobs = new ArrayList<>();

  private final ConstraintEditor constraints;
  private final KeyPartColumns keyParts = new KeyPartColumns(columns, this::allocateStorageIndex);
  private final Set<String> implicitIndexes = new HashSet<>();

  private List<ForeignKey> addedForeignKeys = List.of();
  private @Nullable PendingDefinition pending;
  private int storageIndexCount;
  private String database;
  private String name;
  private Collation collation;
  private String comment = "";
  private int shardKeyColumn;
  private int nextIndexId = IndexDefinition.PRIMARY_ID + 1;
  private long autoIncrementStart = 1;
  private boolean resetsAutoIncrement;
  private boolean needsNewVersion;
  private boolean copiesRows;
  private boolean checksAutoIncrementKey;
  private boolean checksSizes = true;

  /** Starts an alteration of {@code table}. */
  TableBuilder(CatalogTable table) {
    this(table.definition().id(), table, table.definition());
    nextIndexId = table.nextIndexId();
    autoIncrementStart = getEffectiveStart(table.definition(), table.autoIncrementStart());
    jobs.addAll(table.jobs());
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
    storageIndexCount = template.storageIndexCount();
    constraints = new ConstraintEditor(template);
    implicitIndexes.addAll(template.constraints().implicitIndexes());
    pending = template.pending();
  }

  /** Returns a table like {@code source}, without its rows, jobs and unused storage indexes. */
  static TableBuilder createEmptyCopy(CatalogTable source, long id) {
    TableBuilder builder = new TableBuilder(id, null, source.definition());
    builder.nextIndexId = source.nextIndexId();
    builder.pending = null;
    builder.storageIndexCount = 0;
    builder.columns.replaceAll(
        column -> column.withStorage(builder.allocateStorageIndex(), List.of()));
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
            .orElseGet(builder::addRowId);
    for (ColumnSpec column : create.columns()) {
      boolean inPrimaryKey =
          primaryKey.parts().stream().anyMatch(part -> part.namesColumn(column.name()));
      builder.appendColumn(new ColumnBuilder(column, builder.collation, inPrimaryKey));
    }
    builder.indexes.add(builder.createIndex(IndexDefinition.PRIMARY_ID, "PRIMARY", primaryKey));
    List<KeySpec> secondaryKeys = new ArrayList<>(create.keys());
    secondaryKeys.remove(primaryKey);
    builder.addKeys(secondaryKeys, false);
    builder.addConstraints(create.constraints());
    TableRules.checkAutoIncrement(builder.createDefinition());
    builder.arrangeRows(builder.findShardColumn(create.shardColumn()));
    builder.checkDuplicateIndexes();
    return builder;
  }

  void rename(String newDatabase, String newName) {
    constraints.renameTable(createDefinition(), newDatabase, newName);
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

  /**
   * Applies the clauses that concern columns. An index whose keys change gets a new id, and so
   * needs a build.
   */
  void alterColumns(List<DdlStatement.Alteration> clauses, LocalDateTime statementTime) {

    columns.clear();
    ColumnSuccessors successors =
        new ColumnEditor(template, columns, collation, clauses, this::allocateStorageIndex)
            .computeColumns(statementTime, () -> constraints.followCheckedColumns(columns));
    indexes.stream()
        .flatMap(index -> index.columns().stream())
        .filter(column -> column >= 0)
        .distinct()
        .sorted()
        .map(template.columns()::get)
        .filter(ColumnDefinition::isHidden)
        .forEach(hidden -> keyParts.retainColumn(template, successors, hidden));
    TableDefinition altered = createDefinition();
    constraints.followColumns(altered);
    IndexMapping mapping = new IndexMapping(template, altered, successors);
    indexes.clear();
    for (IndexDefinition index : altered.indexes()) {
      mapping.mapIndex(index, () -> nextIndexId++).ifPresent(indexes::add);
    }
    shardKeyColumn = mapping.mapShardKey();
    int oldIdColumn = template.findAutoIncrementColumn();
    if (columns.stream()
        .anyMatch(column ->
            column.autoIncrement()
                && (oldIdColumn < 0
                    || column.getId() != template.columns().get(oldIdColumn).getId()))) {
      resetsAutoIncrement = true;
      checksAutoIncrementKey = true;
    }
  }

  /**
   * Follows all clauses on columns and keys, and decides whether the rows need other keys or
   * shards.
   */
  void alterRowKeys(List<DdlStatement.SetShardKey> clauses) {
    boolean hadDefault = template.shardKeyColumn() == template.getPrimaryKey().columns().getFirst();
    int shardColumn =
        clauses.isEmpty()
            ? (hadDefault ? -1 : shardKeyColumn)
            : findShardColumn(clauses.getFirst().column());
    copiesRows = !RowKeys.keepsRowKeys(template, createDefinition(), shardColumn);
    if (copiesRows) {
      arrangeRows(shardColumn);
      checksAutoIncrementKey = true;
    }
  }

  /** Returns whether the alteration needs a copy of the table under a new id. */
  boolean copiesRows() {
    return copiesRows;
  }

  /** Takes the indexes, with their ids, of the finished {@code copy}. */
  void adoptCopy(TableDefinition copy) {
    indexes.clear();
    indexes.addAll(copy.indexes());
  }

  /**
   * Completes the indexes of a table that has no rows yet. {@code shardColumn} is -1 for the
   * default.
   */
  private void arrangeRows(int shardColumn) {
    IndexDefinition declared = RowKeys.findDeclaredKey(indexes);
    shardKeyColumn = shardColumn < 0 ? declared.columns().getFirst() : shardColumn;
    indexes.removeIf(index -> RowKeys.isRowKey(index) || isUnfinished(index));
    indexes.addAll(0, RowKeys.createIndexes(createDefinition(), declared, () -> nextIndexId++));
    markReadable(_ -> true);
    sortIndexes();
  }

  private int findShardColumn(@Nullable String columnName) {
    if (columnName != null && findColumn(columnName) < 0) {
      throw SqlError.UNKNOWN_SHARD_COLUMN.toException(
          "Unknown column '" + columnName + "' in PARTITION BY");
    }
    return columnName == null ? -1 : findColumn(columnName);
  }

  ConstraintEditor getConstraints() {
    return constraints;
  }

  /** Adds the checks and foreign keys among {@code clauses}, after all columns and keys. */
  void addConstraints(List<DdlStatement.Alteration> clauses) {
    addedForeignKeys = constraints.addConstraints(clauses, createDefinition());
  }

  List<ForeignKey> getAddedForeignKeys() {
    return addedForeignKeys;
  }

  /** As in MySQL, each clause names an index as it was before the statement. */
  void renameKeys(List<DdlStatement.RenameKey> renames) {
    Map<Integer, String> namesById = new HashMap<>();
    for (DdlStatement.RenameKey rename : renames) {
      for (String indexName : List.of(rename.name(), rename.newName())) {
        if (RowKeys.isReservedName(indexName)) {
          throw SqlError.INVALID_INDEX_NAME.toException("Incorrect index name '" + indexName + "'");
        }
      }
      IndexDefinition index = findIndex(rename.name());
      if (index == null || !index.isEstablished() || namesById.containsKey(index.id())) {
        throw SqlError.UNKNOWN_INDEX.toException(
            "Key '%s' doesn't exist in table '%s'".formatted(rename.name(), template.name()));
      }
      namesById.put(
          index.id(), Names.checkName(rename.newName(), SqlError.INVALID_INDEX_NAME, "index"));
    }
    indexes.replaceAll(index -> index.withName(namesById.getOrDefault(index.id(), index.name())));
  }

  /** {@code newPending} is null for a job that only builds indexes. */
  void startJob(StatementJob job, @Nullable PendingDefinition newPending) {
    jobs.add(job);
    nextIndexId = Math.max(nextIndexId, job.job().id() + 1);
    pending = newPending;
  }

  /**
   * Records the outcome of {@code job}, and removes its pending definition and unfinished indexes.
   */
  void endJob(SchemaJob job, @Nullable DatabaseException error) {
    removeIndexes(index -> job.includes(index) && !index.isEstablished());
    if (pending != null && pending.jobId() == job.id()) {
      pending = null;
    }
    for (StatementJob recorded : List.copyOf(jobs)) {
      if (recorded.isRunning() && recorded.job().equals(job)) {
        jobs.remove(recorded);
        jobs.add(recorded.withOutcome(error));
      }
    }
    removeOldJobs(StatementJob::isCompletedKeyChange, MAX_COMPLETED_KEY_CHANGES);
    removeOldJobs(
        recorded -> !recorded.isRunning() && !recorded.isCompletedKeyChange(), MAX_ENDED_JOBS);
  }

  private void removeOldJobs(Predicate<StatementJob> selector, int keptCount) {
    jobs.removeAll(jobs.reversed().stream().filter(selector).skip(keptCount).toList());
  }

  private void failJobsOfRemovedIndexes() {
    for (IndexDefinition index : template.indexes()) {
      for (StatementJob recorded : List.copyOf(jobs)) {
        if (recorded.isRunning()
            && recorded.job().includes(index)
            && indexes.stream().noneMatch(kept -> kept.id() == index.id())) {
          endJob(
              recorded.job(),
              ClusterError.INTERRUPTED.toException(
                  "Another statement dropped or replaced index '%s' while it was being built"
                      .formatted(index.name())));
        }
      }
    }
  }

  private int allocateStorageIndex() {
    TableRules.checkStorageIndexCount(storageIndexCount + 1);
    return storageIndexCount++;
  }

  void addKeys(List<KeySpec> keys, boolean ifNotExists) {
    for (int number = 0; number < keys.size(); number++) {
      KeySpec key = keys.get(number);
      TableDefinition table = createDefinitionWithoutUnfinishedIndexes();
      if (key.kind() != KeyKind.IMPLICIT
          || !ImplicitIndexes.isRedundant(key, table, keys.subList(number + 1, keys.size()))) {
        indexes.removeIf(index -> ImplicitIndexes.isReplacedBy(key, table, index));
        addKey(key, ifNotExists);
      }
    }
  }

  /**
   * Adds a write-only index. It replaces one of the same name that is unfinished, or damaged and
   * equal.
   */
  private void addKey(KeySpec key, boolean ifNotExists) {
    if (key.kind() == KeyKind.PRIMARY) {
      if (findIndex(IndexDefinition.PRIMARY_NAME) != null) {
        throw SqlError.MULTIPLE_PRIMARY_KEYS.toException("Multiple primary key defined");
      }
      indexes.addFirst(createIndex(nextIndexId++, IndexDefinition.PRIMARY_NAME, key));
      return;
    }
    IndexDefinition namesake = key.name() == null ? null : findIndex(key.name());
    if (ifNotExists && namesake != null && namesake.readable() && !namesake.isDeclaredPrimary()) {
      return; // Resolving the key could add hidden columns.
    }
    List<Integer> keyColumns = keyParts.resolveKey(key, createDefinition());
    boolean isUnique = key.kind() == KeyKind.UNIQUE;
    String indexName = key.name() == null ? generateIndexName(keyColumns, isUnique) : key.name();
    IndexDefinition existing = findIndex(indexName);
    boolean isRebuild = existing != null && isDamagedEquivalent(existing, keyColumns, isUnique);
    if (existing != null && (isRebuild || isUnfinished(existing))) {
      indexes.remove(existing);
    } else if (RowKeys.isReservedName(indexName)) {
      throw SqlError.INVALID_INDEX_NAME.toException("Incorrect index name '" + indexName + "'");
    } else if (existing != null) {
      if (ifNotExists) {
        return;
      }
      throw SqlError.DUPLICATE_INDEX.toException("Duplicate key name '" + indexName + "'");
    }
    IndexDefinition index = createIndex(nextIndexId++, indexName, key);
    indexes.add(isRebuild ? index.withState(index.id(), false, true) : index);
    if (key.kind() == KeyKind.IMPLICIT) {
      implicitIndexes.add(indexName);
    } else {
      implicitIndexes.remove(indexName);
    }
    TableRules.checkIndexCount(indexes.size());
  }

  void dropKey(DdlStatement.DropKey drop) {
    IndexDefinition index = findIndex(drop.name());
    if (drop.isConstraint()
        && constraints.dropConstraint(drop.name(), index != null && index.unique())) {
      return;
    }
    boolean isRowIdKey =
        index != null && index.isPrimary() && RowIdColumn.getFirstVisibleColumn(template) > 0;
    if (index != null && !isRowIdKey && (index.unique() || !drop.isConstraint())) {
      indexes.remove(index);
      checksAutoIncrementKey |= index.isEstablished();
    } else if (!drop.ifExists()) {
      throw drop.isConstraint()
          ? SqlError.UNKNOWN_CONSTRAINT.toException(
              "Constraint '" + drop.name() + "' does not exist.")
          : SqlError.DROP_UNKNOWN_KEY.toException(
              "Can't DROP '" + drop.name() + "'; check that the key exists");
    }
  }

  /**
   * Makes the columns fit the rows of a shard on which the table still had the definition {@code
   * older}. Those rows are known to fit the columns with {@code checkedIndexes}.
   */
  void admitRowsOf(TableDefinition older, Set<Integer> checkedIndexes) {
    for (int index = 0; index < columns.size(); index++) {
      ColumnDefinition column = columns.get(index);
      if (column.isGenerated() || column.isRowId() || checkedIndexes.contains(index)) {
        continue;
      }
      int source = older.findColumnById(column.getId());
      ColumnBuilder builder = new ColumnBuilder(column);
      if (source < 0) {
        builder.admitAbsentValue();
      } else {
        builder.admitValuesOf(older.columns().get(source), this::allocateStorageIndex);
      }
      columns.set(index, builder.build());
    }
    keyParts.followNullability(createDefinition());
    checksSizes = false;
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
    failJobsOfRemovedIndexes();
    TableDefinition definition = createDefinition();
    TableRules.checkTable(definition);
    ExpressionRules.checkTable(definition);
    if (checksSizes) {
      TableSizeLimits.checkSizes(definition, template);
    }
    if (checksAutoIncrementKey) {
      TableRules.checkAutoIncrement(createDefinitionWithoutUnfinishedIndexes());
    }
    boolean unchanged =
        original != null
            && original.definition().equals(definition)
            && original.jobs().equals(jobs)
            && !resetsAutoIncrement
            && !needsNewVersion;
    return unchanged
        ? requireNonNull(original)
        : new CatalogTable(
            definition,
            version,
            nextIndexId,
            getEffectiveStart(definition, autoIncrementStart),
            List.copyOf(jobs));
  }

  /** As in MySQL, the AUTO_INCREMENT option needs such a column. A row id is none. */
  private static long getEffectiveStart(TableDefinition table, long start) {
    return table.findAutoIncrementColumn() >= RowIdColumn.getFirstVisibleColumn(table) ? start : 1;
  }

  /** Rows are then spread by the row id. */
  private KeySpec addRowId() {
    columns.add(RowIdColumn.DEFINITION.withStorage(allocateStorageIndex(), List.of()));
    return KeySpec.ofColumn(KeyKind.PRIMARY, RowIdColumn.DEFINITION.name());
  }

  /** Another statement's build can still fail, so its index is no substitute for a required one. */
  private TableDefinition createDefinitionWithoutUnfinishedIndexes() {
    return createDefinition(indexes.stream().filter(index -> !isUnfinished(index)).toList());
  }

  private TableDefinition createDefinition() {
    return createDefinition(indexes);
  }

  private TableDefinition createDefinition(List<IndexDefinition> selectedIndexes) {
    return new TableDefinition(
        id,
        database,
        name,
        columns,
        selectedIndexes,
        shardKeyColumn,
        collation,
        comment,
        storageIndexCount,
        constraints.build(
            selectedIndexes.stream()
                .map(IndexDefinition::name)
                .filter(implicitIndexes::contains)
                .toList()),
        pending);
  }

  /**
   * Ends an ALTER TABLE, so that keys which a later one gives equal ranks keep this order. A job
   * pairs its staged indexes with the final ones by position, so none may be running.
   */
  void sortFinishedIndexes() {
    if (pending == null && indexes.stream().allMatch(IndexDefinition::isEstablished)) {
      sortIndexes();
    }
  }

  private void sortIndexes() {
    indexes.sort(IndexOrder.createComparator(createDefinition()));
  }

  private IndexDefinition createIndex(int indexId, String indexName, KeySpec key) {
    if (key.requestsHash()) {
      Warnings.raiseNote(
          SqlError.UNSUPPORTED_INDEX_ALGORITHM,
          "This storage engine does not support the HASH index algorithm, storage engine default was used instead.");
    }
    return new IndexDefinition(
        indexId,
        Names.checkName(indexName, SqlError.INVALID_INDEX_NAME, "index"),
        keyParts.resolveKey(key, createDefinition()),
        key.kind() == KeyKind.PRIMARY || key.kind() == KeyKind.UNIQUE,
        false,
        false,
        key.options(),
        List.of());
  }

  private void appendColumn(ColumnBuilder column) {
    columns.add(column.setStorageIndex(allocateStorageIndex()).build());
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
    String baseName =
        keyColumns.stream().map(columns::get).anyMatch(KeyPartColumns::isExpression)
            ? "functional_index"
            : KeyPartColumns.describePart(columns.get(keyColumns.getFirst())).text();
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

  private @Nullable IndexDefinition findIndex(String indexName) {
    return indexes.stream()
        .filter(index -> !index.isHidden() && index.name().equalsIgnoreCase(indexName))
        .findFirst()
        .orElse(null);
  }

  private int findColumn(String columnName) {
    return createDefinition().findColumn(columnName);
  }
}
