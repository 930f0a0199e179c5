package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.GrantScope;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The databases, tables and accounts at one generation. Immutable. Names are case-sensitive. */
public final class Catalog {
  public static final String INFORMATION_SCHEMA = "information_schema";

  /**
   * Listed, without tables, unless it is stored: {@code mysqldump --all-databases} dumps nothing
   * without it.
   */
  public static final Database SYSTEM_DATABASE = new Database("mysql", Collation.DEFAULT);

  /** Starts the name of the unlisted database of one temporary table. No identifier has this. */
  public static final String PRIVATE_DATABASE_PREFIX = "\0";

  /** The highest measured ratio of a decoded definition to its entry, which a large ENUM has. */
  private static final int HEAP_BYTES_PER_ENTRY_BYTE = 11;

  /** The temporary tables of one connection, under the names that it uses. */
  private final Map<TableName, Optional<TableDefinition>> temporaryTables;

  private final long generation;
  private final long position;
  private final CatalogObjects objects;
  private final ForeignKeyGraph foreignKeys;
  private final Map<SchemaJob, Long> doneRowCounts;
  private final Map<Long, TableSize> sizes;
  private final Map<String, NavigableMap<String, TableDefinition>> tablesByDatabase;

  /** 0 until it is first needed. Threads that race compute the same value. */
  private volatile long heapBytes;

  /** Takes ownership of {@code objects}. */
  Catalog(long generation, long position, CatalogObjects objects) {
    this.generation = generation;
    this.position = position;
    this.objects = objects;
    temporaryTables = Map.of();
    doneRowCounts = new HashMap<>();
    sizes = new HashMap<>();
    tablesByDatabase = new HashMap<>();
    objects.locks.keySet().retainAll(objects.tables.keySet());
    objects.statistics.keySet().retainAll(objects.tables.keySet());
    for (CatalogTable table : objects.tables.values()) {
      TableDefinition definition = table.definition();
      tablesByDatabase
          .computeIfAbsent(definition.database(), _ -> new TreeMap<>())
          .put(definition.name(), definition);
    }
    foreignKeys = new ForeignKeyGraph(this, objects.tables.values());
  }

  private Catalog(Catalog base, Map<TableName, Optional<TableDefinition>> temporaryTables) {
    this.temporaryTables = temporaryTables;
    generation = base.generation;
    position = base.position;
    objects = base.objects;
    foreignKeys = base.foreignKeys;
    doneRowCounts = base.doneRowCounts;
    sizes = base.sizes;
    tablesByDatabase = base.tablesByDatabase;
  }

  /**
   * Returns this catalog for a connection in which each key of {@code storedNames} names a private
   * table.
   */
  public Catalog withTemporaryTables(Map<TableName, TableName> storedNames) {
    Map<TableName, Optional<TableDefinition>> tables = new HashMap<>();
    storedNames.forEach((name, stored) -> {
      // It must hide a permanent table even if it is missing, as in an older snapshot.
      TableDefinition table =
          tablesByDatabase
              .getOrDefault(stored.database(), Collections.emptyNavigableMap())
              .get(stored.name());
      tables.put(
          name,
          Optional.ofNullable(table)
              .map(found -> found.withIdentity(found.id(), requireNonNull(name.database()))));
    });
    return new Catalog(this, tables);
  }

  public Catalog withoutTemporaryTables() {
    return hasTemporaryTables() ? new Catalog(this, Map.of()) : this;
  }

  public boolean hasTemporaryTables() {
    return !temporaryTables.isEmpty();
  }

  public static boolean isPrivateDatabase(String database) {
    return database.startsWith(PRIVATE_DATABASE_PREFIX);
  }

  /** Returns whether {@code tableId} is that of any connection's temporary table. */
  public boolean isTemporary(long tableId) {
    CatalogTable table = findTableById(tableId);
    return table != null && isPrivateDatabase(table.definition().database());
  }

  /** Returns the stored names of all connections' temporary tables. */
  public List<TableName> listPrivateTables() {
    return objects.tables.values().stream()
        .map(CatalogTable::definition)
        .filter(table -> isPrivateDatabase(table.database()))
        .map(table -> new TableName(table.database(), table.name()))
        .toList();
  }

  /** Returns the catalog of a new cluster, which the first DDL transaction stores. */
  public static Catalog createInitial() {
    CatalogObjects objects = new CatalogObjects();
    objects.putDatabase(new Database("app", Collation.DEFAULT));
    return new Catalog(0, 0, objects);
  }

  public static boolean isInformationSchema(@Nullable String database) {
    return INFORMATION_SCHEMA.equalsIgnoreCase(database);
  }

  /** Returns {@code database} if it is given, else the current one, or throws error 1046. */
  public static String resolveDatabaseName(
      @Nullable String database, @Nullable String currentDatabase) {
    String name = database == null ? currentDatabase : database;
    if (name == null) {
      throw SqlError.NO_DATABASE_SELECTED.toException("No database selected");
    }
    return name;
  }

  /** Returns a number that each DDL transaction raises. It is 0 for the initial catalog. */
  public long getGeneration() {
    return generation;
  }

  /** Returns a position whose cut includes every change in this catalog. */
  public long getPosition() {
    return position;
  }

  /** Returns whether {@code name} can be the current database. */
  public boolean hasDatabase(String name) {
    return objects.databases.containsKey(name) || isVirtual(name);
  }

  /** Returns whether {@code name} is a database that is listed but not stored. */
  public boolean isVirtual(String name) {
    return isInformationSchema(name)
        || (name.equals(SYSTEM_DATABASE.name()) && !objects.databases.containsKey(name));
  }

  public List<Database> getDatabases() {
    return List.copyOf(objects.databases.values());
  }

  /** Returns a stored database, or throws error 1049. */
  public Database getDatabase(String name) {
    Database database = objects.databases.get(name);
    if (database == null) {
      throw SqlError.UNKNOWN_DATABASE.toException("Unknown database '" + name + "'");
    }
    return database;
  }

  /** Returns the tables of {@code database} in name order. */
  public List<TableDefinition> getTables(String database) {
    return List.copyOf(
        tablesByDatabase.getOrDefault(database, Collections.emptyNavigableMap()).values());
  }

  public @Nullable TableDefinition findTable(String database, String name) {
    Optional<TableDefinition> temporary = temporaryTables.get(new TableName(database, name));
    if (temporary != null) {
      return temporary.orElse(null);
    }
    Map<String, TableDefinition> tables = tablesByDatabase.get(database);
    return tables == null || isPrivateDatabase(database) ? null : tables.get(name);
  }

  public @Nullable View findView(String database, String name) {
    return temporaryTables.containsKey(new TableName(database, name))
        ? null
        : objects.findView(database, name);
  }

  /** Returns the views of {@code database} in name order. */
  public List<View> getViews(String database) {
    return objects.views.values().stream()
        .filter(view -> view.shape().database().equals(database))
        .sorted(Comparator.comparing(view -> view.shape().name()))
        .toList();
  }

  /** Returns the tables of {@code database} and the shapes of its views, in name order. */
  public List<TableDefinition> getTablesAndViews(String database) {
    return Stream.concat(getTables(database).stream(), getViews(database).stream().map(View::shape))
        .sorted(Comparator.comparing(TableDefinition::name))
        .toList();
  }

  /** Returns a table, or throws error 1046 or 1146, or 1235 for a view. */
  public TableDefinition getTable(TableName name, @Nullable String currentDatabase) {
    String database = resolveDatabaseName(name.database(), currentDatabase);
    TableDefinition table = findTable(database, name.name());
    if (table == null && findView(database, name.name()) != null) {
      throw SqlError.unsupported(
          "writing or locking the view '" + name.name() + "'; name its tables");
    }
    if (table == null) {
      throw createUnknownTableError(database, name.name());
    }
    return table;
  }

  public ForeignKeyGraph getForeignKeys() {
    return foreignKeys;
  }

  /** Returns the guard of {@code table}, which came from this catalog. */
  public TableGuard getGuard(TableDefinition table) {
    return new TableGuard(
        table.id(),
        requireNonNull(findTableById(table.id())).version(),
        objects.binlog != null && !isTemporary(table.id()));
  }

  /** Returns the AUTO_INCREMENT option of {@code table}, which came from this catalog. */
  public long getAutoIncrementStart(TableDefinition table) {
    return requireNonNull(findTableById(table.id())).autoIncrementStart();
  }

  /** Returns a copy, only for display, whose tables have the given AUTO_INCREMENT options by id. */
  Catalog withAutoIncrementStarts(Map<Long, Long> starts) {
    CatalogObjects copy = copyObjects();
    starts.forEach((id, start) -> {
      CatalogTable table = requireNonNull(findTableById(id));
      copy.tables.put(
          id,
          new CatalogTable(
              table.definition(), table.version(), table.nextIndexId(), start, table.jobs()));
    });
    return new Catalog(generation, position, copy);
  }

  /** Returns a copy, only for display, with the progress of running jobs. */
  Catalog withDoneRowCounts(Map<SchemaJob, Long> rowCounts) {
    Catalog copy = new Catalog(generation, position, copyObjects());
    copy.doneRowCounts.putAll(rowCounts);
    return copy;
  }

  /**
   * Returns a copy, only for display, without the objects on which {@code grants} give no right,
   * and without other accounts than {@code user}.
   */
  public Catalog restrictTo(String user, Grants grants) {
    Predicate<TableDefinition> isHidden =
        table ->
            !grants.allowsAccess(
                    new GrantScope(table.database(), table.name()), AccessLevel.READ_ONLY)
                && !isPrivateDatabase(table.database());
    CatalogObjects visible = copyObjects();
    visible.accounts.keySet().removeIf(name -> !name.equals(user));
    visible.databases.keySet().removeIf(name -> !grants.showsDatabase(name));
    visible.tables.values().removeIf(table -> isHidden.test(table.definition()));
    visible.views.values().removeIf(view -> isHidden.test(view.shape()));
    visible.views.replaceAll((_, view) ->
        view.listQueriedTables().stream()
                .allMatch(table -> grants.allowsAccess(table, AccessLevel.READ_ONLY))
            ? view
            : view.withoutQuery());
    Catalog copy = new Catalog(generation, position, visible);
    copy.doneRowCounts.putAll(doneRowCounts);
    return copy;
  }

  /** Returns a copy, only for display, with the sizes of tables by id. */
  Catalog withSizes(Map<Long, TableSize> sizesByTableId) {
    Catalog copy = new Catalog(generation, position, copyObjects());
    copy.doneRowCounts.putAll(doneRowCounts);
    copy.sizes.putAll(sizesByTableId);
    return copy;
  }

  /** Without {@link #withSizes}, it has only the row count of the last ANALYZE TABLE. */
  public TableSize getSize(long tableId) {
    TableStatistics statistics = findStatistics(tableId);
    return sizes.getOrDefault(
        tableId, new TableSize(statistics == null ? 0 : statistics.rowCount(), 0, 0));
  }

  @Nullable Long findDoneRowCount(SchemaJob job) {
    return doneRowCounts.get(job);
  }

  public @Nullable TableStatistics findStatistics(long tableId) {
    return objects.statistics.get(tableId);
  }

  /** Returns an upper estimate of the memory that the decoded objects take. */
  public long estimateHeapBytes() {
    if (heapBytes == 0) {
      heapBytes = HEAP_BYTES_PER_ENTRY_BYTE * CatalogChange.countBytes(objects.toEntries());
    }
    return heapBytes;
  }

  public boolean isReadOnly() {
    return objects.isReadOnly;
  }

  /** Returns null while the binlog is disabled. */
  public @Nullable BinlogSetting findBinlog() {
    return objects.binlog;
  }

  /** Returns whether {@code SET GLOBAL super_read_only} has stopped all writes. */
  public boolean areWritesStopped() {
    return objects.areWritesStopped;
  }

  static DatabaseException createStoppedWritesError() {
    return SqlError.READ_ONLY_SERVER.toException(
        "The cluster is running with super_read_only, so it cannot execute this statement");
  }

  /** Throws error 1290 while writes are stopped, or a restore applies another cluster's changes. */
  public void requireWritable() {
    if (objects.areWritesStopped) {
      throw createStoppedWritesError();
    }
    if (objects.isReadOnly) {
      throw RestorePrograms.createReadOnlyError();
    }
  }

  /** Throws error 1290 while a restore runs, since a reader's locks would block it. */
  public void requireLockable() {
    if (objects.isReadOnly) {
      throw SqlError.READ_ONLY_SERVER.toException(
          "A transaction cannot lock rows until 'cellgate restore' has ended; omit the locking clause, and use REPEATABLE READ or START TRANSACTION READ ONLY");
    }
  }

  public boolean hasLocks() {
    return !objects.locks.isEmpty();
  }

  public List<TableDefinition> listLockedTables() {
    return objects.tables.values().stream()
        .map(CatalogTable::definition)
        .filter(table -> objects.locks.containsKey(table.id()))
        .toList();
  }

  /** Returns whether a {@link TableLoad} has locked the table {@code tableId}. */
  public boolean isImporting(long tableId) {
    return objects.isImporting(tableId);
  }

  public @Nullable TableLock findLock(long tableId) {
    return objects.locks.get(tableId);
  }

  public @Nullable Account findAccount(String user) {
    return objects.accounts.get(user);
  }

  public boolean hasHadTables() {
    return objects.nextTableId > 1;
  }

  /** Omits root, which is not stored. */
  public List<Account> listAccounts() {
    return List.copyOf(objects.accounts.values());
  }

  public boolean hasAccounts() {
    return !objects.accounts.isEmpty();
  }

  @Nullable CatalogTable findTableById(long tableId) {
    return objects.tables.get(tableId);
  }

  @Nullable View findViewById(long viewId) {
    return objects.views.get(viewId);
  }

  /** Omits the rebuilds of indexes that lost entries. */
  List<SchemaJob> getRunningJobs() {
    return objects.tables.values().stream()
        .flatMap(table -> table.getRunningJobs().stream())
        .toList();
  }

  CatalogObjects copyObjects() {
    return objects.copy();
  }

  public static DatabaseException createWrongTypeError(
      String database, String name, String expectedType) {
    return SqlError.WRONG_OBJECT_TYPE.toException(
        "'%s.%s' is not %s".formatted(database, name, expectedType));
  }

  static DatabaseException createUnknownTableError(String database, String name) {
    return SqlError.UNKNOWN_TABLE.toException(
        "Table '" + database + "." + name + "' doesn't exist");
  }
}
