package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Empty tables that are being filled with table files. They have new ids and locks without expiry,
 * so nobody reads their keys until {@link #publishTables}. Every request guards its table's version
 * from the start of the load. Immutable. Needs cluster version 9. See journal/ingestion.md.
 */
public final class TableLoad {
  private final List<CatalogTable> tables;
  private final int shardCount;

  private TableLoad(List<CatalogTable> tables, int shardCount) {
    this.tables = tables;
    this.shardCount = shardCount;
  }

  /**
   * Returns the load of {@code tables} that {@code ownerId} has begun in {@code catalog}, or null
   * if there is none or a table has changed since.
   */
  public static @Nullable TableLoad find(
      Catalog catalog, List<TableName> names, long ownerId, int shardCount) {
    List<CatalogTable> tables = listTables(catalog, names);
    boolean isIntact =
        tables.stream()
            .allMatch(table ->
                createLock(table, ownerId).equals(catalog.findLock(table.definition().id())));
    return isIntact ? new TableLoad(tables, shardCount) : null;
  }

  /** The lock matches only the version that the load began with. */
  private static TableLock createLock(CatalogTable table, long ownerId) {
    return TableLock.createForImport(table.definition().id(), ownerId + table.version());
  }

  private static List<CatalogTable> listTables(Catalog catalog, List<TableName> names) {
    return names.stream()
        .map(name -> requireNonNull(catalog.findTableById(catalog.getTable(name, null).id())))
        .toList();
  }

  /**
   * Locks the tables {@code names}, which must be empty and unlocked. Fails with SCHEMA_CHANGED if
   * one has changed since {@code catalog}.
   */
  public static void beginLoad(
      DdlExecutor executor,
      Catalog catalog,
      List<TableName> names,
      long ownerId,
      int shardCount,
      Callback<Catalog> callback) {
    List<CatalogTable> tables = listTables(catalog, names);
    List<ShardRequest> requests = new ArrayList<>();
    for (CatalogTable table : tables) {
      TableDefinition definition = table.definition();
      TableLock lock = catalog.findLock(definition.id());
      if (catalog.isImporting(definition.id())) {
        callback.onFailure(
            ClusterError.UNSUPPORTED.toException(
                "table '%s' has an unfinished import, and its files, its options or the table have changed since; run 'cellgate import cancel' first"
                    .formatted(definition.name())));
        return;
      }
      if (lock != null || !table.getRunningJobs().isEmpty()) {
        callback.onFailure(
            lock != null
                ? lock.createLockedError(definition.name())
                : JobPlanner.createLockedError(definition, table.getRunningJobs().getFirst().id()));
        return;
      }
      byte[] arguments =
          LoadPrograms.startArguments(table).writeString(definition.name()).toByteArray();
      IntStream.range(0, shardCount)
          .mapToObj(shard -> CatalogPrograms.Kind.LOCK_EMPTY_TABLE.createRequest(shard, arguments))
          .forEach(requests::add);
    }
    executor.editCatalog(
        requests,
        editor -> {
          requireUnchanged(tables, editor);
          for (CatalogTable table : tables) {
            editor.raiseVersion(table.definition().id());
            long newId = editor.discardRows(table.definition().id());
            CatalogObjects objects = editor.getObjects();
            objects.putLock(createLock(requireNonNull(objects.tables.get(newId)), ownerId));
          }
        },
        callback);
  }

  private static void requireUnchanged(List<CatalogTable> tables, CatalogEditor editor) {
    for (CatalogTable table : tables) {
      CatalogTable current = editor.getObjects().tables.get(table.definition().id());
      if (current == null || current.version() != table.version()) {
        throw createChangedError();
      }
    }
  }

  public static DatabaseException createChangedError() {
    return ClusterError.SCHEMA_CHANGED.toException(
        "the import was cancelled, or a schema change or a forced recovery has invalidated it; run 'cellgate import cancel', and then start it again");
  }

  /** Returns the tables of {@code database} that a load has locked. */
  public static List<TableDefinition> listLoadingTables(Catalog catalog, String database) {
    return catalog.getTables(database).stream()
        .filter(table -> catalog.isImporting(table.id()))
        .toList();
  }

  /** Empties and unlocks those of {@code tables} that a load still has. */
  public static void cancelLoads(
      DdlExecutor executor, List<TableDefinition> tables, Callback<Catalog> callback) {
    executor.editCatalog(
        List.of(),
        editor -> {
          for (TableDefinition table : tables) {
            if (editor.getObjects().isImporting(table.id())) {
              editor.getObjects().locks.remove(table.id());
              editor.raiseVersion(table.id());
              editor.discardRows(table.id());
            }
          }
        },
        callback);
  }

  public List<TableDefinition> getTables() {
    return tables.stream().map(CatalogTable::definition).toList();
  }

  /** Returns a number that is the same for every worker and attempt of this load, and no other. */
  public long getId() {
    return tables.getFirst().version();
  }

  /** Returns a request whose output {@link #decodeNextId} takes. */
  public ShardRequest createCounterRequest(TableDefinition table) {
    return IdCounter.createReadRequest(table.id(), shardCount);
  }

  /** Returns the lowest AUTO_INCREMENT value that the counter has not handed out. */
  public static long decodeNextId(byte[] output) {
    return IdCounter.getSuccessor(IdCounter.decode(output).highestReserved());
  }

  /** See {@link ShardView#ingestFile}. */
  public ShardRequest createFileRequest(
      TableDefinition table, int shard, KeyRange range, byte[] file) {
    return CatalogPrograms.Kind.INGEST_LOADED_FILE.createRequest(
        shard, LoadPrograms.appendFile(startArguments(table), range, file));
  }

  /** Returns the transactions, in order, that follow the last file of a table on {@code shard}. */
  public List<ShardRequest> createFinalRequests(TableDefinition table, int shard) {
    byte[] prefix = Keys.getTablePrefix(table.id());
    return List.of(
        createFileRequest(table, shard, new KeyRange(prefix, prefix), new byte[0]),
        CatalogPrograms.Kind.MARK_LOADED.createRequest(shard, startArguments(table).toByteArray()));
  }

  /** Returns a request per shard, which outputs whether its final requests have committed. */
  public List<ShardRequest> createStatusRequests(TableDefinition table) {
    return createRequests(CatalogPrograms.Kind.READ_LOADED, table).toList();
  }

  /** Unlocks the tables, if every shard has committed the final requests of each. */
  public void publishTables(DdlExecutor executor, Callback<Catalog> callback) {
    executor.editCatalog(
        getTables().stream()
            .flatMap(table -> createRequests(CatalogPrograms.Kind.PUBLISH_LOADED, table))
            .toList(),
        editor -> {
          requireUnchanged(tables, editor);
          editor.restartBinlog();
          for (TableDefinition table : getTables()) {
            editor.getObjects().locks.remove(table.id());
            editor.getObjects().statistics.remove(table.id());
            editor.raiseVersion(table.id());
          }
        },
        callback);
  }

  /** Returns whether {@code catalog} has the tables with their loaded rows. */
  public boolean isPublished(Catalog catalog) {
    return getTables().stream()
        .allMatch(table ->
            catalog.findTableById(table.id()) != null && catalog.findLock(table.id()) == null);
  }

  private Stream<ShardRequest> createRequests(CatalogPrograms.Kind kind, TableDefinition table) {
    byte[] arguments = startArguments(table).toByteArray();
    return IntStream.range(0, shardCount).mapToObj(shard -> kind.createRequest(shard, arguments));
  }

  private ByteWriter startArguments(TableDefinition table) {
    return LoadPrograms.startArguments(
        tables.stream()
            .filter(loaded -> loaded.definition().id() == table.id())
            .findFirst()
            .orElseThrow());
  }
}
