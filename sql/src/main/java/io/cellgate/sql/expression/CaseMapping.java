package io.cellgate.sql.expression;

import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.TypeFamily;
import java.util.Arrays;

/** UPPER and LOWER. MySQL's tables are older than the JDK's, and leave later letters unchanged. */
final class CaseMapping {
  /** Pairs of the first and last code point of the ranges that the 0900 collations do not map. */
  private static final int[] UNMAPPED_IN_0900 = {
    0x019B, 0x019B, 0x0264, 0x0264, 0x0282, 0x0282, 0x10D0, 0x10FF, 0x1C89, 0x1CBF, 0x1D8E, 0x1D8E,
    0x2C2F, 0x2C2F, 0x2C5F, 0x2C5F, 0xA794, 0xA794, 0xA7B8, 0xA7F6, 0x10570, 0x105BC, 0x10D50,
    0x10D85, 0x16E40, 0x16E7F
  };

  /** The same for the other collations. */
  private static final int[] UNMAPPED_IN_OTHERS = {
    0x0180, 0x0180, 0x019A, 0x019B, 0x019E, 0x019E, 0x0220, 0x0220, 0x023A, 0x0252, 0x025C, 0x025C,
    0x0261, 0x0261, 0x0264, 0x0266, 0x026A, 0x026C, 0x0271, 0x0271, 0x027D, 0x027D, 0x0282, 0x0282,
    0x0287, 0x0287, 0x0289, 0x0289, 0x028C, 0x028C, 0x029D, 0x029E, 0x0370, 0x037F, 0x03CF, 0x03CF,
    0x03D7, 0x03D9, 0x03F2, 0x03FF, 0x048A, 0x048B, 0x04C0, 0x04C0, 0x04C5, 0x04C6, 0x04C9, 0x04CA,
    0x04CD, 0x04CF, 0x04F6, 0x04F7, 0x04FA, 0x052F, 0x10A0, 0x1D8E, 0x1E9E, 0x1E9E, 0x1EFA, 0x1EFF,
    0x2132, 0x214E, 0x2183, 0x2184, 0x2C00, 0xABBF, 0x10400, 0x1E943
  };

  private static final int LUNATE_SIGMA = 0x03F2;
  private static final int CAPITAL_SIGMA = 0x03A3;

  private CaseMapping() {}

  static Object mapCase(Call call, Object[] values) {
    if (call.type().getFamily() == TypeFamily.BYTES) {
      return values[0];
    }
    Collation collation = call.type().collation();
    boolean is0900 =
        collation == Collation.AI_CI_0900
            || collation == Collation.AI_CI_1400
            || collation == Collation.BIN_0900;
    boolean toUpper = call.operator() == Operator.UPPER;
    int[] codePoints =
        ((String) values[0])
            .codePoints()
            .map(codePoint -> mapCodePoint(codePoint, is0900, toUpper))
            .toArray();
    return new String(codePoints, 0, codePoints.length);
  }

  private static int mapCodePoint(int codePoint, boolean is0900, boolean toUpper) {
    if (codePoint == LUNATE_SIGMA && toUpper && !is0900) {
      return CAPITAL_SIGMA;
    }
    int index = Arrays.binarySearch(is0900 ? UNMAPPED_IN_0900 : UNMAPPED_IN_OTHERS, codePoint);
    if (index >= 0 || (-index - 1) % 2 == 1) {
      return codePoint;
    }
    return toUpper ? Character.toUpperCase(codePoint) : Character.toLowerCase(codePoint);
  }
}
