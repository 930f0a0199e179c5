package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.KeyRange;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The databases, tables and accounts of a catalog, and their form as shard entries. Mutable. */
final class CatalogObjects {
  final NavigableMap<String, Database> databases = new TreeMap<>();
  final NavigableMap<Long, CatalogTable> tables = new TreeMap<>();
  final NavigableMap<Long, View> views = new TreeMap<>();
  final NavigableMap<String, Account> accounts = new TreeMap<>();
  final NavigableMap<Long, TableLock> locks = new TreeMap<>();
  final NavigableMap<Long, TableStatistics> statistics = new TreeMap<>();
  long nextTableId = 1;

  /**
   * The generation that allocated the first table id, or 0 if version 8 was not active then. It
   * tells a cluster from one that was created again with the same topology. A restore keeps it.
   */
  long originId;

  /** Only {@link RestorePrograms} write this, and no DDL commits while it is set. */
  boolean isReadOnly;

  @Nullable BinlogSetting binlog;
  boolean areWritesStopped;

  CatalogObjects copy() {
    CatalogObjects copy = new CatalogObjects();
    copy.databases.putAll(databases);
    copy.tables.putAll(tables);
    copy.views.putAll(views);
    copy.accounts.putAll(accounts);
    copy.locks.putAll(locks);
    copy.statistics.putAll(statistics);
    copy.nextTableId = nextTableId;
    copy.originId = originId;
    copy.isReadOnly = isReadOnly;
    copy.binlog = binlog;
    copy.areWritesStopped = areWritesStopped;
    return copy;
  }

  /** Adds the object of each remaining key and value of {@code reader}. */
  void addEntries(ByteReader reader, Catalog known) {
    while (reader.getRemaining() > 0) {
      addEntry(reader.readBytes(), reader.readBytes(), known);
    }
  }

  /** Adds the object stored in one entry of {@link CatalogKeys#OBJECT_RANGE}. */
  void addEntry(byte[] key, byte[] value, Catalog known) {
    ByteReader reader = CatalogKeys.openValue(value);
    switch (CatalogKeys.getObjectType(key)) {
      case CatalogKeys.NEXT_TABLE_ID -> {
        nextTableId = reader.readVarLong();
        originId = reader.getRemaining() == 0 ? 0 : reader.readVarLong();
      }
      case CatalogKeys.DATABASE -> putDatabase(Database.readFrom(reader));
      case CatalogKeys.TABLE -> putTable(shareTable(CatalogTable.readFrom(reader), value, known));
      case CatalogKeys.VIEW -> putView(shareView(View.readFrom(reader), value, known));
      case CatalogKeys.ACCOUNT -> putAccount(Account.readFrom(reader));
      case CatalogKeys.TABLE_LOCK -> putLock(TableLock.readFrom(reader));
      case CatalogKeys.STATISTICS -> putStatistics(TableStatistics.readFrom(reader));
      case CatalogKeys.READ_ONLY -> isReadOnly = true;
      case CatalogKeys.BINLOG -> binlog = BinlogSetting.readFrom(reader);
      case CatalogKeys.STOPPED_WRITES -> areWritesStopped = true;
      default ->
          throw ClusterError.INTERNAL.toException(
              "Unknown catalog key " + HexFormat.of().formatHex(key));
    }
  }

  void putDatabase(Database database) {
    databases.put(database.name(), database);
  }

  void putTable(CatalogTable table) {
    tables.put(table.definition().id(), table);
  }

  void putView(View view) {
    views.put(view.shape().id(), view);
  }

  @Nullable View findView(String database, String name) {
    return views.values().stream()
        .filter(
            view -> view.shape().name().equals(name) && view.shape().database().equals(database))
        .findFirst()
        .orElse(null);
  }

  boolean isImporting(long tableId) {
    TableLock lock = locks.get(tableId);
    return lock != null && lock.isImport();
  }

  void putLock(TableLock lock) {
    locks.put(lock.tableId(), lock);
  }

  void putStatistics(TableStatistics table) {
    statistics.put(table.tableId(), table);
  }

  void putAccount(Account account) {
    accounts.put(account.user(), account);
  }

  /** Returns the entries that every shard holds for these objects. */
  NavigableMap<byte[], byte[]> toEntries() {
    NavigableMap<byte[], byte[]> entries = new TreeMap<>(KeyRange.KEY_ORDER);
    entries.put(
        CatalogKeys.startObjectKey(CatalogKeys.NEXT_TABLE_ID).toByteArray(),
        originId == 0
            ? CatalogKeys.encodeNumber(nextTableId)
            : encodeValue(writer -> writer.writeVarLong(nextTableId).writeVarLong(originId)));
    if (binlog != null) {
      entries.put(CatalogKeys.BINLOG_KEY, encodeValue(binlog::writeTo));
    }
    if (areWritesStopped) {
      entries.put(CatalogKeys.STOPPED_WRITES_KEY, encodeValue(_ -> {}));
    }
    databases.forEach((name, database) ->
        entries.put(CatalogKeys.getDatabaseKey(name), encodeValue(database::writeTo)));
    accounts.forEach((user, account) ->
        entries.put(CatalogKeys.getAccountKey(user), encodeValue(account::writeTo)));
    tables.forEach((id, table) -> {
      entries.put(CatalogKeys.getTableKey(id), encodeValue(table::writeTo));
      entries.put(CatalogKeys.getVersionKey(id), CatalogKeys.encodeNumber(table.version()));
      TableStatistics measured = statistics.get(id);
      if (measured != null) {
        entries.put(
            CatalogKeys.startObjectKey(CatalogKeys.STATISTICS).writeLong(id).toByteArray(),
            encodeValue(measured::writeTo));
      }
      TableLock lock = locks.get(id);
      if (lock != null) {
        entries.put(
            CatalogKeys.startObjectKey(CatalogKeys.TABLE_LOCK).writeLong(id).toByteArray(),
            encodeValue(lock::writeTo));
      }
    });
    views.forEach((id, view) -> {
      entries.put(
          CatalogKeys.startObjectKey(CatalogKeys.VIEW).writeLong(id).toByteArray(),
          encodeValue(view::writeTo));
      entries.put(CatalogKeys.getVersionKey(id), CatalogKeys.encodeNumber(view.version()));
    });
    return entries;
  }

  /** Long snapshots and running statements keep old catalogs, which must not each be a copy. */
  private static CatalogTable shareTable(CatalogTable table, byte[] value, Catalog known) {
    CatalogTable existing = known.findTableById(table.definition().id());
    return existing != null && Arrays.equals(encodeValue(existing::writeTo), value)
        ? existing
        : table;
  }

  private static View shareView(View view, byte[] value, Catalog known) {
    View existing = known.findViewById(view.shape().id());
    return existing != null && Arrays.equals(encodeValue(existing::writeTo), value)
        ? existing
        : view;
  }

  private static byte[] encodeValue(Consumer<ByteWriter> writeValue) {
    ByteWriter value = CatalogKeys.startValue();
    writeValue.accept(value);
    return value.toByteArray();
  }
}
