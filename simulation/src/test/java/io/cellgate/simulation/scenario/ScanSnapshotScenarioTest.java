package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Row;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The retained snapshots of slow scans, asked for directly as a router does. */
final class ScanSnapshotScenarioTest extends Scenario {
  private static final long LEASE_NANOS = SECONDS.toNanos(120);

  private HostedReplica replica;
  private int snapshotCount;

  @BeforeEach
  void chooseReplica() {
    replica = getReplica(0, 4);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 1})
  void hundredCutsKeepTheirRowsWhileTheHistoryPassesThem(double cacheMissRate) {
    replica.getMachine().setCacheMissRate(cacheMissRate);
    // A RESOLVE then follows the cut that its transaction commits at.
    getRouter("a").setResolveDelay(SECONDS.toNanos(1) / 50);
    List<byte[]> expectedOutputs = new ArrayList<>();
    for (int round = 0; round < 200; round++) {
      long position = run("a", planWrite(new Row(0, round % 5), Y)).getPosition();
      if (round < 100) {
        assertThat(retainSnapshot(position, "app", Long.MAX_VALUE))
            .isInstanceOf(Reply.Reached.class);
        expectedOutputs.add(getOutput(readDirectly(replica, position, ReadOptions.UNCHECKED)));
      }
      int id = round * 7 % snapshotCount;
      assertThat(getOutput(readSnapshot(id))).isEqualTo(expectedOutputs.get(id));
    }
    runForMillis(9000);
    for (int id = 0; id < snapshotCount; id++) {
      assertThat(getOutput(readSnapshot(id))).isEqualTo(expectedOutputs.get(id));
    }
    releaseSnapshots();
  }

  @Test
  void oneAccountLeavesRoomForOthers() {
    long position = run("a", planWrite(X)).getPosition();
    List<Reply> replies = new ArrayList<>();
    getRouter("c")
        .call(
            replica,
            Stream.generate(() -> createRetainRequest(position, "analyst", Long.MAX_VALUE))
                .limit(800)
                .toList(),
            replies::add);
    runForMillis(1000);
    assertThat(replies).hasSize(800).filteredOn(Reply.Reached.class::isInstance).hasSize(768);
    assertThat(retainSnapshot(position, "app", Long.MAX_VALUE)).isInstanceOf(Reply.Reached.class);
    releaseSnapshots();
  }

  @Test
  void cutIsReleasedOnceLaterWritesExceedItsDiskBudget() {
    retainSnapshot(run("a", planWrite(X)).getPosition(), "app", 1);
    run("a", planWrite(X));
    runForMillis(11_000);
    assertThat(((Reply.Failed) readSnapshot(0)).error()).hasMessageContaining("its disk budget");
  }

  @Test
  void cutIsReleasedWhenItsLeaseExpires() {
    retainSnapshot(run("a", planWrite(X)).getPosition(), "app", Long.MAX_VALUE);
    run("a", planWrite(X));
    scheduler.runFor(LEASE_NANOS - SECONDS.toNanos(2));
    assertThat(replica.getEngineFiles().getOpenReaderCount()).isPositive();

    runForMillis(4000);
    assertThat(replica.getEngineFiles().getOpenReaderCount()).isZero();
    assertThat(((Reply.Failed) readSnapshot(0)).error()).hasMessageContaining("its lease expired");
  }

  private void releaseSnapshots() {
    for (int id = 0; id < snapshotCount; id++) {
      getRouter("c")
          .call(replica, List.of(new SnapshotRequest.RenewSnapshot(id, 0, false)), _ -> {});
    }
    runForMillis(1000);
    assertThat(replica.getEngineFiles().getOpenReaderCount()).isZero();
  }

  private Reply retainSnapshot(long position, String account, long diskBudgetBytes) {
    return callDirectly(replica, createRetainRequest(position, account, diskBudgetBytes));
  }

  private Request createRetainRequest(long position, String account, long diskBudgetBytes) {
    ReadOptions options = new ReadOptions(position, ReadOptions.UNCHECKED, SECONDS.toNanos(1));
    RetentionOptions retention =
        new RetentionOptions(
            snapshotCount++, SnapshotKind.SCAN, account, "test", LEASE_NANOS, diskBudgetBytes);
    return new CutRequest.RetainSnapshot(options, retention, false);
  }

  private Reply readSnapshot(int id) {
    return callDirectly(
        replica,
        new SnapshotRequest.ReadSnapshot(id, ListProgram.createFullScan(0, Integer.MAX_VALUE)));
  }

  private static byte[] getOutput(Reply reply) {
    assertThat(reply).isInstanceOf(Reply.Rows.class);
    return ((Reply.Rows) reply).page().output();
  }
}
