package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.IndexDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The next generation of a catalog while a DDL transaction edits it. */
final class CatalogEditor {
  /** Bounds the size of a catalog read, and of the transaction that drops a database. */
  static final int MAX_OBJECTS_PER_KIND = 4096;

  private final Catalog original;
  private final CatalogObjects objects;
  private final long generation;
  private final Set<Long> resetCounterIds = new HashSet<>();

  /**
   * The new generation is at least {@code minGeneration}, which is a recent position. So it differs
   * from one that a forced recovery lost, but that a router still has in its cache.
   */
  CatalogEditor(Catalog original, long minGeneration) {
    this.generation = Math.max(original.getGeneration() + 1, minGeneration);
    this.original = original;
    this.objects = original.copyObjects();
  }

  long getGeneration() {
    return generation;
  }

  CatalogObjects getObjects() {
    return objects;
  }

  /** Returns a database that the catalog had before this edit, or throws error 1049. */
  Database getDatabase(String name) {
    return original.getDatabase(name);
  }

  long allocateTableId() {
    return objects.nextTableId++;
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
    objects.putTable(table);
    if (builder.resetsAutoIncrement()) {
      resetCounterIds.add(table.definition().id());
    }
  }

  /** Returns the arguments of {@link IdCounter#reset} for each counter that this edit restarts. */
  List<byte[]> encodeCounterResets() {
    List<byte[]> resets = new ArrayList<>();
    objects.tables.forEach((id, table) -> {
      boolean isNew = original.findTableById(id) == null;
      if ((isNew || resetCounterIds.contains(id))
          && table.definition().findAutoIncrementColumn() >= 0) {
        resets.add(IdCounter.encodeResetArguments(table, isNew));
      }
    });
    return resets;
  }

  /** Returns the build of the indexes that this edit has added to {@code previous}, if any. */
  Optional<IndexBuild> findBuild(CatalogTable previous) {
    long tableId = previous.definition().id();
    List<IndexDefinition> added =
        requireNonNull(objects.tables.get(tableId)).findIndexesAddedTo(previous);
    return added.isEmpty() ? Optional.empty() : Optional.of(new IndexBuild(tableId, added));
  }

  /** Makes the backfilled indexes readable, and returns {@code build}. */
  IndexBuild completeBuild(IndexBuild build) {
    TableBuilder builder =
        new TableBuilder(build.requireIndexes(objects.tables.get(build.tableId())));

    builder.markReadable(build::includes);
    putTable(builder);
    return build;
  }

  /**
   * Drops the indexes of {@code build} that were never readable, or returns false if all are
   * readable.
   */
  boolean abortBuild(IndexBuild build) {
    CatalogTable table = objects.tables.get(build.tableId());
    if (table == null) {
      return true;
    }
    if (build.indexes().stream()
        .map(index -> table.findIndex(index.id()))
        .allMatch(index -> index != null && index.readable())) {
      return false;
    }
    TableBuilder builder = new TableBuilder(table);
    builder.removeIndexes(index -> build.includes(index) && !index.isEstablished());
    putTable(builder);
    return true;
  }

  static void checkObjectCount(Map<?, ?> objectsOfKind, String kind) {
    if (objectsOfKind.size() >= MAX_OBJECTS_PER_KIND) {
      throw SqlError.unsupported("more than " + MAX_OBJECTS_PER_KIND + " " + kind);
    }
  }
}
