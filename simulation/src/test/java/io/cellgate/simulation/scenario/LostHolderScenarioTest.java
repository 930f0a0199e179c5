package io.cellgate.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.SimulatedExport;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Row;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The holders of an export's cut replace those that are lost. Every scan's rows are compared. */
class LostHolderScenarioTest extends Scenario {
  private SimulatedExport export;
  private HostedReplica primary;
  private HostedReplica firstInB;
  private HostedReplica replicaInA;
  private HostedReplica secondInB;
  private HostedReplica replicaInC;

  @BeforeEach
  void createExport() {
    export = new SimulatedExport(cluster, scheduler, new SplittableRandom(1), 0);
    primary = getReplica(0, 0);
    firstInB = getReplica(0, 1);
    replicaInA = getReplica(0, 2);
    secondInB = getReplica(0, 3);
    replicaInC = getReplica(0, 4);
  }

  @AfterEach
  void releaseCut() {
    heal();
    simulation.waitUntilIdle();
    export.releaseCut();
    simulation.waitUntilSolved(export::findRemainingReplica);
  }

  @Test
  void cutSurvivesTheSuccessiveLossOfEveryOriginalHolder() {
    startExport(replicaInA, secondInB, replicaInC);
    for (HostedReplica holder : List.of(replicaInA, secondInB, replicaInC)) {
      run("a", planWrite(X, Y));
      wipeReplica(holder);
      waitForHolders();
    }
    assertThat(countReceivedCuts()).isEqualTo(3);
  }

  @Test
  void siteThatWasDownAtTheStartGetsTheCutAndOutlastsTheOthers() {
    replicaInC.getNode().crash();
    startExport(replicaInA, secondInB);
    truncateLog();
    assertThat(export.getHolders()).containsExactly(replicaInA, secondInB);

    replicaInC.getNode().start();
    waitForHolders();
    wipeReplica(replicaInA);
    wipeReplica(secondInB);
    waitForHolders();
    assertThat(countReceivedCuts()).isEqualTo(3);
  }

  @Test
  void nothingIsCopiedWhileEverySiteHasAHolder() {
    startExport(replicaInA, secondInB, replicaInC);
    runForMillis(20_000);
    assertThat(countReceivedCuts()).isZero();
  }

  @Test
  void primaryIsTheSourceIfItIsTheLastHolder() {
    startExport(primary);
    waitForHolders();
    assertThat(export.getHolders()).containsExactly(primary, secondInB, replicaInC);
  }

  @Test
  void replicaWithAFullDiskLeavesTheCutToItsNeighbor() {
    secondInB.getEngineFiles().setFull(true);
    addFault(() -> secondInB.getEngineFiles().setFull(false));
    startExport(replicaInA, replicaInC);
    waitForHolders();
    assertThat(export.getHolders()).containsExactly(firstInB, replicaInA, replicaInC);
  }

  @Test
  void corruptedHolderSendsNoRowAndReceivesTheCutAgain() {
    startExport(replicaInA, secondInB, replicaInC);
    replicaInC.getEngineFiles().corruptCheckpoints();
    Reply reply =
        callDirectly(
            replicaInC,
            new SnapshotRequest.ScanSnapshot(
                SimulatedExport.SNAPSHOT_ID, false, ListProgram.createFullScan(0, 100)));
    assertThat(((Reply.Failed) reply).error()).hasMessageContaining("its files are corrupted");

    runForMillis(3000);
    waitForHolders();
    assertThat(countReceivedCuts()).isEqualTo(1);
  }

  @Test
  void ioErrorRefusesTheReadAndKeepsTheCut() {
    startExport(replicaInA, secondInB, replicaInC);
    Request read =
        new SnapshotRequest.ScanSnapshot(
            SimulatedExport.SNAPSHOT_ID, false, ListProgram.createFullScan(0, 100));
    addFault(replicaInC.getEngineFiles().failCheckpointScans());
    Reply.Failed refusal = (Reply.Failed) callDirectly(replicaInC, read);
    assertThat(refusal.error()).hasMessageContaining("cannot read its files");
    assertThat(refusal.error().getCode()).isEqualTo(ClusterError.OVERLOADED.getCode());

    heal();
    assertThat(callDirectly(replicaInC, read)).isInstanceOf(Reply.Rows.class);
    assertThat(countReceivedCuts()).isZero();
  }

  @Test
  void corruptedHolderSpreadsNoFileAndDropsTheCut() {
    replicaInC.getNode().crash();
    startExport(replicaInA, secondInB);
    replicaInA.getEngineFiles().corruptCheckpoints();
    addFault(secondInB.getEngineFiles().failCheckpointScans());
    replicaInC.getNode().start();
    simulation.waitUntilSolved(
        () -> export.getHolders().contains(replicaInA) ? "it keeps the corrupted cut" : null);
    assertThat(countReceivedCuts()).isZero();

    heal();
    waitForHolders();
    assertThat(countReceivedCuts()).isEqualTo(2);
  }

  @Test
  void ioErrorEndsTheCopyAndKeepsTheCut() {
    replicaInC.getNode().crash();
    startExport(replicaInA, secondInB);
    addFault(replicaInA.getEngineFiles().failCheckpointScans());
    addFault(secondInB.getEngineFiles().failCheckpointScans());
    replicaInC.getNode().start();
    runForMillis(10_000);
    assertThat(export.getHolders()).containsExactly(replicaInA, secondInB);

    heal();
    waitForHolders();
    assertThat(countReceivedCuts()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void transferCompletesAfterEitherSourceOrTheReceiverLosesPower(int replicaIndex) {
    startExport(replicaInA, secondInB);
    LongAdder receivedBytes = cluster.getCounters().getCounter("node_cut_bytes_received_total");
    simulation.waitUntilSolved(() -> receivedBytes.sum() > 0 ? null : "no chunk was received");
    assertThat(export.getHolders()).doesNotContain(replicaInC);

    getNode(0, replicaIndex).losePower();
    runForMillis(500);
    getNode(0, replicaIndex).start();
    simulation.waitUntilIdle();
    waitForHolders();
  }

  @Test
  void receivedCutSurvivesAPowerLoss() {
    startExport(replicaInA, secondInB);
    waitForHolders();
    replicaInC.getNode().losePower();
    replicaInC.getNode().start();
    runForMillis(1000);
    waitForHolders();
    assertThat(countReceivedCuts()).isEqualTo(1);
  }

  @Test
  void holderThatMissedTheReleaseDropsTheCutInsteadOfSpreadingIt() {
    startExport(replicaInA, secondInB, replicaInC);
    Cancellable partition = cluster.isolate(List.of(replicaInC.getNode()));
    runForMillis(3000);
    export.releaseCut();
    runForMillis(10_000);
    assertThat(export.getHolders()).containsExactly(replicaInC);

    partition.cancel();
    simulation.waitUntilSolved(export::findRemainingReplica);
    assertThat(countReceivedCuts()).isZero();
  }

  @Test
  void holderThatWasDownAtTheReleaseDropsTheCutAfterItsRestart() {
    startExport(replicaInA, secondInB, replicaInC);
    replicaInC.getNode().crash();
    export.releaseCut();
    runForMillis(1000);
    replicaInC.getNode().start();
    runForMillis(10_000);
    assertThat(export.getHolders()).isEmpty();
    assertThat(countReceivedCuts()).isZero();
  }

  private void startExport(HostedReplica... holders) {
    run(
        "a",
        planWrite(IntStream.range(0, 12).mapToObj(key -> new Row(0, key)).toArray(Row[]::new)));
    export.start(List.of(holders));
    runForMillis(1000);
    assertThat(export.getHolders()).contains(holders);
  }

  private static void wipeReplica(HostedReplica replica) {
    replica.getNode().wipeData();
    replica.getNode().start();
  }

  private void waitForHolders() {
    simulation.waitUntilSolved(export::findMissingHolder);
    assertThat(export.getHolders()).hasSizeGreaterThanOrEqualTo(3);
  }

  private long countReceivedCuts() {
    return cluster.getCounters().getCounter("node_cuts_received_total").sum();
  }
}
