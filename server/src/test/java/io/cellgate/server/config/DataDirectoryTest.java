package io.cellgate.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path root;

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
