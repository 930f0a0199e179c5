package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Maps a shard key to its shard. This is a stored format: changing it makes existing rows
 * unreachable. Values that compare equal hash equally, whatever their column types.
 */
public final class ShardHash {
  /** Each table definition stores the version of the function that placed its rows. */
  static final int VERSION = 1;

  private static final long FNV_OFFSET_BASIS = 0xCBF29CE484222325L;
  private static final long FNV_PRIME = 0x100000001B3L;

  private ShardHash() {}

  /** Each shard owns one contiguous range of hash values, so that it can later be split. */
  public static int getShard(SqlType columnType, @Nullable Object value, int shardCount) {
    return getShard(computeHash(columnType, value), shardCount);
  }

  public static int getShard(long hash, int shardCount) {
    return (int) Math.unsignedMultiplyHigh(hash, shardCount);
  }

  public static long computeHash(SqlType columnType, @Nullable Object value) {
    return mixBits(reduceToLong(columnType, value));
  }

  public static long computeHash(ByteWriter bytes) {
    return mixBits(hashBytes(bytes));
  }

  /** Returns the hash that decides the shard of {@code row}. */
  public static long computeHash(TableDefinition table, Row row) {
    return computeHash(
        table.getColumnType(table.shardKeyColumn()), row.getValue(table.shardKeyColumn()));
  }

  private static long reduceToLong(SqlType type, @Nullable Object value) {
    if (value instanceof Long integer) {
      return integer;
    }
    ByteWriter writer = new ByteWriter();
    if (value instanceof BigDecimal decimal) {
      BigDecimal canonical = decimal.stripTrailingZeros();
      if (canonical.scale() <= 0) {
        return canonical.longValue();
      }
      writer.writeString(canonical.toPlainString());
    } else if (value instanceof String text) {
      type.collation().appendKey(writer, text);
    } else {
      Keys.appendValue(writer, type, value);
    }
    return hashBytes(writer);
  }

  private static long hashBytes(ByteWriter writer) {
    long hash = FNV_OFFSET_BASIS;
    for (int index = 0; index < writer.getSize(); index++) {
      hash = (hash ^ (writer.getBuffer()[index] & 0xFF)) * FNV_PRIME;
    }
    return hash;
  }

  /** The SplitMix64 finalizer. */
  private static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }
}
