package io.cellgate.replication.disk;

import java.io.IOException;

/** An open file of a {@link Disk}. */
public interface DiskFile extends AutoCloseable {
  long getSize() throws IOException;

  /** Returns {@code length} bytes from {@code offset}, or fewer if the file ends before that. */
  byte[] read(long offset, int length) throws IOException;

  /**
   * Writes {@code bytes} at {@code offset}, filling any gap before it with zeros. On a full disk, a
   * write that extends the file throws after writing any prefix of {@code bytes}.
   */
  void write(long offset, byte[] bytes) throws IOException;

  /** Shortens the file to {@code size} bytes, if it is longer. */
  void truncate(long size) throws IOException;

  /** Makes the file's content and size durable. */
  void sync() throws IOException;

  @Override
  void close() throws IOException;
}
