package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.Cluster;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Durable retained snapshots, asked for directly as an export does. */
class RetainedSnapshotScenarioTest extends Scenario {
  private static final long SNAPSHOT_ID = 7;
  private static final long LEASE_MILLIS = 60_000;
  private static final Request SCAN =
      new SnapshotRequest.ScanSnapshot(
          SNAPSHOT_ID, true, ListProgram.createFullScan(0, Integer.MAX_VALUE));

  private HostedReplica replica;

  @BeforeEach
  void chooseReplica() {
    replica = getReplica(0, 4);
  }

  @Test
  void durableCutSurvivesWritesAndAPowerLossUntilItsLeaseExpires() {
    long position = run("a", planWrite(X, Y)).getPosition();
    run("a", planWrite(X, Y));
    byte[] expected = getOutput(readDirectly(replica, position, ReadOptions.UNCHECKED));
    assertThat(retainSnapshot(replica, position)).isInstanceOf(Reply.Reached.class);

    replica.getNode().losePower();
    replica.getNode().start();
    truncateLog();
    assertThat(getOutput(callDirectly(replica, SCAN))).isEqualTo(expected);

    runForMillis(LEASE_MILLIS);
    assertRefused(callDirectly(replica, SCAN), "its lease expired");
    assertThat(replica.getEngineFiles().getOpenReaderCount()).isZero();
  }

  @Test
  void fullDiskRefusesTheCutAndNotTheReads() {
    long position = run("a", planWrite(X)).getPosition();
    replica.getEngineFiles().setFull(true);
    addFault(() -> replica.getEngineFiles().setFull(false));

    assertRefused(retainSnapshot(replica, position), "its disk is full");
    assertThat(readDirectly(replica, position, ReadOptions.UNCHECKED))
        .isInstanceOf(Reply.Rows.class);
  }

  @Test
  void primaryServesNoExport() {
    HostedReplica primary = getReplica(0, 0);
    assertThat(retainSnapshot(primary, run("a", planWrite(X)).getPosition()))
        .isInstanceOf(Reply.Reached.class);

    assertRefused(callDirectly(primary, SCAN), "is a primary");
  }

  @Test
  void exportIsDeferredWhileTheReplicaIsBehind() {
    retainSnapshot(replica, run("a", planWrite(X)).getPosition());
    delayApply(replica, 20);
    runForMillis(2000);

    assertRefused(callDirectly(replica, SCAN), "is busy");
    heal();
    runForMillis(1000);
    assertThat(callDirectly(replica, SCAN)).isInstanceOf(Reply.Rows.class);
  }

  private Reply retainSnapshot(HostedReplica replica, long position) {
    return retainSnapshot(
        replica,
        position,
        RetentionOptions.createForExport(
            SNAPSHOT_ID, "test", MILLISECONDS.toNanos(LEASE_MILLIS), 1));
  }

  private Reply retainSnapshot(HostedReplica replica, long position, RetentionOptions retention) {
    return callDirectly(
        replica,
        new CutRequest.RetainSnapshot(
            new ReadOptions(position, Cluster.MAX_STALENESS_NANOS, SECONDS.toNanos(1)),
            retention,
            true));
  }

  private static byte[] getOutput(Reply reply) {
    return ((Reply.Rows) reply).page().output();
  }

  private static void assertRefused(Reply reply, String cause) {
    assertThat(((Reply.Failed) reply).error()).hasMessageContaining(cause);
  }
}
