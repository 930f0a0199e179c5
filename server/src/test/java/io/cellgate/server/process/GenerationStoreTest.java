package io.cellgate.server.process;

import static io.cellgate.transport.netty.ClusterGeneration.INITIAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.server.CommandException;
import io.cellgate.transport.netty.ClusterGeneration;
import io.cellgate.transport.netty.GenerationState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class GenerationStoreTest {
  private static final ClusterGeneration FIRST = new ClusterGeneration(5000, -7);
  private static final ClusterGeneration SECOND = new ClusterGeneration(10_000, 3);

  @TempDir private Path directory;
  private boolean isVerified = true;

  @Test
  void eachStepAcceptsPeersThatAreOneStepAway() {
    GenerationStore store = startProcess(INITIAL);
    GenerationState before = store.getState();
    store.prepareGeneration(INITIAL, FIRST);
    GenerationState prepared = store.getState();
    store.activateGeneration(FIRST);
    GenerationState active = store.getState();

    assertThat(before.acceptsPeer(prepared) && prepared.acceptsPeer(before)).isTrue();
    assertThat(active.acceptsPeer(prepared) && prepared.acceptsPeer(active)).isTrue();
    assertThat(active.acceptsPeer(before) || before.acceptsPeer(active)).isFalse();
  }

  @Test
  void processThatMissedTheRecoveryJoinsUnverified() {
    assertThat(startProcess(FIRST).getState()).isEqualTo(GenerationState.createActive(FIRST));
    assertThat(isVerified).isFalse();
  }

  @Test
  void processThatPreparedStaysVerifiedAndIgnoresAnOlderTopologyFile() {
    startProcess(INITIAL).prepareGeneration(INITIAL, FIRST);

    assertThat(startProcess(FIRST).getState().active()).isEqualTo(FIRST);
    assertThat(startProcess(INITIAL).getState().active()).isEqualTo(FIRST);
    assertThat(isVerified).isTrue();
  }

  @Test
  void repeatedCommandContinuesFromAGenerationThatWasOnlyPrepared() {
    GenerationStore store = startProcess(INITIAL);
    store.prepareGeneration(INITIAL, FIRST);
    store.prepareGeneration(FIRST, SECOND);

    assertThat(store.getState()).isEqualTo(new GenerationState(FIRST, SECOND));
  }

  @Test
  void runningProcessSkipsNoGeneration() {
    GenerationStore store = startProcess(INITIAL);

    assertThatThrownBy(() -> store.prepareGeneration(FIRST, SECOND))
        .isInstanceOf(CommandException.class);
    assertThatThrownBy(() -> store.activateGeneration(FIRST)).isInstanceOf(CommandException.class);
    assertThat(store.getState()).isEqualTo(GenerationState.INITIAL);
  }

  @Test
  void corruptedFileMakesOneStartUnverified() throws IOException {
    Files.writeString(directory.resolve("generation.json"), "{");
    startProcess(INITIAL);
    assertThat(isVerified).isFalse();

    isVerified = true;
    startProcess(INITIAL);
    assertThat(isVerified).isTrue();
  }

  private GenerationStore startProcess(ClusterGeneration configured) {
    return new GenerationStore(
        directory, ClusterGeneration.parse(configured.toString()), () -> isVerified = false);
  }
}
