package io.cellgate.sql.type;

import io.cellgate.sql.SqlError;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * The value of {@code 0x41} or {@code b'1'}: a number in a numeric context, else a binary string.
 * Only literals and parameters have such values.
 */
public record HexadecimalValue(byte[] bytes) {
  BigDecimal toDecimal() {
    if (bytes.length > Long.BYTES) {
      throw SqlError.unsupported("hexadecimal numbers of more than 8 bytes");
    }
    return new BigDecimal(new BigInteger(1, bytes));
  }
}
