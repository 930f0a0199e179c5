package io.cellgate.core.file;

import java.util.List;

/**
 * A set of immutable files to copy. Every method blocks, is thread-safe, and reports errors as
 * {@link java.io.UncheckedIOException}.
 */
public interface FileSource {
  /** Returns the files, beginning with those that a later set is most likely to have too. */
  List<FileInfo> listFiles();

  byte[] readBytes(FileInfo file, long offset, int length);

  /** Reads all of {@code file}, and throws {@link CorruptedFileException} if it is damaged. */
  void verifyFile(FileInfo file);
}
