package io.cellgate.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.version.ClusterVersion;
import io.cellgate.core.version.VersionState;
import io.cellgate.server.admin.OlderProcess;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.TestConfigs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionFileTest {
  private DataDirectory dataDirectory;
  private Path directory;
  private Optional<OlderProcess> olderProcess = Optional.empty();

  @BeforeEach
  void createDirectory(@TempDir Path root) throws IOException {
    dataDirectory = new DataDirectory(TestConfigs.createConfig(root, 1), "node-a-0");
    directory = Files.createDirectories(dataDirectory.getPath());
  }

  /** 7db1afcd refuses a file of a version above 2, and 1750bcff one above 3. */
  @Test
  void requiredVersionIsAlsoInTheIdentityFile() throws IOException {
    dataDirectory.acquire();
    ClusterVersion version = startBuild(7, 8, false);
    assertThat(directory.resolve("identity.json")).content().contains("\"version\" : 2");

    version.raiseVersions(8, VersionState.UNKNOWN);

    assertThat(directory.resolve("identity.json")).content().contains("\"version\" : 3");
    dataDirectory.requireSameCluster();

    startBuild(8, 9, false).raiseVersions(9, VersionState.UNKNOWN);
    Files.delete(directory.resolve("version.json"));
    Files.createDirectory(directory.resolve("state"));
    startBuild(8, 9, false);

    assertThat(directory.resolve("identity.json")).content().contains("\"version\" : 4");
    dataDirectory.requireSameCluster();
  }

  @Test
  void newClusterStartsAtTheNewestVersion() throws IOException {
    assertThat(startBuild(7, 8, true).isActive(8)).isTrue();
  }

  @Test
  void emptyDiskActivatesNothingAndConnectsToEitherVersion() throws IOException {
    startBuild(7, 8, false);
    Files.createDirectory(directory.resolve("state"));
    VersionState state = startBuild(7, 8, false).getState();

    assertThat(state.active()).isEqualTo(VersionState.UNKNOWN);
    assertThat(state.isCompatibleWith(new VersionState(7, 7, 7, 7))).isTrue();
    assertThat(state.isCompatibleWith(new VersionState(8, 9, 8, 8))).isTrue();
    assertThat(state.isCompatibleWith(new VersionState(8, 9, 9, 8))).isFalse();
    assertThat(state.isCompatibleWith(new VersionState(6, 7, 6, 6))).isFalse();
  }

  @Test
  void rollbackIsPossibleUntilTheVersionIsRequired() throws IOException {
    startBuild(7, 7, true);
    assertThat(startBuild(7, 8, false).isActive(8)).isFalse();
    startBuild(7, 7, false);
    startBuild(7, 8, false).raiseVersions(8, VersionState.UNKNOWN);

    assertThat(startBuild(7, 8, false).isActive(8)).isFalse();
    assertThatThrownBy(() -> startBuild(7, 7, false))
        .hasMessageContaining("finalized at cluster version 8");
  }

  @Test
  void dataWithoutAVersionFileIsRaisedToTheOldestVersion() throws IOException {
    Files.createDirectory(directory.resolve("state"));

    assertThat(startBuild(8, 9, false).getState()).isEqualTo(new VersionState(8, 9, 8, 8));
  }

  @Test
  void unfinalizedDirectoryIsRaisedOnlyOnceNoProcessRunsAtItsVersion() throws IOException {
    startBuild(7, 7, true);
    olderProcess = Optional.of(new OlderProcess("node-b-0", 7));

    assertThatThrownBy(() -> startBuild(8, 9, false))
        .hasMessageContaining("node-b-0 runs at cluster version 7");
    assertThat(startBuild(7, 7, false).getState()).isEqualTo(new VersionState(7, 7, 7, 7));

    olderProcess = Optional.empty();

    assertThat(startBuild(8, 9, false).getState()).isEqualTo(new VersionState(8, 9, 8, 8));
    assertThatThrownBy(() -> startBuild(7, 7, false))
        .hasMessageContaining("finalized at cluster version 8");
    assertThat(startBuild(7, 8, false).isActive(8)).isTrue();
  }

  @Test
  void versionThatCannotBeStoredIsNotActive() {
    ClusterVersion version = new ClusterVersion(7, 8);
    version.setStore(_ -> {
      throw new IOException("disk full");
    });

    assertThatThrownBy(() -> version.raiseVersions(8, 8)).hasMessage("disk full");
    assertThat(version.isActive(8)).isFalse();
  }

  private ClusterVersion startBuild(int oldest, int newest, boolean isNewCluster)
      throws IOException {
    ClusterVersion version = new ClusterVersion(oldest, newest);
    VersionFile.attachVersion(version, dataDirectory, isNewCluster, () -> olderProcess);
    return version;
  }
}
