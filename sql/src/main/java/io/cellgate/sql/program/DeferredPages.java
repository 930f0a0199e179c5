package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.shard.ShardProgram;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Bounds the size of a page, which has at least one row whatever its {@link PageLimits}. A shard
 * whose page is over the limit returns only its size, and a continuation that repeats it. So a
 * router can ask all shards at once, and then as few as it has memory for.
 */
public final class DeferredPages {
  public static final int NO_LIMIT = Integer.MAX_VALUE;

  /** The last byte of a deferred page. That of the warnings, which end other pages, is 0 or 1. */
  private static final int DEFERRED_MARKER = 2;

  /** The continuation that repeats the first page. */
  private static final byte[] START = {};

  private DeferredPages() {}

  /** Returns {@code arguments} followed by {@link #NO_LIMIT}, for a SELECT program on a shard. */
  public static byte[] appendLimit(byte[] arguments) {
    return writeLimit(Arrays.copyOf(arguments, arguments.length + Integer.BYTES), NO_LIMIT);
  }

  /** Returns a copy of the result of {@link #appendLimit} with the limit {@code maxBytes}. */
  public static byte[] replaceLimit(byte[] arguments, int maxBytes) {
    return writeLimit(arguments.clone(), maxBytes);
  }

  public static boolean isDeferred(byte[] output) {
    return output[output.length - 1] == DEFERRED_MARKER;
  }

  /** Returns the size that {@code output} has, or would have if it were not deferred. */
  public static int getFullSize(byte[] output) {
    return isDeferred(output) ? new ByteReader(output).readVarInt() : output.length;
  }

  /** {@code program} must not write, and must ignore bytes after its arguments. */
  static ShardProgram limitOutput(ShardProgram program) {
    return (view, arguments, continuation, output) -> {
      int start = output.getSize();
      boolean isFirstPage = continuation == null || continuation.length == 0;
      byte[] next = program.execute(view, arguments, isFirstPage ? null : continuation, output);
      int size = output.getSize() - start;
      if (size <= ByteBuffer.wrap(arguments).getInt(arguments.length - Integer.BYTES)) {
        return next;
      }
      output.truncate(start);
      output.writeVarInt(size).writeByte(DEFERRED_MARKER);
      return isFirstPage ? START : continuation;
    };
  }

  private static byte[] writeLimit(byte[] arguments, int maxBytes) {
    return ByteBuffer.wrap(arguments).putInt(arguments.length - Integer.BYTES, maxBytes).array();
  }
}
