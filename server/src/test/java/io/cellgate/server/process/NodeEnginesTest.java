package io.cellgate.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeEnginesTest {
  private static final long CLUSTER_ID = 1;
  private static final List<ReplicaSpec> SPECS =
      List.of(
          new ReplicaSpec("shard-0-a-0", "a", 0, "node-a-0"),
          new ReplicaSpec("shard-1-a-0", "a", 1, "node-a-0"));

  @TempDir Path state;

  @BeforeEach
  void createEngines() {
    openEngines(CLUSTER_ID);
  }

  private void openEngines(long clusterId) {
    try (NodeEngines engines =
        new NodeEngines(state, clusterId, SPECS.size(), 8 << 20, new SlowDiskFault())) {
      engines.requireEnginesBesideLog(SPECS, SPECS);
      assertThat(engines.openAll(SPECS)).isEmpty();
      SPECS.forEach(engines::adoptEngine);
    }
  }

  private void deleteAllEngines() throws IOException {
    try (NodeEngines engines =
        new NodeEngines(state, CLUSTER_ID, 2, 8 << 20, new SlowDiskFault())) {
      engines.openAll(SPECS);
      for (ReplicaSpec spec : SPECS) {
        engines.deleteEngine(spec);
      }
    }
  }

  private void createLogSegment() throws IOException {
    Files.createFile(Files.createDirectory(state.resolve("log")).resolve("0000000000000001.log"));
  }

  private Path getDirectory(int shard) {
    return NodeEngines.getDirectory(state, SPECS.get(shard));
  }

  private void assertRefused(long clusterId, String message) {
    assertThatThrownBy(() -> openEngines(clusterId))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining(message);
  }

  @Test
  void engineOfAnotherClusterIsRefused() {
    assertRefused(2, "belongs to another cluster or shard");
    openEngines(CLUSTER_ID);
  }

  @Test
  void engineOfAnotherShardIsRefused() throws IOException {
    Files.move(getDirectory(1), state.resolve("moved"));
    Files.move(getDirectory(0), getDirectory(1));
    assertRefused(CLUSTER_ID, "belongs to another cluster or shard");
  }

  @Test
  void engineWithAMissingOrCorruptedOwnerIsAdopted() throws IOException {
    Path corrupted = getDirectory(0).resolve("OWNER");
    Path missing = getDirectory(1).resolve("OWNER");
    String content = Files.readString(corrupted);
    Files.writeString(corrupted, content.replace("shard 0", "shard 1"));
    Files.delete(missing);
    openEngines(CLUSTER_ID);
    assertThat(corrupted).hasContent(content);
    assertThat(missing).exists();
  }

  @Test
  void logWithoutAnyEngineIsRefusedAtEveryStart() throws IOException {
    createLogSegment();
    Files.move(state.resolve("replicas"), state.resolve("unmounted"));
    assertRefused(CLUSTER_ID, "has a log, but no replica's engine");
    assertRefused(CLUSTER_ID, "has a log, but no replica's engine");

    Files.move(state.resolve("unmounted"), state.resolve("replicas"));
    openEngines(CLUSTER_ID);
  }

  @Test
  void engineOfAnotherNodeDoesNotPreventTheMarkerOfTheLastDeletion() throws IOException {
    createLogSegment();
    Files.createDirectories(state.resolve("replicas/shard-0-b-0/engine"));

    deleteAllEngines();

    openEngines(CLUSTER_ID);
    assertThat(getDirectory(0)).isNotEmptyDirectory();
  }

  @Test
  void nodeThatHasDeletedItsLastEngineStartsUntilItHasAnother() throws IOException {
    createLogSegment();
    deleteAllEngines();
    assertThat(NodeEngines.hasAnyEngine(state)).isFalse();

    openEngines(CLUSTER_ID);

    Files.move(state.resolve("replicas"), state.resolve("unmounted"));
    assertRefused(CLUSTER_ID, "has a log, but no replica's engine");
  }
}
