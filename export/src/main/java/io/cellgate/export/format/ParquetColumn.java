package io.cellgate.export.format;

import io.cellgate.export.ExportException;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.io.IOException;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridValuesWriter;
import org.apache.parquet.schema.PrimitiveType;
import org.jspecify.annotations.Nullable;

/** Builds the data pages of one column. */
final class ParquetColumn {
  private final PrimitiveType type;
  private final ValueEncoder encoder;

  /** Null for a NOT NULL column, whose pages have no levels. */
  private final @Nullable ValuesWriter definitionLevels;

  private Statistics<?> statistics;

  ParquetColumn(ColumnDefinition column) {
    type = ParquetTypes.createType(column);
    encoder = createEncoder(column.type(), type);
    definitionLevels =
        column.nullable()
            ? new RunLengthBitPackingHybridValuesWriter(
                1,
                LibraryEncoder.INITIAL_BUFFER_BYTES,
                LibraryEncoder.EXPECTED_PAGE_BYTES,
                HeapByteBufferAllocator.getInstance())
            : null;
    statistics = Statistics.createStats(type);
  }

  PrimitiveType getType() {
    return type;
  }

  /** Moves the {@code rowCount} values of {@code batch} to the current page. */
  void addBatch(byte[] rows, ValueBatch batch, int rowCount) {
    if (definitionLevels != null) {
      for (int row = 0; row < rowCount; row++) {
        definitionLevels.writeInteger(batch.nulls[row] ? 0 : 1);
      }
      statistics.incrementNumNulls(rowCount - batch.valueCount);
    } else if (batch.valueCount != rowCount) {
      throw new ExportException("column '" + type.getName() + "' is NOT NULL, but a row has NULL");
    }
    if (batch.valueCount > 0) {
      encoder.encodeValues(rows, batch, statistics);
    }
    batch.valueCount = 0;
  }

  /** Ends the current page, which has {@code rowCount} rows. */
  void writePage(PageWriter output, int rowCount) throws IOException {
    BytesInput levels = definitionLevels == null ? BytesInput.empty() : definitionLevels.getBytes();
    output.writePage(
        BytesInput.concat(levels, encoder.finishPage()),
        rowCount,
        rowCount,
        statistics,
        Encoding.RLE,
        Encoding.RLE,
        encoder.getEncoding());
    if (definitionLevels != null) {
      definitionLevels.reset();
    }
    encoder.startPage();
    statistics = Statistics.createStats(type);
  }

  private static ValueEncoder createEncoder(SqlType sqlType, PrimitiveType parquetType) {
    return switch (parquetType.getPrimitiveTypeName()) {
      case INT32 -> new IntegerEncoder(sqlType, false);
      case INT64 -> new IntegerEncoder(sqlType, true);
      case BINARY ->
          sqlType.kind() == TypeKind.DECIMAL && !ParquetTypes.isWideDecimal(sqlType)
              ? new ParsedValueEncoder(sqlType)
              : new StringEncoder();
      default -> new ParsedValueEncoder(sqlType);
    };
  }
}
