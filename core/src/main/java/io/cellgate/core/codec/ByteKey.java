package io.cellgate.core.codec;

import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** An array that compares by content, for use as a hash key. The array must not change. */
public record ByteKey(byte[] bytes) {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ByteKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return computeHash(bytes);
  }

  /** Returns a hash that is the same in every process. */
  public static int computeHash(byte[] bytes) {
    // Arrays.hashCode multiplies by 31, so big-endian integer keys collide in large groups.
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, bytes.length);
    return (int) checksum.getValue();
  }
}
