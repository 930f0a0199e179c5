package io.cellgate.core.file;

import java.util.List;

/**
 * Stores the files of one {@link FileSource} at a time, so that an interrupted copy can resume.
 * Unless stated otherwise a method blocks, and reports errors as {@link
 * java.io.UncheckedIOException}. Only calls for different files may overlap.
 */
public interface FileSink {
  /**
   * What a sink holds.
   *
   * @param origin that of the last {@link #prepareFiles}, or empty
   * @param usableBytes the free space that a copy may take
   */
  record Usage(String origin, long storedBytes, long usableBytes) {}

  /** Returns whether {@link #deleteFiles} has nothing to delete. Does not block. */
  boolean isEmpty();

  Usage measureUsage();

  /**
   * Deletes everything but {@code files}, and returns what is missing of those that are incomplete.
   *
   * @param origin names the source, so that the copy can return to it after a restart
   */
  List<FileTail> prepareFiles(String origin, List<FileInfo> files);

  /** Writes {@code chunks} at the start of {@code tail}, which is the missing part of its file. */
  void appendChunks(FileTail tail, List<byte[]> chunks);

  /**
   * Verifies {@code file} after its last chunk, and makes it durable.
   *
   * @throws CorruptedFileException after deleting a damaged file
   */
  void completeFile(FileInfo file);

  void deleteFiles();

  /** Copies what is missing of {@code source} on the calling thread, and returns its files. */
  default List<FileInfo> copyFiles(String origin, FileSource source) {
    List<FileInfo> files = source.listFiles();
    for (FileTail missing : prepareFiles(origin, files)) {
      for (FileTail tail = missing; tail.getByteCount() > 0; ) {
        int length = (int) Math.min(tail.getByteCount(), 1 << 18);
        appendChunks(tail, List.of(source.readBytes(tail.file(), tail.offset(), length)));
        tail = tail.skipBytes(length);
      }
      completeFile(missing.file());
    }
    return files;
  }
}
