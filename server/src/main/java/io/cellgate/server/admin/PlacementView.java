package io.cellgate.server.admin;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TopologyFile;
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
    setConfig(config.withPlacementMap(updates));
  }

  /**
   * Adopts the addresses that {@code cluster replace-node} has since written to the topology file.
   */
  public synchronized void readReplacements() {
    List<ProcessConfig> replacements =
        TopologyFile.readCurrent(config).getProcesses().stream()
            .filter(process ->
                config.getProcessIds().contains(process.id())
                    && process.generation() > config.getProcess(process.id()).generation())
            .toList();
    if (!replacements.isEmpty()) {
      setConfig(config.withProcesses(replacements));
    }
  }

  private void setConfig(ClusterConfig merged) {
    if (!merged.equals(config)) {
      listeners.forEach(listener -> listener.accept(merged));
      config = merged;
      digest = merged.getPlacementMap().computeDigest();
    }
  }
}
