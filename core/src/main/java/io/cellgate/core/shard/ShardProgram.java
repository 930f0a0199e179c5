package io.cellgate.core.shard;

import io.cellgate.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Work that a router pushes down to one shard, such as a scan with its filter and aggregates. It is
 * immutable, deterministic and runs on the node's event loop, so each call does bounded work.
 */
public interface ShardProgram {
  /** The most keys that one call should visit; about a millisecond of work. */
  int MAX_KEYS_PER_PAGE = 1024;

  /**
   * Produces one page. A {@link io.cellgate.core.error.DatabaseException} goes to the caller, and
   * undoes this call's writes.
   *
   * @param continuation null for the first page, else what the previous call returned
   * @return null after the last page, else the state from which the next call resumes
   */
  byte @Nullable [] execute(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output);

  /** Turns {@link ShardRequest#program} into a program. Nodes cache the result by those bytes. */
  @FunctionalInterface
  interface Decoder {
    ShardProgram decode(byte[] program);
  }
}
