package io.cellgate.server.admin;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The newest {@link ClusterConfig} that a process or a command knows. Thread-safe. */
public final class PlacementView {
  private final List<Consumer<ClusterConfig>> listeners = new ArrayList<>();
  private volatile ClusterConfig config;
  private volatile long digest;

  public PlacementView(ClusterConfig config) {
    this.config = config;
    this.digest = config.getPlacementMap().computeDigest();
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public long getDigest() {
    return digest;
  }

  /**
   * Calls {@code listener} now, and with each later configuration before {@link #getConfig} returns
   * it.
   */
  public synchronized Cancellable addListener(Consumer<ClusterConfig> listener) {
    listeners.add(listener);
    listener.accept(config);
    return () -> removeListener(listener);
  }

  private synchronized void removeListener(Consumer<ClusterConfig> listener) {
    listeners.remove(listener);
  }

  public synchronized void merge(PlacementMap updates) {
    ClusterConfig merged = config.withPlacementMap(updates);
    if (!merged.equals(config)) {
      listeners.forEach(listener -> listener.accept(merged));
      config = merged;
      digest = merged.getPlacementMap().computeDigest();
    }
  }
}
