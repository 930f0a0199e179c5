package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.schema.TableDefinition;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The tables whose rows the binlog has, which are all but the temporary ones, at one position. It
 * follows the catalog entries that {@link #SHARD} commits. Immutable.
 */
public final class LoggedTables {
  /** The only shard that stores {@link LoggedDdl}. */
  public static final int SHARD = DdlExecutor.LOCK_SHARD;

  private static final byte[] TABLE_PREFIX =
      CatalogKeys.startObjectKey(CatalogKeys.TABLE).toByteArray();

  private final Map<Long, TableDefinition> tablesById = new HashMap<>();

  private LoggedTables(Collection<TableDefinition> tables) {
    tables.stream()
        .filter(table -> !Catalog.isPrivateDatabase(table.database()))
        .forEach(table -> tablesById.put(table.id(), table));
  }

  public static LoggedTables fromCatalog(Catalog catalog) {
    return new LoggedTables(
        catalog.copyObjects().tables.values().stream().map(CatalogTable::definition).toList());
  }

  public @Nullable TableDefinition findTable(long tableId) {
    return tablesById.get(tableId);
  }

  /** Returns the tables after a write to a catalog key, which are these if none has changed. */
  public LoggedTables applyWrite(byte[] key, byte @Nullable [] value) {
    if (Arrays.mismatch(key, TABLE_PREFIX) != TABLE_PREFIX.length) {
      return this;
    }
    long tableId = new ByteReader(key, TABLE_PREFIX.length, Long.BYTES).readLong();
    TableDefinition table =
        value == null ? null : CatalogTable.readFrom(CatalogKeys.openValue(value)).definition();
    boolean isLogged = table != null && !Catalog.isPrivateDatabase(table.database());
    if (!isLogged && !tablesById.containsKey(tableId)) {
      return this;
    }
    Map<Long, TableDefinition> changed = new HashMap<>(tablesById);
    changed.compute(tableId, (_, _) -> table);
    return new LoggedTables(changed.values());
  }

  /** Returns the statements that a write to a catalog key stores, or null. */
  public static @Nullable LoggedDdl findDdl(byte[] key, byte @Nullable [] value) {
    return value != null && Arrays.equals(key, CatalogKeys.LOGGED_DDL_KEY)
        ? LoggedDdl.readFrom(CatalogKeys.openValue(value))
        : null;
  }

  /** Returns why a write to a catalog key ends the binlog of {@code epoch}, or null. */
  public static @Nullable String findEndReason(byte[] key, byte @Nullable [] value, long epoch) {
    if (value != null && Arrays.equals(key, CatalogKeys.RESTORE_KEY)) {
      return "'cellgate restore' has loaded the cluster";
    }
    if (!Arrays.equals(key, CatalogKeys.BINLOG_KEY)) {
      return null;
    }
    if (value == null) {
      return "it was disabled";
    }
    return BinlogSetting.readFrom(CatalogKeys.openValue(value)).epoch() == epoch
        ? null
        : "an import has added rows that it lacks";
  }

  public void writeTo(ByteWriter writer) {
    List<TableDefinition> tables =
        tablesById.values().stream().sorted(Comparator.comparingLong(TableDefinition::id)).toList();
    writer.writeList(tables, TableDefinition::writeTo);
  }

  public static LoggedTables readFrom(ByteReader reader) {
    return new LoggedTables(reader.readList(TableDefinition::readFrom));
  }
}
