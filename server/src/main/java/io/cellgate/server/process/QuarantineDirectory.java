package io.cellgate.server.process;

import io.cellgate.core.error.CheckedFiles;
import io.cellgate.server.config.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's corrupted state, or one replica's engine, in the sibling directory {@code
 * damaged}. If a disk fault strikes several replicas, these are the only copies, so only a verified
 * replica's data replaces them.
 */
final class QuarantineDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuarantineDirectory.class);
  private static final String DAMAGED_NAME = "damaged";
  private static final String DISCARDED_NAME = "discarded";

  private final Path stateDirectory;
  private final Path damagedDirectory;
  private final Path discardedDirectory;
  private final Path rebuiltMarker;
  private boolean awaitingRebuild;

  QuarantineDirectory(Path stateDirectory) {
    this.stateDirectory = stateDirectory;
    this.damagedDirectory = stateDirectory.resolveSibling(DAMAGED_NAME);
    this.discardedDirectory = stateDirectory.resolveSibling(DISCARDED_NAME);
    this.rebuiltMarker = stateDirectory.resolveSibling("damaged.rebuilt");
    // If either file cannot be examined, the earlier data is kept.
    this.awaitingRebuild = !Files.notExists(damagedDirectory) && !Files.exists(rebuiltMarker);
  }

  /** Returns the paths to which {@link #quarantineContents} can move {@code stateDirectory}. */
  static List<Path> listTargets(Path stateDirectory) {
    return Stream.of(DAMAGED_NAME, DISCARDED_NAME).map(stateDirectory::resolveSibling).toList();
  }

  /** Removes the state directory with one rename. */
  void quarantineContents() throws IOException {
    Path target = awaitingRebuild ? discardedDirectory : damagedDirectory;
    LOGGER.warn("Moving the corrupted data to {}", target);
    DurableFiles.deleteTree(target);
    DurableFiles.deleteTree(rebuiltMarker);
    Files.move(stateDirectory, target, StandardCopyOption.ATOMIC_MOVE);
    awaitingRebuild = true;
  }

  /**
   * Deletes the state and its earlier copies. A crash leaves all of the state, or only what {@link
   * #deleteDiscarded} deletes.
   */
  void deleteAll() throws IOException {
    Stream.of(discardedDirectory, damagedDirectory, rebuiltMarker)
        .forEach(DurableFiles::deleteTree);
    if (CheckedFiles.isPresent(stateDirectory)) {
      Files.move(stateDirectory, discardedDirectory, StandardCopyOption.ATOMIC_MOVE);
    }
    deleteDiscarded();
  }

  void deleteDiscarded() {
    DurableFiles.deleteTree(discardedDirectory);
  }

  boolean isAwaitingRebuild() {
    return awaitingRebuild;
  }

  void markRebuilt() {
    awaitingRebuild = false;
    deleteDiscarded();
    try {
      Files.write(rebuiltMarker, new byte[0]);
    } catch (IOException e) {
      LOGGER.warn("Cannot write {}; the next start tries again", rebuiltMarker, e);
    }
  }
}
