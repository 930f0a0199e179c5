package io.cellgate.storage;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive keys of a state with their values, encoded for transfer.
 *
 * @param bytes empty if the range holds no key
 * @param nextKey where the next chunk starts
 */
public record StateChunk(byte[] bytes, byte[] nextKey) {
  /** Reads from the start of {@code range} until the chunk has at least {@code chunkBytes}. */
  public static StateChunk readChunk(KeyValueReader state, KeyRange range, int chunkBytes) {
    ByteWriter writer = new ByteWriter();
    byte[] lastKey = null;
    try (Cursor cursor = state.scan(range, false)) {
      while (writer.getSize() < chunkBytes && cursor.advance()) {
        lastKey = cursor.getKey();
        new Write(lastKey, cursor.getValue()).writeTo(writer);
      }
    }
    return new StateChunk(
        writer.toByteArray(), lastKey == null ? range.start() : KeyRange.getSuccessor(lastKey));
  }

  public static List<Write> decodeWrites(byte[] bytes) {
    List<Write> writes = new ArrayList<>();
    for (ByteReader reader = new ByteReader(bytes); reader.getRemaining() > 0; ) {
      writes.add(Write.readFrom(reader));
    }
    return writes;
  }
}
