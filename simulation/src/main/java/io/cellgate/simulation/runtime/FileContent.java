package io.cellgate.simulation.runtime;

import java.util.Arrays;

/** The bytes of a simulated file. */
final class FileContent {
  /** Every byte from {@code size} on is zero. */
  private byte[] bytes = new byte[0];

  private int size;

  int getSize() {
    return size;
  }

  byte[] read(int offset, int length) {
    int start = Math.min(offset, size);
    return Arrays.copyOfRange(bytes, start, start + Math.min(length, size - start));
  }

  void write(int offset, byte[] source) {
    int end = offset + source.length;
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
    }
    System.arraycopy(source, 0, bytes, offset, source.length);
    size = Math.max(size, end);
  }

  void truncate(int newSize) {
    if (newSize < size) {
      Arrays.fill(bytes, newSize, size, (byte) 0);
      size = newSize;
    }
  }

  FileContent copy() {
    FileContent copy = new FileContent();
    copy.write(0, read(0, size));
    return copy;
  }
}
