package io.cellgate.server.config;

import io.cellgate.core.error.CheckedFiles;
import io.cellgate.server.CommandException;
import io.cellgate.storage.RocksEngine;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The free disk space that a node needs to start, since opening its log and engine writes files.
 */
public final class StartupSpace {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartupSpace.class);

  /** One log segment. A node with less could acknowledge next to nothing. */
  private static final long REQUIRED_BYTES = 4 << 20;

  private final Path directory;
  private final LongSupplier getFreeBytes;

  /** {@code directory} must exist. */
  public StartupSpace(Path directory) {
    this(directory, () -> CheckedFiles.getFreeBytes(directory));
  }

  StartupSpace(Path directory, LongSupplier getFreeBytes) {
    this.directory = directory;
    this.getFreeBytes = getFreeBytes;
  }

  /**
   * On a full disk, deletes the retained snapshots of the closed engines in {@code
   * engineDirectories}, which other replicas also hold. Throws {@link CommandException} if the disk
   * is still full.
   */
  public void reclaimOrFail(List<Path> engineDirectories) {
    if (findShortage().isEmpty()) {
      return;
    }
    engineDirectories.forEach(RocksEngine::deleteCheckpoints);
    Optional<String> shortage = findShortage();
    if (shortage.isPresent()) {
      throw new CommandException(shortage.get());
    }
    LOGGER.warn("The disk was full, so the retained snapshots in {} were deleted", directory);
  }

  /** Describes the lack of space, if there is one. */
  public Optional<String> findShortage() {
    long freeBytes = getFreeBytes.getAsLong();
    return freeBytes >= REQUIRED_BYTES
        ? Optional.empty()
        : Optional.of(
            "the disk of %s is full: %s bytes are free, and a node needs %s to start. Free some space, for example from the 'logs' and 'damaged' directories, and start the node again"
                .formatted(directory, freeBytes, REQUIRED_BYTES));
  }
}
