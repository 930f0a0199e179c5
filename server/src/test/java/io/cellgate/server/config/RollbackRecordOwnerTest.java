package io.cellgate.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cellgate.server.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Root starts a node whose data directory belongs to another account. */
@EnabledIfSystemProperty(named = "user.name", matches = "root")
class RollbackRecordOwnerTest {
  @TempDir Path directory;
  private DataDirectory dataDirectory;
  private Path recordDirectory;

  @BeforeEach
  void createDirectories() throws IOException {
    dataDirectory =
        new DataDirectory(
            TestConfigs.createConfig(directory, 1, NodeLayout.NODE_PER_REPLICA), "shard-0-a-0");
    Path lockFile = dataDirectory.getPath().resolve("lock");
    DurableFiles.writeFile(lockFile, "");
    recordDirectory = dataDirectory.createRollbackRecordDirectory();
    assumeTrue(recordDirectory.startsWith("/dev/shm"));
    Files.setAttribute(lockFile, "unix:uid", 65534);
  }

  @AfterEach
  void deleteRollbackRecord() {
    dataDirectory.deleteRollbackRecord();
  }

  @Test
  void refusedStartLeavesNoRecordDirectory() {
    dataDirectory.deleteRollbackRecord();
    assertThatThrownBy(dataDirectory::createRollbackRecordDirectory)
        .isInstanceOf(CommandException.class);
    assertThat(recordDirectory).doesNotExist();
  }

  @Test
  void refusedStartKeepsExistingRecordDirectory() {
    assertThatThrownBy(dataDirectory::createRollbackRecordDirectory)
        .hasMessageContaining("belongs to another user");
    assertThat(recordDirectory).exists();
  }
}
