package io.cellgate.importer.sort;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.Arrays;

/**
 * An entry on its way to its shard, and the record of the input that it stands for.
 *
 * @param value for a reference, the index of the foreign key among those of the record's table
 */
public record SortEntry(byte[] key, Kind kind, byte[] value, int fileIndex, long recordNumber)
    implements Comparable<SortEntry> {
  /** Equal keys sort in this order. */
  public enum Kind {
    /** No other row may have its key. */
    UNIQUE,
    NON_UNIQUE,
    /** It is not stored: another entry must have its key. */
    REFERENCE
  }

  private static final Kind[] KINDS = Kind.values();

  @Override
  public int compareTo(SortEntry other) {
    int order = Arrays.compareUnsigned(key, other.key);
    if (order != 0) {
      return order;
    }
    if (kind != other.kind) {
      return kind.compareTo(other.kind);
    }
    return fileIndex != other.fileIndex
        ? Integer.compare(fileIndex, other.fileIndex)
        : Long.compare(recordNumber, other.recordNumber);
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeBytes(key)
        .writeEnum(kind)
        .writeBytes(value)
        .writeVarInt(fileIndex)
        .writeVarLong(recordNumber);
  }

  static SortEntry readFrom(ByteReader reader) {
    return new SortEntry(
        reader.readBytes(),
        reader.readEnum(KINDS),
        reader.readBytes(),
        reader.readVarInt(),
        reader.readVarLong());
  }
}
