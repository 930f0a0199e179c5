package io.cellgate.simulation.workload;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A stored list of write ids: a marker, then the ids from the newest to the oldest. The marker lets
 * a checker recognize a write in the bytes that reach a disk, whatever the log's format.
 */
public final class ListValue {
  private static final int MARKER = 0xC7E19A5B;

  private ListValue() {}

  static byte[] append(byte @Nullable [] value, int writeId) {
    ByteWriter writer = new ByteWriter().writeInt(MARKER).writeInt(writeId);
    if (value != null) {
      writer.writeRaw(value, Integer.BYTES, value.length - Integer.BYTES);
    }
    return writer.toByteArray();
  }

  /** Returns the write ids, oldest first. */
  static int[] decode(byte[] value) {
    ByteReader reader = new ByteReader(value);
    reader.skip(Integer.BYTES);
    int[] writeIds = new int[reader.getRemaining() / Integer.BYTES];
    for (int index = writeIds.length - 1; index >= 0; index--) {
      writeIds[index] = reader.readInt();
    }
    return writeIds;
  }

  /** Passes the newest write id of each value that is embedded in {@code bytes} to the action. */
  public static void findWrites(byte[] bytes, IntConsumer action) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    for (int offset = 0; offset + 2 * Integer.BYTES <= bytes.length; offset++) {
      if (bytes[offset] == (byte) (MARKER >> 24) && buffer.getInt(offset) == MARKER) {
        action.accept(buffer.getInt(offset + Integer.BYTES));
      }
    }
  }
}
