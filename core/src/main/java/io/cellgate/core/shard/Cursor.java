package io.cellgate.core.shard;

/** An ordered scan, initially before its first entry. Callers keep but never modify its arrays. */
public interface Cursor extends AutoCloseable {
  /** The work of reaching one tombstone, in rows of a page's budget. */
  int TOMBSTONE_COST = 8;

  /** A large value costs one more row for each time that it has this many bytes. */
  int VALUE_BYTES_PER_COST = 2048;

  /** Moves to the next entry and returns whether there is one. */
  boolean advance();

  /**
   * Bounds the work of each later {@link #advance}: within a long run of keys without a visible
   * row, it stops at some of them. Every scan on an event loop calls this, and ends its page there
   * as it does at a row.
   */
  default void stopAtTombstones() {}

  /** Returns whether the current key has no value. Never true before {@link #stopAtTombstones}. */
  default boolean isTombstone() {
    return false;
  }

  /** Returns the bytes of the values that were read to find that the current key is a tombstone. */
  default int getComparedBytes() {
    return 0;
  }

  byte[] getKey();

  byte[] getValue();

  /** Copies as much of the value as fits into {@code target}, and returns its whole length. */
  default int copyValue(byte[] target) {
    byte[] value = getValue();
    System.arraycopy(value, 0, target, 0, Math.min(value.length, target.length));
    return value.length;
  }

  @Override
  void close();
}
