package io.cellgate.cli.local;

import static java.util.Objects.requireNonNull;

import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.ProcessOwner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Claims a directory for a new local cluster, and undoes the creation on failure or on a signal.
 */
final class CreationRollback implements AutoCloseable {
  private final ClusterConfig config;
  private final Path claimFile;
  private final List<Path> createdPaths = new ArrayList<>();
  private final ShutdownGuard guard;
  private boolean cancelled;

  /** Refuses a directory in which a rollback would delete something that was there before. */
  CreationRollback(ClusterConfig config, boolean directoryExisted) {
    this.config = config;
    this.claimFile = config.getDataRoot().resolve("creating");
    createdPaths.addAll(
        List.of(
            config.getSecrets().directory(),
            ProcessOwner.getFile(config),
            claimFile,
            config.getFile()));
    for (String id : config.getProcessIds()) {
      DataDirectory directory = new DataDirectory(config, id);
      createdPaths.addAll(
          List.of(
              directory.getPath(),
              directory.getCreationMarker(),
              directory.getInstanceMarker(),
              requireNonNull(directory.getLogFile().getParent())));
    }
    for (Path path : createdPaths) {
      if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
        throw new CommandException(
            "cannot create a cluster: " + path + " already exists; use an empty directory");
      }
    }
    DurableFiles.createDirectories(config.getDataRoot());
    try {
      // Atomic, so that only one of two concurrent commands creates the cluster.
      Files.createFile(claimFile);
    } catch (IOException e) {
      throw new CommandException(
          "cannot create a cluster in " + config.getDataRoot() + ": " + e, e);
    }
    if (!directoryExisted) {
      createdPaths.add(config.getDataRoot());
    }
    guard = new ShutdownGuard();
  }

  void cancel() {
    cancelled = true;
    DurableFiles.deleteTree(claimFile);
  }

  @Override
  public void close() {
    guard.closeAfter(cancelled ? () -> {} : this::deleteCluster);
  }

  private void deleteCluster() {
    ProcessLauncher launcher = new ProcessLauncher(config);
    launcher.killProcesses(config.getProcessIds());
    launcher.releaseResources(config.getProcessIds());
    createdPaths.forEach(DurableFiles::deleteTree);
  }
}
