package io.cellgate.backup.load;

import io.cellgate.backup.ParallelTasks;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.TableLoad;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Runs a {@link TableLoad}. Each table's part on each shard is a task that the cluster records, so
 * a load resumes, and several workers can share it.
 */
public final class TableLoader {
  /** Produces the entries of a table's part. */
  @FunctionalInterface
  public interface EntrySource {
    /** Adds them in key order. Every call with the same arguments must add the same entries. */
    void writeEntries(TableDefinition table, int shard, TableFileSender.Output output)
        throws InterruptedException;
  }

  /** The rows and index entries that {@code table} has on {@code shard}. */
  public record Part(TableDefinition table, int shard) {}

  /** Some threads wait for their last file's commit. */
  public static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors() + 8;

  private final TargetCluster target;
  private final TableLoad load;
  private final Catalog catalog;
  private final boolean isJoined;

  private TableLoader(TargetCluster target, TableLoad load, Catalog catalog, boolean isJoined) {
    this.isJoined = isJoined;
    this.target = target;
    this.load = load;
    this.catalog = catalog;
  }

  /**
   * Locks the empty tables {@code names}, or joins the load that has them.
   *
   * @param ownerId identifies the input, so that a load of another one is refused
   */
  public static TableLoader beginLoad(TargetCluster target, List<TableName> names, long ownerId)
      throws InterruptedException {
    int shardCount = target.getShardCount();
    for (boolean isJoined = true; ; isJoined = false) {
      Catalog catalog = target.readCatalog();
      catalog.requireWritable();
      TableLoad load = TableLoad.find(catalog, names, ownerId, shardCount);
      if (load != null) {
        return new TableLoader(target, load, catalog, isJoined);
      }
      try {
        target.changeCatalog((executor, callback) ->
            TableLoad.beginLoad(executor, catalog, names, ownerId, shardCount, callback));
      } catch (DatabaseException e) {
        // Another worker, or an attempt with an unknown outcome, may have begun the load.
        if (!e.hasCode(ClusterError.SCHEMA_CHANGED)
            || target.readCatalog().getGeneration() == catalog.getGeneration()) {
          throw e;
        }
      }
    }
  }

  /** Returns whether the table {@code name} has a row, and no load has locked it. */
  public static boolean hasVisibleRows(TargetCluster target, TableName name)
      throws InterruptedException {
    while (true) {
      Catalog catalog = target.readCatalog();
      long tableId = catalog.getTable(name, null).id();
      try {
        return catalog.findLock(tableId) == null && !target.isTableEmpty(catalog, tableId);
      } catch (DatabaseException e) {
        if (!e.hasCode(ClusterError.SCHEMA_CHANGED)) {
          throw e;
        }
      }
    }
  }

  /** Empties and unlocks those of {@code tables} that a load has. */
  public static void cancelLoads(TargetCluster target, List<TableDefinition> tables)
      throws InterruptedException {
    target.changeCatalog((executor, callback) -> TableLoad.cancelLoads(executor, tables, callback));
  }

  /** Returns whether the load had begun before this process tried to begin it. */
  public boolean isJoined() {
    return isJoined;
  }

  /**
   * Returns the first AUTO_INCREMENT value that an INSERT into the empty {@code table} would get.
   */
  public long readNextId(TableDefinition table) throws InterruptedException {
    Page counter = target.executeAndRollBack(List.of(load.createCounterRequest(table))).getFirst();
    return Math.max(TableLoad.decodeNextId(counter.output()), catalog.getAutoIncrementStart(table));
  }

  public TableLoad getLoad() {
    return load;
  }

  /** Returns a catalog in which the tables have their new ids. */
  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns the parts of {@code worker} that are not loaded yet. */
  public List<Part> listMissingParts(Worker worker) throws InterruptedException {
    List<Part> parts = new ArrayList<>();
    List<ShardRequest> requests = new ArrayList<>();
    for (TableDefinition table : load.getTables()) {
      requests.addAll(load.createStatusRequests(table));
      IntStream.range(0, target.getShardCount())
          .forEach(shard -> parts.add(new Part(table, shard)));
    }
    List<Page> pages = target.executeAndRollBack(requests);
    return worker.selectTasks(IntStream.range(0, parts.size()).boxed().toList()).stream()
        .filter(index -> !new ByteReader(pages.get(index).output()).readBoolean())
        .map(parts::get)
        .toList();
  }

  /**
   * Loads the missing parts of {@code worker}, and makes the tables visible if those were the last.
   * Returns whether they are visible.
   *
   * @param isServing see {@link TableFileSender}
   */
  public boolean loadParts(Worker worker, boolean isServing, EntrySource source)
      throws InterruptedException {
    try (TableFileSender sender = new TableFileSender(target, isServing, worker)) {
      ParallelTasks.runForAll(
          listMissingParts(worker), THREAD_COUNT, part -> loadPart(part, sender, source));
      if (!listMissingParts(Worker.ONLY).isEmpty()) {
        return false;
      }
      target.changeCatalog(load::publishTables);
      target.waitForAllReplicas();
      return true;
    } catch (DatabaseException e) {
      if (!e.hasCode(ClusterError.SCHEMA_CHANGED)) {
        throw e;
      }
      // Another worker, or an attempt with an unknown outcome, may have published the tables.
      if (load.isPublished(target.readCatalog())) {
        return true;
      }
      throw TableLoad.createChangedError();
    }
  }

  private void loadPart(Part part, TableFileSender sender, EntrySource source)
      throws InterruptedException {
    try (TableFileSender.Output output =
        sender.openOutput(
            part.shard,
            (range, file) -> load.createFileRequest(part.table, part.shard, range, file))) {
      source.writeEntries(part.table, part.shard, output);
      output.finishFiles();
    }
    for (ShardRequest request : load.createFinalRequests(part.table, part.shard)) {
      target.commitRequests(List.of(request));
    }
  }
}
