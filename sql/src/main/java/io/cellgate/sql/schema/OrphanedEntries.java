package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.List;

/**
 * Recognizes index entries that belong to no row. If an ENUM gained a member during an index build
 * of the first release, a row with that member got a second entry, with the member index -1.
 */
public final class OrphanedEntries {
  /** The whole encoding of -1. */
  private static final int MINUS_ONE = 0x7F;

  private OrphanedEntries() {}

  public static boolean canOccurIn(TableDefinition table, IndexDefinition index) {
    return !index.isPrimary() && (hasEnum(table, index) || hasEnum(table, table.getPrimaryKey()));
  }

  public static boolean isOrphaned(TableDefinition table, IndexDefinition index, byte[] key) {
    if (!hasMinusOneByte(key)) {
      return false;
    }
    ByteReader reader = new ByteReader(key);
    reader.skip(Keys.getIndexPrefix(table.id(), index.id()).length);
    for (IndexDefinition part : List.of(index, table.getPrimaryKey())) {
      for (int column : part.columns()) {
        if (reader.getRemaining() == 0) {
          return false;
        }
        SqlType type = table.getColumnType(column);
        if (isAtUnknownMember(reader, type)) {
          return true;
        }
        skipValue(reader, type);
      }
    }
    return false;
  }

  /** Returns whether the next value of {@code reader}, of {@code type}, is the member index -1. */
  static boolean isAtUnknownMember(ByteReader reader, SqlType type) {
    return type.kind() == TypeKind.ENUM && reader.getBuffer()[reader.getOffset()] == MINUS_ONE;
  }

  private static boolean hasEnum(TableDefinition table, IndexDefinition index) {
    for (int column : index.columns()) {
      if (table.getColumnType(column).kind() == TypeKind.ENUM) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasMinusOneByte(byte[] key) {
    for (byte element : key) {
      if (element == MINUS_ONE) {
        return true;
      }
    }
    return false;
  }

  static void skipValue(ByteReader reader, SqlType type) {
    if (!type.getFamily().isStringOrBytes() || type.kind() == TypeKind.ENUM) {
      Keys.readValue(reader, SqlType.ofDecimal(0));
    } else if (reader.readByte() == Keys.STRING_MARKER) {
      if (type.kind() == TypeKind.BINARY || type.kind() == TypeKind.VARBINARY) {
        skipEscapedBytes(reader);
      } else {
        type.collation().skipKey(reader);
      }
    }
  }

  private static void skipEscapedBytes(ByteReader reader) {
    boolean isEnd = false;
    while (!isEnd) {
      isEnd = reader.readByte() == 0x00 && reader.readByte() == 0x01;
    }
  }
}
