package io.cellgate.mysql;

import static io.cellgate.mysql.WireFormat.writeLengthEncoded;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes a result column to the client.
 *
 * @param table the table's alias; empty, like the original names, for an expression
 * @param length the maximum length in bytes
 */
public record ColumnDefinition(
    String database,
    String table,
    String originalTable,
    String name,
    String originalName,
    int collationId,
    long length,
    FieldType type,
    int flags,
    int decimals) {
  public static final int NOT_NULL_FLAG = 1;
  public static final int PRIMARY_KEY_FLAG = 1 << 1;
  public static final int BLOB_FLAG = 1 << 4;
  public static final int UNSIGNED_FLAG = 1 << 5;
  public static final int BINARY_FLAG = 1 << 7;
  public static final int ENUM_FLAG = 1 << 8;
  public static final int AUTO_INCREMENT_FLAG = 1 << 9;

  public static final int BINARY_COLLATION_ID = 63;

  /** utf8mb4_general_ci, which both MySQL's and MariaDB's clients know. */
  public static final int TEXT_COLLATION_ID = 45;

  private static final int FIXED_FIELDS_LENGTH = 12;
  private static final int MAX_NAME_LENGTH = 256;
  private static final int MAX_SCALE = 30;

  /** A floating-point column without a scale has 31 decimals. */
  boolean hasFixedScale() {
    return decimals > 0 && decimals <= MAX_SCALE;
  }

  boolean isText() {
    return collationId != BINARY_COLLATION_ID;
  }

  boolean isStoredText() {
    return type == FieldType.BLOB && isText() && !originalName.isEmpty();
  }

  /**
   * Returns this column for a result without conversion, in which each byte of a TEXT column stays
   * one byte. Drivers derive TINYTEXT to LONGTEXT from that length.
   */
  ColumnDefinition withStoredLength() {
    return isStoredText() ? withCharacterSet(collationId, 1) : this;
  }

  /** Returns this utf8mb4 column with {@code newCollationId}. */
  ColumnDefinition withCharacterSet(int newCollationId, int maxBytesPerCharacter) {
    return new ColumnDefinition(
        database,
        table,
        originalTable,
        name,
        originalName,
        newCollationId,
        length / 4 * maxBytesPerCharacter,
        type,
        flags,
        decimals);
  }

  void writeTo(ByteBuf output) {
    writeTo(output, null);
  }

  /** Writes the names in {@code characterSet}, or in UTF-8 if it is null. */
  void writeTo(ByteBuf output, @Nullable ClientCharacterSet characterSet) {
    writeLengthEncoded(output, "def");
    for (String identifier : List.of(database, table, originalTable, name, originalName)) {
      String text = identifier.substring(0, Math.min(identifier.length(), MAX_NAME_LENGTH));
      writeLengthEncoded(
          output, characterSet == null ? text.getBytes(UTF_8) : characterSet.encodeText(text));
    }
    output
        .writeByte(FIXED_FIELDS_LENGTH)
        .writeShortLE(collationId)
        .writeIntLE((int) Math.min(length, 0xFFFFFFFFL))
        .writeByte(type.getCode())
        .writeShortLE(flags)
        .writeByte(decimals)
        .writeShortLE(0);
  }
}
