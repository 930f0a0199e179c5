package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.Cluster;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.transport.protocol.FreezeTerms;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import org.junit.jupiter.api.Test;

/** Durable frozen cuts, asked for directly as an export does. */
class FrozenCutScenarioTest extends Scenario {
  private static final long FROZEN_ID = 7;
  private static final long LEASE_MILLIS = 60_000;
  private static final Request SCAN =
      new Request.ScanFrozen(FROZEN_ID, true, ListProgram.createFullScan(0, Integer.MAX_VALUE));

  private final SimulatedNode replica = getCopy(0, 4);

  @Test
  void durableCutSurvivesWritesAndAPowerLossUntilItsLeaseExpires() {
    long position = run("a", planWrite(X, Y)).getPosition();
    run("a", planWrite(X, Y));
    byte[] expected = getOutput(readDirectly(replica, position, Request.Pin.UNCHECKED));
    assertThat(freezeCut(replica, position)).isInstanceOf(Reply.Reached.class);

    replica.losePower();
    replica.start();
    truncateLog();
    assertThat(getOutput(callDirectly(replica, SCAN))).isEqualTo(expected);

    runForMillis(LEASE_MILLIS);
    assertRefused(callDirectly(replica, SCAN), "its lease expired");
    assertThat(replica.getData().engine().getOpenReaderCount()).isZero();
  }

  @Test
  void fullDiskRefusesTheCutAndNotTheReads() {
    long position = run("a", planWrite(X)).getPosition();
    replica.getData().engine().setFull(true);
    addFault(() -> replica.getData().engine().setFull(false));

    assertRefused(freezeCut(replica, position), "its disk is full");
    assertThat(readDirectly(replica, position, Request.Pin.UNCHECKED))
        .isInstanceOf(Reply.Rows.class);
  }

  @Test
  void primaryServesNoExport() {
    SimulatedNode primary = getCopy(0, 0);
    assertThat(freezeCut(primary, run("a", planWrite(X)).getPosition()))
        .isInstanceOf(Reply.Reached.class);

    assertRefused(callDirectly(primary, SCAN), "is a primary");
  }

  @Test
  void exportYieldsWhileTheCopyIsBehind() {
    freezeCut(replica, run("a", planWrite(X)).getPosition());
    delayApply(replica, 20);
    runForMillis(2000);

    assertRefused(callDirectly(replica, SCAN), "is busy");
    heal();
    runForMillis(1000);
    assertThat(callDirectly(replica, SCAN)).isInstanceOf(Reply.Rows.class);
  }

  private Reply freezeCut(SimulatedNode copy, long position) {
    return callDirectly(
        copy,
        new Request.Freeze(
            new Request.Pin(position, Cluster.MAX_STALENESS_NANOS, SECONDS.toNanos(1)),
            new FreezeTerms(FROZEN_ID, "test", MILLISECONDS.toNanos(LEASE_MILLIS), 1),
            true));
  }

  private static byte[] getOutput(Reply reply) {
    return ((Reply.Rows) reply).page().output();
  }

  private static void assertRefused(Reply reply, String cause) {
    assertThat(((Reply.Failed) reply).error()).hasMessageContaining(cause);
  }
}
