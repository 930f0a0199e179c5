package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.ValueBudget;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A reusable view of one {@link RowFormat} row that decodes only the columns that are read. */
public final class StoredRow implements Row {
  private static final byte[] NO_ROW = {};

  private final List<ColumnDefinition> columns;

  /** Storage index i occupies offsets[i] to offsets[i + 1], for i < locatedCount. */
  private final int[] offsets;

  private int locatedCount;
  private byte[] bytes = NO_ROW;
  private int rowLength;
  private @Nullable ComputedValues computedValues;

  public StoredRow(TableDefinition table) {
    columns = table.columns();
    offsets = new int[table.storageIndexCount() + 1];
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
    computedValues = null;
    return this;
  }

  @Override
  public @Nullable Object getValue(int column) {
    ColumnDefinition definition = columns.get(column);
    return locateValue(definition.storageIndex())
        ? readValue(definition.storageIndex(), definition.type())
        : computeMissingValue(definition);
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
    ColumnDefinition definition = columns.get(column);
    int storageIndex = definition.storageIndex();
    if (locateValue(storageIndex)) {
      copyStoredValues(storageIndex, storageIndex, writer);
    } else {
      TextRows.writeValue(writer, definition.type(), computeMissingValue(definition));
    }
  }

  /**
   * Appends the columns from {@code first} to {@code last}, whose storage indexes are consecutive.
   */
  public void copyValues(int first, int last, ByteWriter writer) {
    int lastIndex = columns.get(last).storageIndex();
    if (locateValue(lastIndex)) {
      copyStoredValues(lastIndex - (last - first), lastIndex, writer);
      return;
    }
    for (int column = first; column <= last; column++) {
      copyValue(column, writer);
    }
  }

  private void copyStoredValues(int firstIndex, int lastIndex, ByteWriter writer) {
    int length = offsets[lastIndex + 1] - offsets[firstIndex];
    ValueBudget.chargeBytes(length);
    writer.writeRaw(bytes, offsets[firstIndex], length);
  }

  /** Returns the cache of this row's generated values, which {@link #reset} discards. */
  ComputedValues getComputedValues() {
    computedValues = computedValues == null ? new ComputedValues() : computedValues;
    return computedValues;
  }

  /** Returns the value of a column that was added or converted after the row was written. */
  private @Nullable Object computeMissingValue(ColumnDefinition column) {
    if (column.isGenerated()) {
      return getComputedValues()
          .getValue(column, () -> GeneratedColumns.computeMissingValue(columns, column, this));
    }
    List<ColumnConversion> conversions = column.conversions();
    int first = conversions.size() - 1;
    while (first >= 0 && !locateValue(conversions.get(first).sourceIndex())) {
      first--;
    }
    Object value =
        first < 0
            ? column.absentValue()
            : readValue(conversions.get(first).sourceIndex(), conversions.get(first).sourceType());
    // The schema job has checked each row, but a forced recovery can restore an older version.
    return column.applyConversions(value, Math.max(first, 0));
  }

  /** Returns false if the row ends before {@code storageIndex}. */
  private boolean locateValue(int storageIndex) {
    int count = locatedCount;
    for (int offset = offsets[count]; count <= storageIndex && offset < rowLength; ) {
      offset = TextRows.findValueEnd(bytes, offset);
      offsets[++count] = offset;
    }
    locatedCount = count;
    return storageIndex < count;
  }

  private @Nullable Object readValue(int storageIndex, SqlType type) {
    int offset = offsets[storageIndex];
    return TextRows.readValue(new ByteReader(bytes, offset, rowLength - offset), type);
  }
}
