package io.cellgate.sql.program;

import java.util.Arrays;

/**
 * A row that compares by its sort key, and then by {@code sequence}.
 *
 * @param keyPrefix the first eight bytes of the key, which decide most comparisons without a cache
 *     miss on the key
 */
public record RankedRow(long keyPrefix, EncodedRow row, long sequence)
    implements Comparable<RankedRow> {
  public static RankedRow of(EncodedRow row, long sequence) {
    byte[] key = row.sortKey();
    long prefix = 0;
    for (int index = 0; index < Long.BYTES; index++) {
      prefix = prefix << Byte.SIZE | (index < key.length ? key[index] & 0xFF : 0);
    }
    return new RankedRow(prefix, row, sequence);
  }

  @Override
  public int compareTo(RankedRow other) {
    if (keyPrefix != other.keyPrefix) {
      return Long.compareUnsigned(keyPrefix, other.keyPrefix);
    }
    int order = Arrays.compareUnsigned(row.sortKey(), other.row.sortKey());
    return order != 0 ? order : Long.compare(sequence, other.sequence);
  }
}
