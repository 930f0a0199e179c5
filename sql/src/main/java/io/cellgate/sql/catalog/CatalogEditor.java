package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.metadata.SchemaDifference;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The next generation of a catalog while a DDL transaction edits it. */
final class CatalogEditor {
  /** Bounds the size of a catalog read, and of the transaction that drops a database. */
  static final int MAX_OBJECTS_PER_KIND = 4096;

  private static final long MAX_GENERATION_STEP = 1 << 24;

  private final Catalog original;
  private final CatalogObjects objects;
  private final long generation;
  private final long position;
  private final int shardCount;
  private final Set<Long> copyIds = new HashSet<>();
  private final Map<Long, Long> counterSourceIds = new HashMap<>();
  private final Set<Long> resetCounterIds = new HashSet<>();
  private boolean isGrowthLimited;
  private @Nullable Instant statementTime;

  /**
   * The new generation is above {@code highestGeneration}, and depends on {@code position}, which
   * is recent. So it differs from one that a forced recovery lost, but that a router still has in
   * its cache.
   */
  CatalogEditor(Catalog original, long highestGeneration, long position, int shardCount) {
    this.shardCount = shardCount;
    this.position = position;
    // A restored catalog has the generation of its source, whose positions can be far ahead.
    this.generation =
        position > highestGeneration
            ? position
            : highestGeneration + 1 + position % MAX_GENERATION_STEP;
    this.original = original;
    this.objects = original.copyObjects();
  }

  long getGeneration() {
    return generation;
  }

  long getPosition() {
    return position;
  }

  /** Subjects this edit to the limit on the catalog's size, which must not stop a running job. */
  void limitGrowth() {
    isGrowthLimited = true;
  }

  boolean isGrowthLimited() {
    return isGrowthLimited;
  }

  CatalogObjects getObjects() {
    return objects;
  }

  /** Returns a database that the catalog had before this edit, or throws error 1049. */
  Database getDatabase(String name) {
    return original.getDatabase(name);
  }

  long allocateTableId() {
    if (objects.nextTableId == 1) {
      objects.originId = generation;
    }
    return objects.nextTableId++;
  }

  /** Returns an id whose AUTO_INCREMENT counter is on the same shard as that of {@code tableId}. */
  long allocateCopyId(long tableId) {
    objects.nextTableId += Math.floorMod(tableId - objects.nextTableId, shardCount);
    return allocateTableId();
  }

  /** Gives a table the id of its finished copy. Its former keys are discarded. */
  void replaceByCopy(long tableId, long copyId) {
    CatalogTable table = requireNonNull(objects.tables.remove(tableId));
    objects.putTable(
        table.withDefinition(
            table.definition().withIdentity(copyId, table.definition().database())));
    TableStatistics statistics = objects.statistics.remove(tableId);
    if (statistics != null) {
      objects.putStatistics(
          new TableStatistics(copyId, statistics.rowCount(), statistics.distinctCounts()));
    }
    TableLock lock = objects.locks.remove(tableId);
    if (lock != null) {
      objects.putLock(
          new TableLock(copyId, lock.ownerId(), lock.expiryPosition(), lock.isLoading()));
    }
    if (!resetCounterIds.contains(tableId)) {
      counterSourceIds.put(copyId, tableId);
    }
    copyIds.add(copyId);
  }

  /**
   * Empties a table, and returns its new id. Unlike TRUNCATE, this keeps its AUTO_INCREMENT
   * counter, as a rollback does.
   */
  long discardRows(long tableId) {
    for (SchemaJob job : requireNonNull(objects.tables.get(tableId)).getRunningJobs()) {
      failJob(
          job,
          ClusterError.INTERRUPTED.toException(
              "The load of a dump into the table was rolled back during its schema job"));
    }
    objects.statistics.remove(tableId);
    long newId = allocateCopyId(tableId);
    replaceByCopy(tableId, newId);
    return newId;
  }

  boolean replacesTableByCopy() {
    return !copyIds.isEmpty();
  }

  /** Returns the table of {@code job}, which has another id once the job has copied it. */
  @Nullable CatalogTable findJobTable(SchemaJob job) {
    return objects.tables.values().stream()
        .filter(table ->
            table.definition().id() == job.tableId()
                || table.jobs().stream().anyMatch(recorded -> recorded.job().equals(job)))
        .findFirst()
        .orElse(null);
  }

  @Nullable CatalogTable findTable(String database, String name) {
    return objects.tables.values().stream()
        .filter(table ->
            table.definition().name().equals(name)
                && table.definition().database().equals(database))
        .findFirst()
        .orElse(null);
  }

  void putTable(TableBuilder builder) {
    CatalogTable table = builder.build(getGeneration());
    CatalogTable previous = objects.tables.get(table.definition().id());
    if (previous != null) {
      objects.statistics.computeIfPresent(
          table.definition().id(),
          (_, statistics) -> statistics.moveColumns(previous.definition(), table.definition()));
    }
    objects.putTable(table);
    new RelatedTables(this, true)
        .updateRelatives(previous == null ? null : previous.definition(), table.definition());
    if (builder.resetsAutoIncrement()) {
      resetCounterIds.add(table.definition().id());
    }
  }

  /** Fails the plans and open transactions that rely on the present version of a table. */
  void raiseVersion(long tableId) {
    objects.putTable(requireNonNull(objects.tables.get(tableId)).withVersion(generation));
  }

  /** Enables the binlog or changes its retention, or disables it if {@code retention} is null. */
  void setBinlog(@Nullable Duration retention) {
    requireVersion9("the binlog");
    BinlogSetting previous = objects.binlog;
    objects.binlog =
        retention == null
            ? null
            : new BinlogSetting(previous == null ? generation : previous.epoch(), retention);
    if ((previous == null) != (retention == null)) {
      // Guards ask for before images, so no transaction with an older guard may commit later.
      raiseAllVersions();
    }
  }

  /** Ends the binlog for its consumers, because this edit shows rows that have no events. */
  void restartBinlog() {
    if (objects.binlog != null) {
      objects.binlog = new BinlogSetting(generation, objects.binlog.retention());
    }
  }

  void setWritesStopped(boolean areStopped) {
    if (areStopped != objects.areWritesStopped) {
      requireVersion9("super_read_only");
      objects.areWritesStopped = areStopped;
      raiseAllVersions();
    }
  }

  static void requireVersion9(String feature) {
    if (!ClusterVersion.PROCESS.isActive(ClusterVersion.VERSION_9)) {
      throw SqlError.unsupported(feature + " before 'cellgate cluster finalize-upgrade'");
    }
  }

  private void raiseAllVersions() {
    List.copyOf(objects.tables.keySet()).forEach(this::raiseVersion);
  }

  /** {@code time} is the value of NOW() in the statement, in UTC. */
  void setStatementTime(LocalDateTime time) {
    statementTime = time.toInstant(ZoneOffset.UTC);
  }

  /** Returns what the binlog says about this edit, or null if nothing. */
  @Nullable LoggedDdl describeForBinlog() {
    if (objects.binlog == null || original.findBinlog() == null) {
      return null;
    }
    objects.tables.forEach((id, table) -> {
      if (original.isTemporary(id) && !Catalog.isPrivateDatabase(table.definition().database())) {
        throw LoggedDdl.createStagedTableError();
      }
    });
    List<LoggedDdl.Statement> statements =
        SchemaDifference.listStatements(
            original, new Catalog(generation, position, objects.copy()));
    return statements.isEmpty()
        ? null
        : new LoggedDdl(requireNonNullElseGet(statementTime, Instant::now), statements);
  }

  /** Returns the arguments of {@link IdCounter#reset} for each counter that this edit restarts. */
  List<byte[]> encodeCounterResets() {
    List<byte[]> resets = new ArrayList<>();
    objects.tables.forEach((id, table) -> {
      boolean isNew = original.findTableById(id) == null;
      if ((isNew || resetCounterIds.contains(id))
          && table.definition().findAutoIncrementColumn() >= 0) {
        resets.add(
            IdCounter.encodeResetArguments(
                table, isNew && !copyIds.contains(id), counterSourceIds.getOrDefault(id, id)));
      }
    });
    return resets;
  }

  /**
   * Returns, by the id of its copy, each table whose counter must move to another shard. That is so
   * only if its job was restored from a cluster with another shard count.
   */
  Map<Long, CatalogTable> findMovedCounters() {
    Map<Long, CatalogTable> sources = new TreeMap<>();
    counterSourceIds.forEach((copyId, sourceId) -> {
      if (IdCounter.getShard(copyId, shardCount) != IdCounter.getShard(sourceId, shardCount)) {
        sources.put(copyId, requireNonNull(original.findTableById(sourceId)));
      }
    });
    return sources;
  }

  /** Completes a job that only builds indexes, and returns it. */
  SchemaJob completeIndexes(SchemaJob job) {
    TableBuilder builder = new TableBuilder(job.requireUnfailed(objects.tables.get(job.tableId())));
    builder.markReadable(job::includes);
    builder.endJob(job, null);
    putTable(builder);
    return job;
  }

  /** Undoes {@code job}, or returns false if it has completed. */
  boolean failJob(SchemaJob job, DatabaseException cause) {
    CatalogTable table = findJobTable(job);
    if (table == null) {
      return true;
    }
    if (job.isComplete(table)) {
      return false;
    }
    TableBuilder builder = new TableBuilder(table);
    builder.endJob(job, cause);
    putTable(builder);
    return true;
  }

  static void checkObjectCount(Map<?, ?> objectsOfKind, String kind) {
    if (objectsOfKind.size() >= MAX_OBJECTS_PER_KIND) {
      throw SqlError.unsupported("more than " + MAX_OBJECTS_PER_KIND + " " + kind);
    }
  }
}
