package io.cellgate.workload.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Histograms of microseconds with 1% precision, and their compressed form. */
public final class Histograms {
  private static final int SIGNIFICANT_DIGIT_COUNT = 2;

  private Histograms() {}

  static Histogram createHistogram() {
    return new Histogram(SIGNIFICANT_DIGIT_COUNT);
  }

  public static byte[] encode(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), length);
  }

  static Histogram decodeSum(List<byte[]> encodedHistograms) {
    Histogram sum = createHistogram();
    try {
      for (byte[] encoded : encodedHistograms) {
        sum.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
      }
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a histogram is corrupt: " + e.getMessage(), e);
    }
    return sum;
  }
}
