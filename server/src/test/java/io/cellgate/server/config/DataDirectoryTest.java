package io.cellgate.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"router-a-0/lock", "router-a-0.instance", "router-a-0.create"})
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void rootWritesNoFileForAProcessOfAnotherUser(String ownedFile) throws IOException {
    ClusterConfig config = TestConfigs.createConfig(root, 1);
    DataDirectory directory = new DataDirectory(config, "router-a-0");
    Path file = config.getDataRoot().resolve(ownedFile);
    DurableFiles.writeFile(file, "");
    Files.setAttribute(file, "unix:uid", 65534);

    assertThatThrownBy(directory::acquire).hasMessageContaining("start router-a-0 as that user");
    assertThat(directory.getPath().resolve("identity.json")).doesNotExist();
  }

  @Test
  void processThatHasNotWrittenItsPidIsNotTakenForItsPredecessor() throws IOException {
    DataDirectory directory = new DataDirectory(TestConfigs.createConfig(root, 1), "router-a-0");
    Path lockFile = Files.createDirectories(directory.getPath()).resolve("lock");
    Files.writeString(lockFile, "123");
    Files.writeString(lockFile.resolveSibling("listening"), "123");
    try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.WRITE)) {
      var _ = channel.lock(1, Long.MAX_VALUE - 1, false);
      assertThat(directory.findPid()).isNull();
      assertThat(directory.isListening()).isFalse();
    }
  }
}
