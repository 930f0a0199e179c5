package io.cellgate.server.process;

import io.cellgate.core.error.CheckedFiles;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.core.version.VersionState;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ChecksummedFile;
import io.cellgate.server.config.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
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
   * Loads {@code version} from {@code dataDirectory}, and stores its later changes there.
   *
   * @param isNewCluster whether this is a node's first start after the creation of its cluster
   * @throws CommandException if this build must not open {@code dataDirectory}
   */
  static void attachVersion(
      ClusterVersion version, DataDirectory dataDirectory, boolean isNewCluster)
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
      throw new CommandException(
          "%s is at cluster version %d, and this release supports %s; upgrade to the release between them, and run 'cluster finalize-upgrade'"
              .formatted(directory, stored.active(), build));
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
        directory.markFinalized();
      }
    } catch (CommandException e) {
      if (state.required() > state.oldest()) {
        throw new IOException(e.getMessage(), e);
      }
      // The oldest version enables no format, so a full disk need not stop the process.
      LOGGER.warn("Cannot store the cluster version: {}", e.getMessage());
    }
  }
}
