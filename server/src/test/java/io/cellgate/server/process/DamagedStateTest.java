package io.cellgate.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DamagedStateTest {
  @TempDir Path directory;

  private DamagedState restartAndMoveAside(String content) throws IOException {
    Path state = Files.createDirectory(directory.resolve("state"));
    Files.writeString(state.resolve("log"), content);
    DamagedState damagedState = new DamagedState(state);
    damagedState.moveAside();
    return damagedState;
  }

  @Test
  void onlyTheDataOfARebuiltReplicaReplacesEarlierDamagedData() throws IOException {
    restartAndMoveAside("complete");
    DamagedState damagedState = restartAndMoveAside("partly rebuilt");
    assertThat(directory.resolve("damaged/log")).hasContent("complete");

    damagedState.markRebuilt();
    restartAndMoveAside("rebuilt");
    assertThat(directory.resolve("damaged/log")).hasContent("rebuilt");
    assertThat(directory.resolve("discarded")).doesNotExist();
  }
}
