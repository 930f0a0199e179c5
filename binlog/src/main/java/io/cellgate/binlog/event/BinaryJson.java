package io.cellgate.binlog.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.type.JsonText;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/**
 * MySQL's binary JSON. A container has its element count and size, an offset and length for each
 * key, a type and an offset or inlined value for each element, the keys, and the other values.
 */
final class BinaryJson {
  private static final int SMALL_OBJECT = 0;
  private static final int SMALL_ARRAY = 2;
  private static final int LITERAL = 4;
  private static final int INT16 = 5;
  private static final int INT32 = 7;
  private static final int INT64 = 9;
  private static final int UINT64 = 10;
  private static final int DOUBLE = 11;
  private static final int STRING = 12;
  private static final int OPAQUE = 15;

  private record Value(int type, byte[] bytes) {
    boolean isInlined(int offsetBytes) {
      return type == LITERAL || type == INT16 || (type == INT32 && offsetBytes == Integer.BYTES);
    }
  }

  private BinaryJson() {}

  /** {@code text} is in the normal form of {@link JsonText}, whose keys have MySQL's order. */
  static byte[] encodeDocument(String text) {
    Value value = JsonText.readTokens(text, BinaryJson::readValue);
    return new ByteWriter(1 + value.bytes.length)
        .writeByte(value.type)
        .writeRaw(value.bytes)
        .getBuffer();
  }

  private static Value readValue(JsonParser parser) throws IOException {
    if (!parser.currentToken().isStructStart()) {
      return encodeScalar(JsonText.readNode(parser, true));
    }
    int smallType = parser.currentToken() == JsonToken.START_OBJECT ? SMALL_OBJECT : SMALL_ARRAY;
    List<byte[]> keys = new ArrayList<>();
    List<Value> elements = new ArrayList<>();
    while (!parser.nextToken().isStructEnd()) {
      if (parser.currentToken() == JsonToken.FIELD_NAME) {
        keys.add(parser.currentName().getBytes(UTF_8));
      } else {
        elements.add(readValue(parser));
      }
    }
    byte[] small = encodeContainer(keys, elements, Short.BYTES);
    return small.length <= 0xFFFF
        ? new Value(smallType, small)
        : new Value(smallType + 1, encodeContainer(keys, elements, Integer.BYTES));
  }

  private static byte[] encodeContainer(List<byte[]> keys, List<Value> elements, int offsetBytes) {
    ByteBuf output = Unpooled.buffer();
    ByteBuf data = Unpooled.buffer();
    int headerBytes =
        2 * offsetBytes + keys.size() * (offsetBytes + 2) + elements.size() * (1 + offsetBytes);
    for (byte[] key : keys) {
      Integers.writeLittleEndian(output, headerBytes + data.writerIndex(), offsetBytes);
      output.writeShortLE(key.length);
      data.writeBytes(key);
    }
    for (Value element : elements) {
      output.writeByte(element.type);
      if (element.isInlined(offsetBytes)) {
        output.writeBytes(element.bytes).writeZero(offsetBytes - element.bytes.length);
      } else {
        Integers.writeLittleEndian(output, headerBytes + data.writerIndex(), offsetBytes);
        data.writeBytes(element.bytes);
      }
    }
    ByteBuf sizes = Unpooled.buffer(2 * Long.BYTES);
    Integers.writeLittleEndian(sizes, elements.size(), offsetBytes);
    Integers.writeLittleEndian(sizes, headerBytes + data.writerIndex(), offsetBytes);
    return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(sizes, output, data));
  }

  private static Value encodeScalar(JsonNode node) {
    if (node.isTextual()) {
      return new Value(
          STRING, new ByteWriter().writeBytes(node.textValue().getBytes(UTF_8)).toByteArray());
    } else if (node.isBigDecimal()) {
      return encodeDecimal(node.decimalValue());
    } else if (node.isDouble()) {
      return encodeInteger(DOUBLE, Double.doubleToLongBits(node.doubleValue()), Long.BYTES);
    } else if (!node.isNumber()) {
      return encodeInteger(LITERAL, node.isNull() ? 0 : node.booleanValue() ? 1 : 2, 1);
    }
    long number = node.longValue();
    if (!node.canConvertToLong()) {
      return encodeInteger(UINT64, number, Long.BYTES);
    } else if (number == (short) number) {
      return encodeInteger(INT16, number, Short.BYTES);
    }
    return number == (int) number
        ? encodeInteger(INT32, number, Integer.BYTES)
        : encodeInteger(INT64, number, Long.BYTES);
  }

  private static Value encodeInteger(int type, long bits, int byteCount) {
    ByteBuf output = Unpooled.buffer(Long.BYTES);
    Integers.writeLittleEndian(output, bits, byteCount);
    return new Value(type, ByteBufUtil.getBytes(output));
  }

  private static Value encodeDecimal(BigDecimal value) {
    int scale = Math.max(0, value.scale());
    int precision = Math.max(1, value.precision() - value.scale()) + scale;
    ByteBuf data = Unpooled.buffer().writeByte(precision).writeByte(scale);
    BinaryDecimal.writeDecimal(data, value, precision, scale);
    return new Value(
        OPAQUE,
        new ByteWriter()
            .writeByte(ColumnEncoder.DECIMAL_TYPE)
            .writeBytes(ByteBufUtil.getBytes(data))
            .toByteArray());
  }
}
