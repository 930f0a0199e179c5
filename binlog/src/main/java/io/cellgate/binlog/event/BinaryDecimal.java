package io.cellgate.binlog.event;

import io.netty.buffer.ByteBuf;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * MySQL's binary DECIMAL: groups of nine digits from the point outward, each as a big-endian
 * integer. The first bit is inverted, and all bits of a negative number are.
 */
final class BinaryDecimal {
  private static final int GROUP_DIGITS = 9;
  private static final int[] BYTES_BY_DIGIT_COUNT = {0, 1, 1, 2, 2, 3, 3, 4, 4, 4};

  private BinaryDecimal() {}

  static void writeDecimal(ByteBuf output, BigDecimal value, int precision, int scale) {
    String digits = value.setScale(scale, RoundingMode.HALF_UP).unscaledValue().abs().toString();
    int paddingCount = precision - digits.length();
    int mask = value.signum() < 0 ? -1 : 0;
    int start = output.writerIndex();
    int integerDigits = precision - scale;
    for (int first = 0; first < precision; ) {
      int end =
          first == 0 && integerDigits % GROUP_DIGITS > 0
              ? integerDigits % GROUP_DIGITS
              : Math.min(precision, first + GROUP_DIGITS);
      int group =
          end <= paddingCount
              ? 0
              : Integer.parseInt(digits, Math.max(0, first - paddingCount), end - paddingCount, 10);
      Integers.writeBigEndian(output, group ^ mask, BYTES_BY_DIGIT_COUNT[end - first]);
      first = end;
    }
    output.setByte(start, output.getByte(start) ^ 0x80);
  }
}
