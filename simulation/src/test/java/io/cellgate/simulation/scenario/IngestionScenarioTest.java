package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.SimulatedIngestion;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.runtime.SimulatedEngineFiles;
import io.cellgate.simulation.workload.IngestionProgram;
import io.cellgate.storage.MemoryEngine;
import io.cellgate.storage.Write;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Table files are logged as fragments. After each test, every replica must equal the model. */
final class IngestionScenarioTest extends Scenario {
  private static final int MAX_ENTRY_BYTES = 128;
  private static final int MESSAGE_BYTES = 256;

  private SimulatedIngestion ingestion;

  IngestionScenarioTest() {
    super(createConfig(MAX_ENTRY_BYTES, MESSAGE_BYTES));
  }

  @BeforeEach
  void createIngestion() {
    ingestion = new SimulatedIngestion(cluster, scheduler, new SplittableRandom(1), 0);
  }

  private void commitSteps() {
    simulation.waitUntilSolved(ingestion::findUnfinishedWork);
  }

  private void compareReplicas() {
    ingestion.addComparison();
    commitSteps();
  }

  /** Compares before and after all entries have left the history. */
  @AfterEach
  void compareAllReplicas() {
    heal();
    compareReplicas();
    runForMillis(10_000);
    compareReplicas();
  }

  @Test
  void fileReplacesEarlierWritesThatAreStillInTheHistory() {
    ingestion.addWrites(0, 20, /* deletes= */ false);
    ingestion.addFile(10, 30);
    ingestion.addWait();
  }

  @Test
  void earlierDiscardDeletesNeitherAFileNorAWriteAfterTheWait() {
    ingestion.addFile(0, 20);
    ingestion.addDiscard();
    ingestion.addFile(10, 30);
    ingestion.addWait();
    compareReplicas();
    runForMillis(10_000);
    compareReplicas();

    ingestion.addDiscard();
    ingestion.addWait();
    ingestion.addWrites(0, 5, /* deletes= */ false);
  }

  @Test
  void scanFindsAFileWhereItHadFoundOnlyTombstones() {
    ingestion.addWrites(0, 300, /* deletes= */ false);
    ingestion.addWrites(0, 300, /* deletes= */ true);
    compareReplicas();

    ingestion.addFile(0, 20);
    ingestion.addWait();
  }

  @Test
  void corruptedFileIsRefusedBeforeItIsLogged() {
    byte[] file =
        MemoryEngine.encodeTableFile(
            List.of(new Write(IngestionProgram.createKey(1), new byte[8])));
    file[file.length - 6] ^= 1;
    ingestion.addInvalidFile(file);
    ingestion.addWait();
    commitSteps();

    assertThat(ingestion.findRefusal()).hasMessageContaining("corrupted table file");
    assertThat(cluster.getCounters().getCounter("node_ingested_bytes_total").sum()).isZero();
  }

  @Test
  void fileWithAKeyOutsideItsRangeIsRefused() {
    ingestion.addInvalidFile(
        MemoryEngine.encodeTableFile(List.of(new Write(new byte[] {120}, new byte[0]))));
    commitSteps();

    assertThat(ingestion.findRefusal()).hasMessageContaining("outside its declared range");
  }

  @Test
  void replicaServesOtherKeysWhileItRetriesAFile() {
    HostedReplica follower = getReplica(0, 2);
    addFault(follower.getEngineFiles().failIngestions());
    ingestion.addFile(0, 20);
    commitSteps();
    run("a", planWrite(X));
    runForMillis(500);

    assertThat(follower.findStatus().lagNanos()).isLessThan(MILLISECONDS.toNanos(400));
    ingestion.addWait();
  }

  @Test
  void replicaThatLacksAFileServesNoCutAfterTheWait() {
    addFault(getReplica(0, 2).getEngineFiles().failIngestions());
    ingestion.addFile(0, 20);
    ingestion.addWait();
    ingestion.addComparison();
    runForMillis(4000);

    assertThat(ingestion.findUnfinishedWork()).startsWith("[" + getReplica(0, 2) + "]");
  }

  @Test
  void crashLongAfterAFailedIngestionLosesNoFile() {
    addFault(getReplica(0, 2).getEngineFiles().failIngestions());
    ingestion.addFile(0, 20);
    commitSteps();
    // Long enough for a flush. Writes could be fragmented, and would then stop the replica.
    runForMillis(120_000);
    getNode(0, 2).crash();
    ingestion.addWait();
  }

  @Test
  void replayAfterAPowerLossKeepsLaterDeletions() {
    ingestion.addFile(0, 20);
    ingestion.addWait();
    ingestion.addWrites(5, 10, /* deletes= */ true);
    commitSteps();
    cluster.getNodes().forEach(SimulatedNode::losePower);
  }

  @Test
  void fullDisksDelayFiles() {
    for (int index : List.of(0, 3)) {
      SimulatedEngineFiles files = getReplica(0, index).getEngineFiles();
      files.setFull(true);
      addFault(() -> files.setFull(false));
    }
    ingestion.addFile(0, 20);
    ingestion.addFile(20, 40);
    ingestion.addWait();
    runForMillis(5000);
  }

  @Test
  void wipedAndMovedReplicasGetFilesFromCopiesAndFromTheLog() {
    ingestion.addFile(0, 20);
    commitSteps();
    truncateLog();
    getNode(0, 1).wipeData();
    getNode(0, 1).start();
    SimulatedNode target = cluster.addNode("c");
    cluster.getPlacement().proposeMove(getReplica(0, 4), target);
    for (int first = 20; first < 200; first += 20) {
      ingestion.addFile(first, first + 20);
    }
    ingestion.addWait();
    simulation.waitUntilSolved(() -> cluster.getNodes(0).contains(target) ? null : "no move");
    runForMillis(5000);
  }
}
