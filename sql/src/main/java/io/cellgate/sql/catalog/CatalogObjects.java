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

/** The databases, tables and accounts of a catalog, and their form as shard entries. Mutable. */
final class CatalogObjects {
  final NavigableMap<String, Database> databases = new TreeMap<>();
  final NavigableMap<Long, CatalogTable> tables = new TreeMap<>();
  final NavigableMap<String, Account> accounts = new TreeMap<>();
  long nextTableId = 1;

  CatalogObjects copy() {
    CatalogObjects copy = new CatalogObjects();
    copy.databases.putAll(databases);
    copy.tables.putAll(tables);
    copy.accounts.putAll(accounts);
    copy.nextTableId = nextTableId;
    return copy;
  }

  /** Adds the object stored in one entry of {@link CatalogKeys#OBJECT_RANGE}. */
  void addEntry(byte[] key, byte[] value, Catalog known) {
    ByteReader reader = CatalogKeys.openValue(value);
    switch (CatalogKeys.getObjectType(key)) {
      case CatalogKeys.NEXT_TABLE_ID -> nextTableId = reader.readVarLong();
      case CatalogKeys.DATABASE -> putDatabase(Database.readFrom(reader));
      case CatalogKeys.TABLE -> putTable(shareTable(CatalogTable.readFrom(reader), value, known));
      case CatalogKeys.ACCOUNT -> putAccount(Account.readFrom(reader));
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

  void putAccount(Account account) {
    accounts.put(account.user(), account);
  }

  /** Returns the entries that every shard holds for these objects. */
  NavigableMap<byte[], byte[]> toEntries() {
    NavigableMap<byte[], byte[]> entries = new TreeMap<>(KeyRange.KEY_ORDER);
    entries.put(
        CatalogKeys.startObjectKey(CatalogKeys.NEXT_TABLE_ID).toByteArray(),
        CatalogKeys.encodeNumber(nextTableId));
    databases.forEach((name, database) ->
        entries.put(
            CatalogKeys.startObjectKey(CatalogKeys.DATABASE).writeString(name).toByteArray(),
            encodeValue(database::writeTo)));
    accounts.forEach((user, account) ->
        entries.put(CatalogKeys.getAccountKey(user), encodeValue(account::writeTo)));
    tables.forEach((id, table) -> {
      entries.put(CatalogKeys.getTableKey(id), encodeValue(table::writeTo));
      entries.put(CatalogKeys.getVersionKey(id), CatalogKeys.encodeNumber(table.version()));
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

  private static byte[] encodeValue(Consumer<ByteWriter> writeValue) {
    ByteWriter value = CatalogKeys.startValue();
    writeValue.accept(value);
    return value.toByteArray();
  }
}
