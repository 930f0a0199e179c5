package io.cellgate.export;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds the files of one export, whose names are relative paths. Calls block. */
public interface OutputStore extends Closeable {
  /** The directory of the files that are not part of the result. */
  String WORK_DIRECTORY = ".work";

  /** The "shard" of the files that describe the whole export. */
  int NO_SHARD = -1;

  /** A file that has no name until it is complete. */
  interface PendingFile extends Closeable {
    /** The caller may close this stream. */
    OutputStream getOutput();

    long getSize() throws IOException;

    /** Creates or replaces the file {@code name} atomically and durably. */
    void publishFile(String name) throws IOException;
  }

  /** Returns the path or URL of the file, for messages. The root's {@code name} is empty. */
  String getLocation(String name);

  /** Returns null if the file does not exist. */
  byte @Nullable [] readFile(String name) throws IOException;

  /** Returns the last components of the files and directories in {@code directory}. */
  List<String> listNames(String directory) throws IOException;

  PendingFile createFile(int shard) throws IOException;

  /** Creates the file {@code name}, whose content has no meaning; false if it exists. */
  boolean createMarker(String name) throws IOException;

  /** Does nothing if the file does not exist. */
  void deleteFile(String name) throws IOException;

  /** Returns one of {@code files} that is missing or has another size, or null. */
  Manifest.@Nullable DataFile findChangedFile(List<Manifest.DataFile> files)
      throws IOException, InterruptedException;

  /** Takes {@code shard} until this object is closed; false if another process keeps it. */
  boolean tryLockShard(int shard) throws IOException;

  /** Returns whether a process that has lost its shard can still complete a write. */
  boolean allowsLateWrites();

  /** Returns whether the root has been replaced since this process took a shard. */
  boolean isReplaced() throws IOException;
}
