package io.cellgate.sql.schema;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * What the definition of an index says beyond its columns. An index is scanned in either direction,
 * so directions only appear in metadata.
 *
 * @param global whether the definition says GLOBAL
 * @param descendingMask bit i is set if key part i is DESC
 * @param namesAlgorithm whether the definition says USING BTREE
 */
public record IndexOptions(
    boolean global, int descendingMask, boolean namesAlgorithm, String comment) {
  public static final IndexOptions NONE = new IndexOptions(false, 0, false, "");

  public boolean isDescending(int keyPart) {
    return (descendingMask & (1 << keyPart)) != 0;
  }

  /** Returns the options of the index that remains without {@code keyPart}. */
  public IndexOptions withoutKeyPart(int keyPart) {
    int lowerParts = (1 << keyPart) - 1;
    return new IndexOptions(
        global,
        (descendingMask & lowerParts) | ((descendingMask >> 1) & ~lowerParts),
        namesAlgorithm,
        comment);
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeBoolean(global)
        .writeVarInt(descendingMask)
        .writeBoolean(namesAlgorithm)
        .writeString(comment);
  }

  static IndexOptions readFrom(ByteReader reader) {
    return new IndexOptions(
        reader.readBoolean(), reader.readVarInt(), reader.readBoolean(), reader.readString());
  }
}
