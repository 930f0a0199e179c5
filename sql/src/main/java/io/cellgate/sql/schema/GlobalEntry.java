package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.sql.type.Row;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a global index's hidden table, which is sharded by the index's first column. It says
 * which shard has the row. That shard has an ordinary entry too, which serves scans.
 *
 * <pre>
 * key    the ordinary entry's, with the negated index id
 * value  a version byte, the hash of the row's shard key in 8 bytes, the primary key
 * </pre>
 *
 * @param shardHash decides the entry's own shard
 */
public record GlobalEntry(long shardHash, byte[] key, byte[] value) {
  private static final int VERSION = 1;

  /** Where the row of an entry is. */
  public record RowLocation(long shardHash, byte[] primaryKey) {
    public static RowLocation decode(byte[] entryValue) {
      ByteReader reader = new ByteReader(entryValue);
      int version = reader.readByte();
      if (version != VERSION) {
        throw ClusterError.INTERNAL.toException("Unknown global index entry format " + version);
      }
      return new RowLocation(reader.readLong(), reader.readRaw(reader.getRemaining()));
    }
  }

  /** Returns null if the first value is NULL: all such rows would meet on one shard. */
  public static @Nullable GlobalEntry create(
      TableDefinition table, IndexDefinition index, Row row) {
    int column = index.columns().getFirst();
    Object firstValue = index.readValue(table, row, column);
    if (firstValue == null) {
      return null;
    }
    return new GlobalEntry(
        ShardHash.computeHash(index.getColumn(table, column).type(), firstValue),
        convertKey(table, index, Keys.encodeKey(table, index, row)),
        new ByteWriter()
            .writeByte(VERSION)
            .writeLong(ShardHash.computeHash(table, row))
            .writeRaw(Keys.encodeKey(table, table.getPrimaryKey(), row))
            .toByteArray());
  }

  public static byte[] getPrefix(TableDefinition table, IndexDefinition index) {
    return Keys.getIndexPrefix(table.id(), -index.id());
  }

  /** Converts the key of an ordinary entry, or a bound between such keys. */
  public static byte[] convertKey(TableDefinition table, IndexDefinition index, byte[] localKey) {
    int prefixLength = Keys.getIndexPrefix(table.id(), index.id()).length;
    return new ByteWriter()
        .writeRaw(getPrefix(table, index))
        .writeRaw(localKey, prefixLength, localKey.length - prefixLength)
        .toByteArray();
  }
}
