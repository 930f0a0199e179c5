package io.cellgate.server.process;

import static io.cellgate.server.process.QuarantineReclaimer.RebuildPhase.COPYING_OR_VERIFIED;
import static io.cellgate.server.process.QuarantineReclaimer.RebuildPhase.WAITING_FOR_DISK_SPACE;
import static io.cellgate.server.process.QuarantineReclaimer.RebuildPhase.WAITING_FOR_PRIMARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.ReplicationStatus;
import io.cellgate.replication.copy.CopyStatus;
import io.cellgate.server.process.QuarantineReclaimer.RebuildPhase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class QuarantineReclaimerTest {
  private static final ReplicaSpec FIRST = new ReplicaSpec("shard-0-a-0", "a", 0, "node-a-0");
  private static final ReplicaSpec SECOND = new ReplicaSpec("shard-1-a-0", "a", 1, "node-a-0");

  @TempDir Path directory;

  @BeforeEach
  void quarantineNode() throws IOException {
    Files.writeString(Files.createDirectories(directory.resolve("state/log")).resolve("1.log"), "");
    createEngines();
    new QuarantineDirectory(directory.resolve("state")).quarantineContents();
    createEngines();
  }

  private void createEngines() throws IOException {
    for (ReplicaSpec spec : List.of(FIRST, SECOND)) {
      Files.writeString(Files.createDirectories(getEngine("state", spec)).resolve("ACTIVE"), "");
    }
  }

  private Path getEngine(String parentName, ReplicaSpec spec) {
    return NodeEngines.getDirectory(directory.resolve(parentName), spec);
  }

  private QuarantineReclaimer createReclaimer(ReplicaSpec... replaceableSpecs) {
    return new QuarantineReclaimer(
        directory.resolve("state"),
        specs -> specs.stream().filter(List.of(replaceableSpecs)::contains).toList());
  }

  @Test
  void copyThatLacksSpaceDeletesOnlyTheEnginesThatTheirShardsCanReplace() {
    createReclaimer(SECOND)
        .reclaimSpace(Map.of(FIRST, WAITING_FOR_DISK_SPACE, SECOND, COPYING_OR_VERIFIED), false);

    assertThat(getEngine("damaged", FIRST)).isNotEmptyDirectory();
    assertThat(getEngine("damaged", SECOND)).doesNotExist();
    assertThat(getEngine("state", SECOND)).isNotEmptyDirectory();
  }

  @Test
  void fullDiskKeepsTheEngineOfAShardWithoutAPrimary() throws IOException {
    new QuarantineDirectory(getEngine("state", SECOND)).quarantineContents();
    createReclaimer(FIRST, SECOND)
        .reclaimSpace(Map.of(FIRST, WAITING_FOR_PRIMARY, SECOND, COPYING_OR_VERIFIED), true);

    assertThat(getEngine("damaged", FIRST)).isNotEmptyDirectory();
    assertThat(getEngine("damaged", SECOND)).doesNotExist();
    assertThat(getEngine("state", SECOND).resolveSibling("damaged")).doesNotExist();
  }

  @Test
  void logIsDeletedOnlyOnceAllReplicasAreReplaceable() {
    Path log = directory.resolve("damaged/log");
    var phases = Map.of(FIRST, WAITING_FOR_DISK_SPACE, SECOND, COPYING_OR_VERIFIED);
    createReclaimer(FIRST, SECOND).reclaimSpace(Map.of(FIRST, WAITING_FOR_DISK_SPACE), false);
    assertThat(log).as("the second replica does not run").isNotEmptyDirectory();

    createReclaimer(SECOND).reclaimSpace(phases, false);
    assertThat(log).as("the first shard has lost replicas since").isNotEmptyDirectory();

    createReclaimer(FIRST, SECOND).reclaimSpace(phases, false);
    assertThat(log).doesNotExist();
  }

  @Test
  void nothingIsDeletedWhileTheDiskHasSpace() {
    createReclaimer(FIRST, SECOND)
        .reclaimSpace(Map.of(FIRST, COPYING_OR_VERIFIED, SECOND, COPYING_OR_VERIFIED), false);

    assertThat(getEngine("damaged", FIRST)).isNotEmptyDirectory();
    assertThat(getEngine("damaged", SECOND)).isNotEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0})
  void copyThatLacksSpaceDeletesAnEngineOnlyIfItsShardHasAPrimary(int primaryIndex) {
    var replication =
        new ReplicationStatus(1, primaryIndex, false, true, false, 0, 0, 0, "", "", Map.of());
    var copy = new CopyStatus(CopyStatus.Phase.WAITING_FOR_DISK_SPACE, "", 0, 1, 0, -1);

    createReclaimer(FIRST)
        .reclaimSpace(Map.of(FIRST, RebuildPhase.fromProgress(replication, copy)), true);

    assertThat(Files.exists(getEngine("damaged", FIRST))).isEqualTo(primaryIndex < 0);
  }
}
