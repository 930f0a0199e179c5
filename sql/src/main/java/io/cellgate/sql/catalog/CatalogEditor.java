package io.cellgate.sql.catalog;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The next generation of a catalog while a DDL transaction edits it. */
final class CatalogEditor {
  /** Bounds the size of a catalog read, and of the transaction that drops a database. */
  static final int MAX_OBJECTS_PER_KIND = 4096;

  private final Catalog original;
  private final CatalogObjects objects;

  CatalogEditor(Catalog original) {
    this.original = original;
    this.objects = original.copyObjects();
  }

  long getGeneration() {
    return original.getGeneration() + 1;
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
    objects.putTable(builder.build(getGeneration()));
  }

  /** Makes the backfilled indexes readable, and returns {@code build}. */
  IndexBuild completeBuild(IndexBuild build) {
    CatalogTable table = objects.tables.get(build.table().id());
    if (table == null
        || table.definition().indexes().stream().filter(build::includes).count()
            < build.indexes().size()) {
      throw createDroppedBuildError(build);
    }
    TableBuilder builder = new TableBuilder(table);
    builder.markReadable(build::includes);
    putTable(builder);
    return build;
  }

  /** Drops the indexes of {@code build} that are not readable, and returns it. */
  IndexBuild abortBuild(IndexBuild build) {
    CatalogTable table = objects.tables.get(build.table().id());
    if (table != null) {
      TableBuilder builder = new TableBuilder(table);
      builder.removeIndexes(index -> build.includes(index) && !index.readable());
      putTable(builder);
    }
    return build;
  }

  static DatabaseException createDroppedBuildError(IndexBuild build) {
    return ClusterError.INTERRUPTED.toException(
        "Another statement dropped or replaced index '%s' of table '%s' while it was being built"
            .formatted(build.indexes().getFirst().name(), build.table().name()));
  }

  static void checkObjectCount(Map<?, ?> objectsOfKind, String kind) {
    if (objectsOfKind.size() >= MAX_OBJECTS_PER_KIND) {
      throw SqlError.unsupported("more than " + MAX_OBJECTS_PER_KIND + " " + kind);
    }
  }
}
