package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A stored row is a version byte and then every column, key columns included, in {@link TextRows}
 * form. It ends early if columns were added after it was written. {@link StoredRow} reads it.
 */
public final class RowFormat {
  static final int VERSION = 1;

  private RowFormat() {}

  /** Encodes {@code values}, which already have the types of their columns. */
  public static byte[] encode(TableDefinition table, @Nullable Object[] values) {
    ByteWriter writer = new ByteWriter().writeByte(VERSION);
    for (int column = 0; column < table.columns().size(); column++) {
      TextRows.writeValue(writer, table.getColumnType(column), values[column]);
    }
    return writer.toByteArray();
  }
}
