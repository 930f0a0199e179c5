package io.cellgate.sql.type;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import io.cellgate.core.codec.ByteWriter;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;

/**
 * Keys of JSON values, which are equal only for equal values. They are in MySQL's order, which
 * compares arrays and objects only by their size.
 */
public final class JsonOrder {
  public static final List<JsonNodeType> TYPE_ORDER =
      List.of(
          JsonNodeType.NULL,
          JsonNodeType.NUMBER,
          JsonNodeType.STRING,
          JsonNodeType.OBJECT,
          JsonNodeType.ARRAY,
          JsonNodeType.BOOLEAN);

  private JsonOrder() {}

  /** Appends a prefix-free key that starts with neither 0x00 nor 0xFF. No index stores it. */
  public static ByteWriter appendKey(ByteWriter writer, String json) {
    appendNode(writer, JsonText.parse(json));
    return writer;
  }

  /**
   * Returns a key for ORDER BY, in which containers of one size are ties that later keys decide.
   */
  public static byte[] createSortKey(String json) {
    JsonNode node = JsonText.parse(json);
    ByteWriter key = new ByteWriter();
    appendNode(key, node);
    return Arrays.copyOf(
        key.getBuffer(), node.isContainerNode() ? 1 + Integer.BYTES : key.getSize());
  }

  static int compare(String left, String right) {
    return Arrays.compareUnsigned(
        appendKey(new ByteWriter(), left).toByteArray(),
        appendKey(new ByteWriter(), right).toByteArray());
  }

  private static void appendNode(ByteWriter writer, JsonNode node) {
    writer.writeByte(1 + TYPE_ORDER.indexOf(node.getNodeType()));
    switch (node.getNodeType()) {
      case NUMBER -> appendNumber(writer, node.decimalValue().stripTrailingZeros());
      case STRING -> appendString(writer, node.textValue());
      case BOOLEAN -> writer.writeBoolean(node.booleanValue());
      case ARRAY, OBJECT -> {
        writer.writeInt(node.size());
        node.fieldNames().forEachRemaining(name -> appendString(writer, name));
        node.forEach(child -> appendNode(writer, child));
      }
      default -> {}
    }
  }

  private static void appendString(ByteWriter writer, String text) {
    Collation.BIN_0900.appendKey(writer, text);
  }

  /** Writes the sign, the exponent, the digits and a terminator; inverted if it is negative. */
  private static void appendNumber(ByteWriter writer, BigDecimal number) {
    int mask = number.signum() < 0 ? -1 : 0;
    writer
        .writeByte(1 + number.signum())
        .writeInt((number.precision() - number.scale()) ^ Integer.MIN_VALUE ^ mask);
    (number.unscaledValue().abs() + "\0").chars().forEach(digit -> writer.writeByte(digit ^ mask));
  }
}
