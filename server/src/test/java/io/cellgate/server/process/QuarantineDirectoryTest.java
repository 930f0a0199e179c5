package io.cellgate.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class QuarantineDirectoryTest {
  @TempDir Path directory;

  private QuarantineDirectory restartAndQuarantine(String content) throws IOException {
    Path state = Files.createDirectory(directory.resolve("state"));
    Files.writeString(state.resolve("log"), content);
    QuarantineDirectory quarantine = new QuarantineDirectory(state);
    quarantine.quarantineContents();
    return quarantine;
  }

  @Test
  void onlyTheDataOfARebuiltReplicaReplacesEarlierDamagedData() throws IOException {
    restartAndQuarantine("complete");
    QuarantineDirectory quarantine = restartAndQuarantine("partly rebuilt");
    assertThat(directory.resolve("damaged/log")).hasContent("complete");

    quarantine.markRebuilt();
    restartAndQuarantine("rebuilt");
    assertThat(directory.resolve("damaged/log")).hasContent("rebuilt");
    assertThat(directory.resolve("discarded")).doesNotExist();
  }
}
