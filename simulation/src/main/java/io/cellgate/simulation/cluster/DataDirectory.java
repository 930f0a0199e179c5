package io.cellgate.simulation.cluster;

import io.cellgate.simulation.runtime.SimulatedDisk;
import io.cellgate.simulation.runtime.SimulatedEngineFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A node's data directory: its log, and the engine of each replica that it has hosted. */
public record DataDirectory(SimulatedDisk log, List<SimulatedEngineFiles> engines) {
  public DataDirectory {
    engines = new ArrayList<>(engines);
  }

  static DataDirectory createEmpty(int replicaCount) {
    return new DataDirectory(
        new SimulatedDisk(),
        Stream.generate(SimulatedEngineFiles::new).limit(replicaCount).toList());
  }

  /** Returns the engine of the node's replica {@code index}, which is empty if it is new here. */
  public SimulatedEngineFiles getEngine(int index) {
    while (engines.size() <= index) {
      engines.add(new SimulatedEngineFiles());
    }
    return engines.get(index);
  }

  DataDirectory withEmptyEngine(int index) {
    List<SimulatedEngineFiles> newEngines = new ArrayList<>(engines);
    newEngines.set(index, new SimulatedEngineFiles());
    return new DataDirectory(log, newEngines);
  }

  public void setFull(boolean full) {
    log.setFull(full);
    engines.forEach(engine -> engine.setFull(full));
  }

  public DataDirectory createBackup() {
    return new DataDirectory(
        log.createBackup(), engines.stream().map(SimulatedEngineFiles::createBackup).toList());
  }
}
