package io.cellgate.server.process;

import io.cellgate.core.error.CheckedFiles;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.core.version.VersionState;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.OlderProcess;
import io.cellgate.server.config.ChecksummedFile;
import io.cellgate.server.config.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a process's {@link ClusterVersion} in {@code version.json}. */
final class VersionFile implements ClusterVersion.Store {
  private static final Logger LOGGER = LoggerFactory.getLogger(VersionFile.class);

  private record Versions(int required, int active) {}

  private final DataDirectory directory;
  private final ChecksummedFile<Versions> file;

  private VersionFile(DataDirectory directory) {
    this.directory = directory;
    file = new ChecksummedFile<>(directory.getPath().resolve("version.json"), Versions.class);
  }

  /**
   * Loads {@code version} from {@code dataDirectory}, and stores its later changes there. A
   * directory below the oldest version that this build writes is raised to that version, which
   * needs a cluster in which no process runs at the earlier one.
   *
   * @param isNewCluster whether this is a node's first start after the creation of its cluster
   * @param findOlderProcess returns a running process below this build's oldest version
   * @throws CommandException if this build must not open {@code dataDirectory}
   */
  static void attachVersion(
      ClusterVersion version,
      DataDirectory dataDirectory,
      boolean isNewCluster,
      Supplier<Optional<OlderProcess>> findOlderProcess)
      throws IOException {
    Path directory = dataDirectory.getPath();
    VersionFile store = new VersionFile(dataDirectory);
    VersionState build = version.getState();
    Versions stored = store.file.read();
    if (stored == null) {
      boolean predatesVersions =
          !CheckedFiles.isPresent(store.file.path())
              && CheckedFiles.isPresent(directory.resolve("state"));
      int initial = isNewCluster ? build.newest() : VersionState.UNKNOWN;
      int active = predatesVersions ? ClusterVersion.FIRST : initial;
      stored = new Versions(active, active);
    }
    if (stored.required() > build.newest()) {
      throw new CommandException(
          "%s was finalized at cluster version %d, and this release supports %s; start the newer release"
              .formatted(directory, stored.required(), build));
    }
    if (stored.active() != VersionState.UNKNOWN && stored.active() < build.oldest()) {
      Optional<OlderProcess> older = findOlderProcess.get();
      if (older.isPresent()) {
        throw new CommandException(
            "%s runs at cluster version %d, and this release supports %s. %s is unchanged. Either run 'cluster finalize-upgrade' with the previous release first, or stop every process before starting this release"
                .formatted(older.get().id(), older.get().activeVersion(), build, directory));
      }
      LOGGER.info(
          "Raising {} from cluster version {} to {}", directory, stored.active(), build.oldest());
      stored = new Versions(Math.max(stored.required(), build.oldest()), build.oldest());
    }
    version.raiseVersions(stored.required(), stored.active());
    store.writeState(version.getState());
    version.setStore(store);
  }

  @Override
  public void writeState(VersionState state) throws IOException {
    try {
      file.writeIfChanged(new Versions(state.required(), state.active()));
      if (state.required() >= ClusterVersion.VERSION_8) {
        directory.markFinalized(state.required());
      }
    } catch (CommandException e) {
      if (state.required() != VersionState.UNKNOWN) {
        throw new IOException(e.getMessage(), e);
      }
      // A directory without a version has no data yet, so a full disk need not stop the process.
      LOGGER.warn("Cannot store the cluster version: {}", e.getMessage());
    }
  }
}
