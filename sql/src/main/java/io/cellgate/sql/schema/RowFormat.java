package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.type.SqlType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A stored row is a version byte and then a {@link TextRows} value for each storage index, key
 * columns included. An index that no column has any more holds NULL. A row ends early if indexes
 * were assigned after it was written. {@link StoredRow} reads it.
 */
public final class RowFormat {
  static final int VERSION = 1;

  /** Room for the largest MEDIUMBLOB. A node holds several copies of a row while it writes it. */
  private static final int MAX_ROW_BYTES = 20 << 20;

  private RowFormat() {}

  /** Encodes {@code values}, which already have the types of their columns. */
  public static byte[] encode(TableDefinition table, @Nullable Object[] values) {
    ByteWriter writer = new ByteWriter().writeByte(VERSION);
    int[] columnsByStorageIndex = new int[table.storageIndexCount()];
    Arrays.fill(columnsByStorageIndex, -1);
    for (int column = 0; column < table.columns().size(); column++) {
      columnsByStorageIndex[table.columns().get(column).storageIndex()] = column;
    }
    for (int column : columnsByStorageIndex) {
      if (column < 0) {
        TextRows.writeValue(writer, SqlType.NULL, null);
      } else {
        TextRows.writeValue(writer, table.getColumnType(column), values[column]);
      }
    }
    if (writer.getSize() > MAX_ROW_BYTES) {
      throw SqlError.ROW_TOO_LARGE.toException(
          "Row size too large: %d bytes; the maximum is %d"
              .formatted(writer.getSize(), MAX_ROW_BYTES));
    }
    return writer.toByteArray();
  }
}
