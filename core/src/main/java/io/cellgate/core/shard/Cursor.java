package io.cellgate.core.shard;

/** An ordered scan, initially before its first entry. Callers keep but never modify its arrays. */
public interface Cursor extends AutoCloseable {
  /** Moves to the next entry and returns whether there is one. */
  boolean advance();

  byte[] getKey();

  byte[] getValue();

  @Override
  void close();
}
