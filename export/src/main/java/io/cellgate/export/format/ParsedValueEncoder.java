package io.cellgate.export.format;

import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.TypeKind;
import java.math.BigDecimal;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.plain.BooleanPlainValuesWriter;
import org.apache.parquet.column.values.plain.PlainValuesWriter;
import org.apache.parquet.io.api.Binary;

/** Bits, floating-point numbers and decimals of 19 to 38 digits, which are parsed to objects. */
final class ParsedValueEncoder extends LibraryEncoder {
  ParsedValueEncoder(SqlType type) {
    super(
        type,
        type.kind() == TypeKind.BIT
            ? new BooleanPlainValuesWriter()
            : new PlainValuesWriter(
                INITIAL_BUFFER_BYTES, EXPECTED_PAGE_BYTES, HeapByteBufferAllocator.getInstance()));
  }

  @Override
  public void encodeValues(byte[] rows, ValueBatch values, Statistics<?> statistics) {
    for (int index = 0; index < values.valueCount; index++) {
      switch (TextFormat.parse(type, rows, values.offsets[index], values.lengths[index])) {
        case Long bit -> {
          writer.writeBoolean(bit != 0);
          statistics.updateStats(bit != 0);
        }
        case Float number -> {
          writer.writeFloat(number);
          statistics.updateStats(number.floatValue());
        }
        case Double number -> {
          writer.writeDouble(number);
          statistics.updateStats(number.doubleValue());
        }
        case Object decimal -> {
          Binary unscaled =
              Binary.fromConstantByteArray(((BigDecimal) decimal).unscaledValue().toByteArray());
          writer.writeBytes(unscaled);
          statistics.updateStats(unscaled);
        }
      }
    }
  }
}
