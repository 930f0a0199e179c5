package io.cellgate.cli;

import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a cluster. */
public final class ClusterLocator {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "The directory of a local cluster.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The topology file of a deployed cluster.")
  private @Nullable Path configFile;

  public boolean isLocal() {
    return dataDirectory != null;
  }

  /**
   * Returns the present processes and replicas. A deployed cluster is asked for them, as the
   * operator.
   */
  public ClusterConfig loadConfig() {
    ClusterConfig config = loadStoredConfig();
    if (isLocal()) {
      return config;
    }
    try (ClusterAdmin admin = new ClusterAdmin(config)) {
      return admin.refreshConfig();
    }
  }

  /** Returns what the files on this machine know. */
  public ClusterConfig loadStoredConfig() {
    if (dataDirectory == null && configFile != null) {
      return PlacementFile.readWithTopology(configFile);
    }
    if (dataDirectory == null || configFile != null) {
      throw new CommandException(
          "give either --data-dir DIR (a local cluster) or --config FILE (a deployed one)");
    }
    Path file = dataDirectory.resolve(ClusterConfig.LOCAL_FILE_NAME);
    if (!Files.exists(file)) {
      throw new CommandException(
          dataDirectory
              + " holds no cluster; create one with: cellgate cluster up --data-dir "
              + dataDirectory);
    }
    return PlacementFile.readWithTopology(file);
  }
}
