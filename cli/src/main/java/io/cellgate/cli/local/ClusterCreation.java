package io.cellgate.cli.local;

import io.cellgate.core.version.ClusterVersion;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.OlderProcess;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import java.nio.file.Files;
import java.util.Collection;
import java.util.List;

/**
 * The explicit, one-time creation of a cluster's nodes. Without it, five empty disks wait forever
 * instead of starting an empty shard, so that losing data never looks like a new cluster.
 */
public final class ClusterCreation {

  private ClusterCreation() {}

  /**
   * Refuses if running processes form a cluster of an older version. A new node would spread its
   * own version, which ends the rollback and cuts off the older release.
   */
  public static void requireNoOlderCluster(ClusterConfig config, Collection<String> ids) {
    String localId =
        ids.stream().filter(id -> !config.getProcess(id).isRouter()).findFirst().orElse(null);
    if (localId == null) {
      return;
    }
    OlderProcess.findProcess(config, localId, ClusterVersion.PROCESS.getState().newest())
        .ifPresent(process -> {
          throw new CommandException(
              "%s already runs this cluster at version %d; a cluster is created only once, and 'cluster start' rebuilds an empty node"
                  .formatted(process.id(), process.activeVersion()));
        });
  }

  /** Lets the nodes among {@code ids} form new shards at their next start. */
  public static void markNodes(ClusterConfig config, Collection<String> ids) {
    List<DataDirectory> directories =
        ids.stream()
            .filter(id -> !config.getProcess(id).isRouter())
            .map(id -> new DataDirectory(config, id))
            .toList();
    for (DataDirectory directory : directories) {
      directory.requireSameUser();
      if (Files.exists(directory.getPath()) && !Files.exists(directory.getCreationMarker())) {
        throw new CommandException(
            directory.getPath() + " already exists; a cluster is created only once");
      }
    }
    directories.forEach(directory -> DurableFiles.writeFile(directory.getCreationMarker(), ""));
  }
}
