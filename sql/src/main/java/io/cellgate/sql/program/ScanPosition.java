package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Where one level of a join resumes: at {@code key}, inclusive, of span {@code spanIndex}.
 *
 * @param key null for the start of the span
 * @param matched whether an earlier row of this level satisfied the join conditions
 */
record ScanPosition(int spanIndex, byte @Nullable [] key, boolean matched) {
  void writeTo(ByteWriter writer) {
    writer.writeVarInt(spanIndex).writeNullableBytes(key).writeBoolean(matched);
  }

  static ScanPosition readFrom(ByteReader reader) {
    return new ScanPosition(reader.readVarInt(), reader.readNullableBytes(), reader.readBoolean());
  }
}
