package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.ValueBudget;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A reusable view of one {@link RowFormat} row that decodes only the columns that are read. */
public final class StoredRow implements Row {
  private static final byte[] NO_ROW = {};

  private final List<ColumnDefinition> columns;

  /** Column i occupies offsets[i] to offsets[i + 1], for i < locatedCount. */
  private final int[] offsets;

  private int locatedCount;
  private byte[] bytes = NO_ROW;
  private int rowLength;

  public StoredRow(TableDefinition table) {
    columns = table.columns();
    offsets = new int[columns.size() + 1];
    offsets[0] = 1;
  }

  /** Makes this a view of {@code rowBytes}, and returns it. */
  public StoredRow reset(byte[] rowBytes) {
    return reset(rowBytes, rowBytes.length);
  }

  /** Makes this a view of the first {@code length} bytes of {@code rowBytes}, and returns it. */
  public StoredRow reset(byte[] rowBytes, int length) {
    if (rowBytes[0] != RowFormat.VERSION) {
      throw ClusterError.INTERNAL.toException("Unknown row format " + rowBytes[0]);
    }
    bytes = rowBytes;
    rowLength = length;
    locatedCount = 0;
    return this;
  }

  @Override
  public @Nullable Object getValue(int column) {
    ColumnDefinition definition = columns.get(column);
    return locateColumn(column)
        ? TextRows.readValue(createReader(column), definition.type())
        : definition.absentValue();
  }

  public @Nullable Object[] getValues() {
    @Nullable Object[] values = new Object[columns.size()];
    for (int column = 0; column < values.length; column++) {
      values[column] = getValue(column);
    }
    return values;
  }

  /** Appends a column to a {@link TextRows} row without decoding it. */
  public void copyValue(int column, ByteWriter writer) {
    copyValues(column, column, writer);
  }

  /** Appends the columns from {@code first} to {@code last}, inclusive, in one copy. */
  public void copyValues(int first, int last, ByteWriter writer) {
    int absentColumn = locateColumn(last) ? last + 1 : Math.max(first, locatedCount);
    if (first < absentColumn) {
      int length = offsets[absentColumn] - offsets[first];
      ValueBudget.chargeBytes(length);
      writer.writeRaw(bytes, offsets[first], length);
    }
    for (int column = absentColumn; column <= last; column++) {
      TextRows.writeValue(writer, columns.get(column).type(), columns.get(column).absentValue());
    }
  }

  /** Returns false if the row ends before {@code column}. */
  private boolean locateColumn(int column) {
    int count = locatedCount;
    for (int offset = offsets[count]; count <= column && offset < rowLength; ) {
      offset = TextRows.findValueEnd(bytes, offset);
      offsets[++count] = offset;
    }
    locatedCount = count;
    return column < count;
  }

  private ByteReader createReader(int column) {
    return new ByteReader(bytes, offsets[column], rowLength - offsets[column]);
  }
}
