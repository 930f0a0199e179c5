package io.cellgate.export.format;

import io.cellgate.core.codec.ByteWriter;
import java.util.Arrays;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.io.api.Binary;

/** Text and binary values in the plain encoding: a little-endian length, then the stored bytes. */
final class StringEncoder implements ValueEncoder {
  private final ByteWriter page = new ByteWriter();

  @Override
  public void encodeValues(byte[] rows, ValueBatch values, Statistics<?> statistics) {
    int minIndex = 0;
    int maxIndex = 0;
    for (int index = 0; index < values.valueCount; index++) {
      int length = values.lengths[index];
      page.writeInt(Integer.reverseBytes(length)).writeRaw(rows, values.offsets[index], length);
      if (compareValues(rows, values, index, minIndex) < 0) {
        minIndex = index;
      } else if (compareValues(rows, values, index, maxIndex) > 0) {
        maxIndex = index;
      }
    }
    statistics.updateStats(getValue(rows, values, minIndex));
    statistics.updateStats(getValue(rows, values, maxIndex));
  }

  @Override
  public Encoding getEncoding() {
    return Encoding.PLAIN;
  }

  @Override
  public BytesInput finishPage() {
    return BytesInput.from(page.getBuffer(), 0, page.getSize());
  }

  @Override
  public void startPage() {
    page.truncate(0);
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

  /** "Reused" makes statistics copy the value instead of retaining {@code rows}. */
  private static Binary getValue(byte[] rows, ValueBatch values, int index) {
    return Binary.fromReusedByteArray(rows, values.offsets[index], values.lengths[index]);
  }
}
