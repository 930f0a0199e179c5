package io.cellgate.server.process;

import io.cellgate.server.CommandException;
import io.cellgate.server.admin.PlacementView;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementFile;
import io.cellgate.server.config.PlacementMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a process's {@link PlacementView} on its disk. Thread-safe. */
final class PlacementStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlacementStore.class);

  private final PlacementView view;
  private final String processId;
  private volatile boolean isComplete;
  private @Nullable ClusterConfig stored;
  private ClusterConfig firstCompleteConfig;
  private boolean hasFailed;

  PlacementStore(ClusterConfig config, String processId) {
    PlacementMap map = PlacementFile.read(config, processId);
    this.view = new PlacementView(map == null ? config : config.withPlacementMap(map));
    this.processId = processId;
    this.firstCompleteConfig = view.getConfig();
    this.isComplete = map != null;
    this.stored = view.getConfig().getPlacementMap().equals(map) ? view.getConfig() : null;
  }

  PlacementView getView() {
    return view;
  }

  /**
   * Returns whether the view has every change that this process ever acted on. An empty disk's has
   * not.
   */
  boolean isComplete() {
    return isComplete;
  }

  /**
   * Returns the newest configuration that a restart would know, or else that of the moment when the
   * view became complete. Replicas start and are deleted only by it.
   */
  synchronized ClusterConfig storeAndGetConfig() {
    tryStore();
    return stored != null ? stored : firstCompleteConfig;
  }

  synchronized void markComplete() {
    if (!isComplete) {
      firstCompleteConfig = view.getConfig();
    }
    isComplete = true;
    tryStore();
  }

  /**
   * Writes the view if it has changed, and returns whether it is on the disk. A full disk stops
   * nothing else.
   */
  synchronized boolean tryStore() {
    ClusterConfig config = view.getConfig();
    if (isComplete && !config.equals(stored)) {
      try {
        PlacementFile.write(config, processId);
        stored = config;
        hasFailed = false;
      } catch (CommandException e) {
        if (!hasFailed) {
          LOGGER.warn("Cannot store the placement: {}", e.getMessage());
        }
        hasFailed = true;
      }
    }
    return config.equals(stored);
  }
}
