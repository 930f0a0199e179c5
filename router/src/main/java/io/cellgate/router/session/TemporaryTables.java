package io.cellgate.router.session;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The names of one connection's temporary tables. Each name that it takes has its database. */
final class TemporaryTables {
  private static final int MAX_TABLE_COUNT = 32;

  /** With the dropped tables that the open transaction has used. Half of the router's limit. */
  private static final int MAX_HELD_TABLE_COUNT = 128;

  private final PrivateTables privateTables;
  private final BudgetReservation permits;
  private final Map<TableName, TableName> storedNames = new HashMap<>(0);

  /** Dropping these now would fail the commit of the open transaction. */
  private final List<TableName> droppedNames = new ArrayList<>(0);

  TemporaryTables(PrivateTables privateTables, LongSupplier budgetOwner) {
    this.permits = new BudgetReservation(privateTables.permits, budgetOwner);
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
    if (permits.getBytes() >= MAX_HELD_TABLE_COUNT) {
      throw SqlError.LIMIT_REACHED.toException(
          "This transaction already holds %d temporary tables, including the dropped ones that it has used; end it first"
              .formatted(MAX_HELD_TABLE_COUNT));
    }
    if (!permits.tryReserve(1)) {
      throw SqlError.LIMIT_REACHED.toException(
          "The connections of this router already have %d temporary tables"
              .formatted(privateTables.permits.getUsedBytes()));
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

  void releaseDroppedTables(Predicate<TableName> isInUse) {
    for (int index = droppedNames.size() - 1; index >= 0; index--) {
      if (!isInUse.test(droppedNames.get(index))) {
        privateTables.releaseName(droppedNames.remove(index));
        permits.release(1);
      }
    }
  }

  void releaseAllTables() {
    List.copyOf(storedNames.keySet()).forEach(this::dropTable);
    releaseDroppedTables(_ -> false);
  }
}
