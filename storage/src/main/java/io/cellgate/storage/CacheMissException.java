package io.cellgate.storage;

import io.cellgate.core.shard.KeyRange;

/** A read of {@link TieredReader#getMemoryTier} needs the disk. */
@SuppressWarnings("serial") // Never serialized.
public final class CacheMissException extends RuntimeException {
  /** What was read. */
  public sealed interface Read {}

  /** A point read. */
  public record Get(byte[] key) implements Read {}

  /** A scan, which had returned {@code entryCount} entries. */
  public record Scan(KeyRange range, boolean descending, int entryCount) implements Read {}

  private final Read read;

  public CacheMissException(Read read) {
    super(null, null, false, false);
    this.read = read;
  }

  public Read getRead() {
    return read;
  }
}
