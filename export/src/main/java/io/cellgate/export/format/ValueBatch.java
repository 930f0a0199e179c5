package io.cellgate.export.format;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.sql.schema.TextRows;

/** Where one column's values are in a batch of {@link TextRows} rows. */
final class ValueBatch {
  /** The start of each value that is not NULL, for indexes below {@link #valueCount}. */
  final int[] offsets;

  final int[] lengths;
  int valueCount;

  /** By row index. */
  final boolean[] nulls;

  ValueBatch(int maxRowCount) {
    offsets = new int[maxRowCount];
    lengths = new int[maxRowCount];
    nulls = new boolean[maxRowCount];
  }

  void addValue(ByteReader rows, int rowIndex) {
    int length = TextRows.readLength(rows);
    nulls[rowIndex] = length == TextRows.NULL_LENGTH;
    if (length != TextRows.NULL_LENGTH) {
      offsets[valueCount] = rows.skip(length);
      lengths[valueCount++] = length;
    }
  }
}
