package io.cellgate.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Literal;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Converts the parser's literals to values. */
public final class Literals {
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private Literals() {}

  public static @Nullable Object toValue(Literal literal) {
    return switch (literal.kind()) {
      case NULL, INTEGER, BOOLEAN, DOUBLE, BINARY -> literal.value();
      case DECIMAL -> checkPrecision(Numbers.toDecimal(requireNonNull(literal.value())));
      case UNSIGNED -> Numbers.fromUnsignedBits(literal.getLong());
      case STRING -> decodeString(literal.getBytes());
      case HEXADECIMAL -> new HexadecimalValue(literal.getBytes());
    };
  }

  /**
   * Returns a String if {@code bytes} are valid UTF-8, else them: drivers send BLOBs as strings.
   */
  public static Object decodeString(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    boolean isValid =
        text.indexOf(REPLACEMENT_CHARACTER) < 0 || Arrays.equals(text.getBytes(UTF_8), bytes);
    return isValid ? text : bytes;
  }

  private static BigDecimal checkPrecision(BigDecimal decimal) {
    if (decimal.precision() - decimal.scale() > SqlType.MAX_PRECISION) {
      throw SqlError.unsupported("decimal literals of more than 65 digits");
    }
    return decimal;
  }
}
