package io.cellgate.core.shard;

/** An ordered scan, initially before its first entry. Callers keep but never modify its arrays. */
public interface Cursor extends AutoCloseable {
  /** Moves to the next entry and returns whether there is one. */
  boolean advance();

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
