package io.cellgate.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.Charset;
import java.util.stream.IntStream;

/** A character set that lacks characters of utf8mb4. As in MySQL, results have '?' for those. */
public enum ClientCharacterSet {
  LATIN1(8, 1),
  ASCII(11, 1),
  UTF8MB3(33, 3);

  private static final int ASCII_SIZE = 0x80;
  private static final int MIN_FOUR_BYTE_PREFIX = 0xF0;

  /** By byte: windows-1252, with control characters for its five unassigned bytes. */
  private static final String LATIN1_CHARACTERS = createLatin1Characters();

  private final int collationId;
  private final int maxBytesPerCharacter;

  ClientCharacterSet(int collationId, int maxBytesPerCharacter) {
    this.collationId = collationId;
    this.maxBytesPerCharacter = maxBytesPerCharacter;
  }

  /** Returns the latin1 {@code text} from {@code start} to {@code end} as UTF-8. */
  public static byte[] convertFromLatin1(byte[] text, int start, int end) {
    StringBuilder characters = new StringBuilder(end - start);
    for (int index = start; index < end; index++) {
      characters.append(LATIN1_CHARACTERS.charAt(text[index] & 0xFF));
    }
    return characters.toString().getBytes(UTF_8);
  }

  byte[] encodeText(String text) {
    if (this == UTF8MB3) {
      int[] codePoints =
          text.codePoints().map(code -> Character.isBmpCodePoint(code) ? code : '?').toArray();
      return new String(codePoints, 0, codePoints.length).getBytes(UTF_8);
    }
    byte[] bytes = new byte[text.codePointCount(0, text.length())];
    for (int index = 0, offset = 0; index < bytes.length; index++) {
      int code = text.codePointAt(offset);
      int value = code < ASCII_SIZE ? code : this == LATIN1 ? LATIN1_CHARACTERS.indexOf(code) : -1;
      bytes[index] = (byte) (value < 0 ? '?' : value);
      offset += Character.charCount(code);
    }
    return bytes;
  }

  /** Returns this set's {@code column}, which has the collation and length of utf8mb4. */
  ColumnDefinition convertColumn(ColumnDefinition column) {
    return column.isText() ? column.withCharacterSet(collationId, maxBytesPerCharacter) : column;
  }

  /** Returns false if this set encodes the UTF-8 in {@code bytes} as the same bytes. */
  public boolean differsFromUtf8(byte[] bytes, int offset, int length) {
    int minChangedByte = this == UTF8MB3 ? MIN_FOUR_BYTE_PREFIX : ASCII_SIZE;
    for (int index = offset; index < offset + length; index++) {
      if ((bytes[index] & 0xFF) >= minChangedByte) {
        return true;
      }
    }
    return false;
  }

  /** Converts a row of the text protocol. */
  byte[] convertRow(ResultColumns columns, byte[] row, int offset) {
    PayloadReader reader = new PayloadReader(row);
    reader.skip(offset);
    ByteBuf output = Unpooled.buffer();
    for (ColumnDefinition column : columns.getDefinitions()) {
      if (reader.acceptByte(WireFormat.NULL_MARKER)) {
        output.writeByte(WireFormat.NULL_MARKER);
      } else {
        byte[] value = reader.readLengthEncodedBytes();
        WireFormat.writeLengthEncoded(
            output, column.isText() ? encodeText(new String(value, UTF_8)) : value);
      }
    }
    byte[] converted = ByteBufUtil.getBytes(output);
    output.release();
    return converted;
  }

  private static String createLatin1Characters() {
    Charset charset = Charset.forName("windows-1252");
    int[] codePoints =
        IntStream.range(0, 1 << Byte.SIZE)
            .map(value -> {
              char decoded = new String(new byte[] {(byte) value}, charset).charAt(0);
              return decoded == '\uFFFD' ? value : decoded;
            })
            .toArray();
    return new String(codePoints, 0, codePoints.length);
  }
}
