package io.cellgate.server.process;

import io.cellgate.core.error.CheckedFiles;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ChecksummedFile;
import io.cellgate.transport.netty.ClusterGeneration;
import io.cellgate.transport.netty.GenerationState;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's {@link GenerationState} on disk. Only the process that {@code force-recovery} reached
 * under an id enters the new generation with verified replicas. Any other starts unverified, so
 * processes that missed the recovery form no quorum in that generation.
 */
final class GenerationStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(GenerationStore.class);

  private final ChecksummedFile<GenerationState> file;
  private volatile GenerationState state;

  /**
   * Joins {@code configured}, the generation of the topology file, if it is above the stored one.
   *
   * @param markUnverified makes the node's replicas start unverified
   */
  GenerationStore(Path directory, ClusterGeneration configured, Runnable markUnverified) {
    file = new ChecksummedFile<>(directory.resolve("generation.json"), GenerationState.class);
    GenerationState stored = file.read();
    state = stored == null ? GenerationState.INITIAL : stored;
    boolean isCorrupted = stored == null && CheckedFiles.isPresent(file.path());
    if (isCorrupted || configured.compareTo(state.active()) > 0) {
      if (isCorrupted || !configured.equals(state.prepared())) {
        LOGGER.info("Joining the cluster generation {} of the topology file", configured);
        markUnverified.run();
      }
      storeState(GenerationState.createActive(configured));
    }
  }

  GenerationState getState() {
    return state;
  }

  /** Also activates {@code parent}, if an interrupted command has only prepared it here. */
  synchronized void prepareGeneration(ClusterGeneration parent, ClusterGeneration child) {
    requireGeneration(parent);
    if (child.compareTo(parent) <= 0) {
      throw new CommandException(
          "the cluster generation " + child + " is not above its parent " + parent);
    }
    storeState(new GenerationState(parent, child));
  }

  synchronized void activateGeneration(ClusterGeneration generation) {
    requireGeneration(generation);
    if (!generation.equals(state.active())) {
      storeState(GenerationState.createActive(generation));
    }
  }

  private void requireGeneration(ClusterGeneration generation) {
    if (!state.includesGeneration(generation)) {
      throw new CommandException(
          "it is in the cluster generation "
              + state.active()
              + ", and has not prepared "
              + generation);
    }
  }

  private void storeState(GenerationState newState) {
    file.writeIfChanged(newState);
    state = newState;
  }
}
