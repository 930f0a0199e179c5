package io.cellgate.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.server.config.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** An engine that cannot be opened stops only its own replica. */
class EngineOpenErrorIT {
  private static final String ID = "shard-0-c-0";
  private static final String NEIGHBOR_ID = "shard-1-c-0";

  @Test
  void nodeRunsWithAnEngineOfAnUnknownFormatOrOnAFullDisk() throws IOException {
    try (TestCluster cluster = TestCluster.start(2)) {
      Path engine = cluster.getEngineDirectory(ID);
      cluster.kill(ID);
      String pointer = Files.readString(engine.resolve("ACTIVE")).replace("engine 1", "engine 3");
      Files.writeString(engine.resolve("ACTIVE"), pointer);
      cluster.startStopped();
      waitUntilOnlyNeighborRuns(cluster, "unknown format version");
      assertThat(engine.resolve("ACTIVE")).hasContent(pointer);

      cluster.kill(ID);
      DurableFiles.deleteTree(engine);
      // Each write to this device fails with ENOSPC.
      Path temporaryPointer = Files.createDirectory(engine).resolve("ACTIVE.tmp");
      Files.createSymbolicLink(temporaryPointer, Path.of("/dev/full"));
      cluster.startStopped();
      waitUntilOnlyNeighborRuns(cluster, "until its disk has free space");

      Files.delete(temporaryPointer);
      waitUntilVerified(cluster, ID);
    }
  }

  private static void waitUntilOnlyNeighborRuns(TestCluster cluster, String expectedProblem) {
    waitUntilVerified(cluster, NEIGHBOR_ID);
    Waiting.waitUntil(
        "the replica reports: " + expectedProblem,
        () -> cluster.getStatus().getReplica(ID).problem().contains(expectedProblem));
  }

  private static void waitUntilVerified(TestCluster cluster, String replicaId) {
    Waiting.waitUntil(
        replicaId + " is verified",
        () -> {
          var state = cluster.getStatus().getReplica(replicaId).state();
          return state != null && state.replication().verified();
        });
  }
}
