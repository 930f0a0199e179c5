package io.cellgate.export.format;

import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Temporals;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.TypeKind;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForInteger;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForLong;

/**
 * Integers, dates, times and decimals that fit 64 bits, as bit-packed deltas. Those are smaller
 * than compressed plain values, and leave zstd nothing to spend time on.
 */
final class IntegerEncoder extends LibraryEncoder {
  private static final long MICROS_PER_DAY = 86_400 * Temporals.MICROS_PER_SECOND;

  private final boolean is64Bit;

  /** XOR with this makes signed comparison order the column's values. */
  private final long orderMask;

  IntegerEncoder(SqlType type, boolean is64Bit) {
    super(
        type,
        is64Bit
            ? new DeltaBinaryPackingValuesWriterForLong(
                INITIAL_BUFFER_BYTES, EXPECTED_PAGE_BYTES, HeapByteBufferAllocator.getInstance())
            : new DeltaBinaryPackingValuesWriterForInteger(
                INITIAL_BUFFER_BYTES, EXPECTED_PAGE_BYTES, HeapByteBufferAllocator.getInstance()));
    this.is64Bit = is64Bit;
    this.orderMask = type.kind() == TypeKind.BIGINT && type.unsigned() ? Long.MIN_VALUE : 0;
  }

  @Override
  public void encodeValues(byte[] rows, ValueBatch values, Statistics<?> statistics) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int index = 0; index < values.valueCount; index++) {
      long value = parseValue(rows, values.offsets[index], values.lengths[index]);
      min = Math.min(min, value ^ orderMask);
      max = Math.max(max, value ^ orderMask);
      if (is64Bit) {
        writer.writeLong(value);
      } else {
        writer.writeInteger((int) value);
      }
    }
    if (is64Bit) {
      statistics.updateStats(min ^ orderMask);
      statistics.updateStats(max ^ orderMask);
    } else {
      statistics.updateStats((int) min);
      statistics.updateStats((int) max);
    }
  }

  private long parseValue(byte[] bytes, int offset, int length) {
    return switch (type.kind()) {
      case DATE -> TextFormat.parseDate(bytes, offset).toEpochDay();
      case DATETIME, TIMESTAMP ->
          TextFormat.parseDate(bytes, offset).toEpochDay() * MICROS_PER_DAY
              + TextFormat.parseMicroOfDay(bytes, offset, length);
      case TIME -> Temporals.toMicros(TextFormat.parse(type, bytes, offset, length));
      default -> parseUnscaled(bytes, offset, length);
    };
  }

  /**
   * A stored decimal has exactly its column's scale. Overflow gives an unsigned BIGINT the bits
   * that Parquet expects.
   */
  private static long parseUnscaled(byte[] bytes, int offset, int length) {
    long value = 0;
    for (int index = offset; index < offset + length; index++) {
      if (bytes[index] >= '0') {
        value = value * 10 + (bytes[index] - '0');
      }
    }
    return bytes[offset] == '-' ? -value : value;
  }
}
