package io.cellgate.export.format;

import io.cellgate.core.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForInteger;
import org.apache.parquet.io.api.Binary;

/**
 * Text and binary values as all their lengths and then all their bytes. Lengths between the values
 * would be short matches for zstd, which cost more time than they save space.
 */
final class StringEncoder implements ValueEncoder {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int PREFIX_BYTES = 7;

  private final ValuesWriter lengths =
      new DeltaBinaryPackingValuesWriterForInteger(
          LibraryEncoder.INITIAL_BUFFER_BYTES,
          LibraryEncoder.EXPECTED_PAGE_BYTES,
          HeapByteBufferAllocator.getInstance());
  private final ByteWriter contents = new ByteWriter();

  @Override
  public void encodeValues(byte[] rows, ValueBatch values, Statistics<?> statistics) {
    for (int index = 0; index < values.valueCount; index++) {
      lengths.writeInteger(values.lengths[index]);
      contents.writeRaw(rows, values.offsets[index], values.lengths[index]);
    }
    updateBounds(rows, values, statistics);
  }

  @Override
  public Encoding getEncoding() {
    return Encoding.DELTA_LENGTH_BYTE_ARRAY;
  }

  @Override
  public BytesInput finishPage() {
    return BytesInput.concat(
        lengths.getBytes(), BytesInput.from(contents.getBuffer(), 0, contents.getSize()));
  }

  @Override
  public void startPage() {
    lengths.reset();
    contents.truncate(0);
  }

  private static void updateBounds(byte[] rows, ValueBatch values, Statistics<?> statistics) {
    int minIndex = 0;
    int maxIndex = 0;
    long minKey = getSortKey(rows, values, 0);
    long maxKey = minKey;
    for (int index = 1; index < values.valueCount; index++) {
      long key = getSortKey(rows, values, index);
      boolean isTruncated = values.lengths[index] > PREFIX_BYTES;
      if (key < minKey
          || (isTruncated && key == minKey && compareValues(rows, values, index, minIndex) < 0)) {
        minKey = key;
        minIndex = index;
      } else if (key > maxKey
          || (isTruncated && key == maxKey && compareValues(rows, values, index, maxIndex) > 0)) {
        maxKey = key;
        maxIndex = index;
      }
    }
    // "Reused" makes statistics copy the value instead of retaining the rows.
    for (int index : new int[] {minIndex, maxIndex}) {
      statistics.updateStats(
          Binary.fromReusedByteArray(rows, values.offsets[index], values.lengths[index]));
    }
  }

  /** Returns the zero-padded prefix and then the length, at most 8, in the order of the values. */
  private static long getSortKey(byte[] rows, ValueBatch values, int index) {
    int offset = values.offsets[index];
    int length = Math.min(values.lengths[index], Long.BYTES);
    long bytes =
        offset + Long.BYTES <= rows.length
            ? (long) LONG.get(rows, offset)
            : (long) LONG.get(Arrays.copyOfRange(rows, offset, offset + Long.BYTES), 0);
    long prefixMask = ~(-1L >>> (Byte.SIZE * Math.min(length, PREFIX_BYTES)));
    return ((bytes & prefixMask) | length) ^ Long.MIN_VALUE;
  }

  private static int compareValues(byte[] rows, ValueBatch values, int left, int right) {
    int leftOffset = values.offsets[left];
    int rightOffset = values.offsets[right];
    return Arrays.compareUnsigned(
        rows,
        leftOffset,
        leftOffset + values.lengths[left],
        rows,
        rightOffset,
        rightOffset + values.lengths[right]);
  }
}
