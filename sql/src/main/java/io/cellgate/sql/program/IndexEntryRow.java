package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A reusable view of the columns that an entry of a secondary index holds. */
public final class IndexEntryRow implements Row {
  private final TableDefinition table;
  private final KeyPart indexKey;
  private final KeyPart primaryKey;

  /** The entry's key, or its value, which is the primary key. */
  private final class KeyPart {
    private final List<Integer> columns;
    private final int prefixLength;
    private byte[] bytes = EncodedRow.NO_KEY;

    KeyPart(IndexDefinition index) {
      columns = getDecodableColumns(table, index);
      prefixLength = Keys.getIndexPrefix(table.id(), index.id()).length;
    }

    @Nullable Object readValue(int column) {
      ByteReader reader = new ByteReader(bytes, prefixLength, bytes.length - prefixLength);
      for (int position = 0; ; position++) {
        Object value = Keys.readValue(reader, table.getColumnType(columns.get(position)));
        if (columns.get(position) == column) {
          return value;
        }
      }
    }
  }

  IndexEntryRow(TableDefinition table, IndexDefinition index) {
    this.table = table;
    indexKey = new KeyPart(index);
    primaryKey = new KeyPart(table.getPrimaryKey());
  }

  /** Returns the columns that can be read from an entry of {@code index}. */
  public static Set<Integer> getCoveredColumns(TableDefinition table, IndexDefinition index) {
    Set<Integer> columns = new HashSet<>(getDecodableColumns(table, index));
    columns.addAll(getDecodableColumns(table, table.getPrimaryKey()));
    return columns;
  }

  void reset(byte[] key, byte[] value) {
    indexKey.bytes = key;
    primaryKey.bytes = value;
  }

  @Override
  public @Nullable Object getValue(int column) {
    return (indexKey.columns.contains(column) ? indexKey : primaryKey).readValue(column);
  }

  /** A string's key has only its collation weights, and hides where the next column starts. */
  private static List<Integer> getDecodableColumns(TableDefinition table, IndexDefinition index) {
    return index.columns().stream()
        .takeWhile(column -> Keys.isDecodable(table.getColumnType(column)))
        .toList();
  }
}
