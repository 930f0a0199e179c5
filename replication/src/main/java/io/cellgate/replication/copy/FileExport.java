package io.cellgate.replication.copy;

import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileSource;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Files that a replica holds for one copy.
 *
 * @param description tells the receiver which state the files have
 */
public record FileExport(byte[] description, List<FileInfo> files, FileSource source, Owner owner) {
  /** Opens the file sets of one kind. */
  @FunctionalInterface
  public interface Provider {
    /**
     * Passes the set {@code number} to {@code callback} on the event loop, or nothing to refuse.
     */
    void openExport(long number, Consumer<Optional<FileExport>> callback);
  }

  /** Keeps the files readable. All calls are on the event loop. */
  public interface Owner {
    /** Returns false to end the copy. It is asked about once a second. */
    boolean canKeepFiles();

    /** A file has failed its verification, or its device cannot read it. */
    void onCorrupted(UncheckedIOException error);

    /** Releases the files. A read may still be running, and may then fail. */
    void releaseFiles();
  }
}
