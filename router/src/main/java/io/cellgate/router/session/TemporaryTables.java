package io.cellgate.router.session;

import static java.util.Objects.requireNonNull;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The names of one connection's temporary tables. Each name that it takes has its database. */
final class TemporaryTables {
  private static final int MAX_TABLE_COUNT = 32;

  private final PrivateTables privateTables;
  private final Map<TableName, TableName> storedNames = new HashMap<>(0);

  /** Dropping these now would fail the commit of the open transaction. */
  private final List<TableName> droppedNames = new ArrayList<>(0);

  TemporaryTables(PrivateTables privateTables) {
    this.privateTables = privateTables;
  }

  /** Returns {@code catalog} as this connection sees it. */
  Catalog extendCatalog(Catalog catalog) {
    return storedNames.isEmpty() ? catalog : catalog.withTemporaryTables(storedNames);
  }

  boolean isEmpty() {
    return storedNames.isEmpty();
  }

  @Nullable TableName findStoredName(TableName name) {
    return storedNames.get(name);
  }

  /** Returns the stored name of a new table, which is its only name until {@link #renameTable}. */
  TableName addTable(String table) {
    if (storedNames.size() >= MAX_TABLE_COUNT) {
      throw SqlError.LIMIT_REACHED.toException(
          "This connection already has " + MAX_TABLE_COUNT + " temporary tables");
    }
    TableName storedName = privateTables.allocateName(table);
    storedNames.put(storedName, storedName);
    return storedName;
  }

  void renameTable(TableName name, TableName newName) {
    storedNames.put(newName, requireNonNull(storedNames.remove(name)));
  }

  /** The stored table stays until {@link #releaseDroppedTables}. */
  void dropTable(TableName name) {
    TableName storedName = storedNames.remove(name);
    if (storedName != null) {
      droppedNames.add(storedName);
    }
  }

  void releaseDroppedTables() {
    while (!droppedNames.isEmpty()) {
      privateTables.releaseName(droppedNames.removeLast());
    }
  }

  void releaseAllTables() {
    List.copyOf(storedNames.keySet()).forEach(this::dropTable);
    releaseDroppedTables();
  }
}
