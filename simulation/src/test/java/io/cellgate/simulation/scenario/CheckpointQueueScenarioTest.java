package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All replicas of one node are asked for a checkpoint at once. */
@SharedNodes
class CheckpointQueueScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 24;
  private static final long SNAPSHOT_ID = 7;
  private static final long LEASE_NANOS = SECONDS.toNanos(120);

  private SimulatedNode node;
  private long position;

  CheckpointQueueScenarioTest() {
    super(createConfig(SHARD_COUNT, 256 << 10, 1 << 20));
  }

  @BeforeEach
  void chooseNodeAndCut() {
    node = getNode(0, 4);
    position = run("a", planWrite(X)).getPosition();
    runForMillis(1000);
  }

  @Test
  void checkpointsOfAnExportAreCreatedInTurn() {
    setDiskLatencyMillis(50);
    List<Reply> replies = sendToAllReplicas(createRetainRequest(true));

    // A simulated disk operation takes at most twice the latency.
    runForMillis(110);
    assertThat(replies).hasSizeLessThan(node.getReplicas().size() / 2);
    runForMillis(100L * node.getReplicas().size());
    assertAllReached(replies);
  }

  @Test
  void checkpointsLeaveTheQueueOfASlowDiskBeforeEvictionPassesTheCut() {
    setDiskLatencyMillis(4000);
    List<Reply> replies = sendToAllReplicas(createRetainRequest(true));

    runForMillis(30_000);
    assertAllReached(replies);
  }

  @Test
  void queuedCheckpointLacksTheWritesAfterItsCut() {
    HostedReplica replica = getReplica(0, 4);
    Reply.Rows expected = (Reply.Rows) readDirectly(replica, position, ReadOptions.UNCHECKED);
    setDiskLatencyMillis(1000);
    List<Reply> replies = sendToAllReplicas(createRetainRequest(true));
    truncateLog();
    runForMillis(15_000);
    assertAllReached(replies);

    Request scan =
        new SnapshotRequest.ScanSnapshot(
            SNAPSHOT_ID, false, ListProgram.createFullScan(0, Integer.MAX_VALUE));
    assertThat(((Reply.Rows) callDirectly(replica, scan)).page().output())
        .isEqualTo(expected.page().output());
  }

  @Test
  void checkpointsOfARenewedSnapshotAreCreatedInTurn() {
    List<Reply> replies = sendToAllReplicas(createRetainRequest(false));
    runForMillis(100);
    assertAllReached(replies);
    setDiskLatencyMillis(50);
    sendToAllReplicas(new SnapshotRequest.RenewSnapshot(SNAPSHOT_ID, LEASE_NANOS, false));

    runForMillis(110);
    assertThat(countDurableCuts()).isLessThan(node.getReplicas().size() / 2);
    runForMillis(100L * node.getReplicas().size());
    assertThat(countDurableCuts()).isEqualTo(node.getReplicas().size());
  }

  private void setDiskLatencyMillis(long latencyMillis) {
    long normalNanos = node.getMachine().getDiskLatencyNanos();
    node.getMachine().setDiskLatencyNanos(MILLISECONDS.toNanos(latencyMillis));
    addFault(() -> node.getMachine().setDiskLatencyNanos(normalNanos));
    addFault(() -> sendToAllReplicas(new SnapshotRequest.RenewSnapshot(SNAPSHOT_ID, 0, false)));
  }

  private Request createRetainRequest(boolean isDurable) {
    return new CutRequest.RetainSnapshot(
        new ReadOptions(position, ReadOptions.UNCHECKED, SECONDS.toNanos(1)),
        RetentionOptions.createForExport(SNAPSHOT_ID, "test", LEASE_NANOS, 1 << 30),
        isDurable);
  }

  /** Asks shard 0 last, and returns the list to which the replies are added as they arrive. */
  private List<Reply> sendToAllReplicas(Request request) {
    List<Reply> replies = new ArrayList<>();
    for (HostedReplica replica : node.getReplicas().reversed()) {
      getRouter(node.getMachine().getSite()).call(replica, List.of(request), replies::add);
    }
    return replies;
  }

  private long countDurableCuts() {
    List<Reply> replies = sendToAllReplicas(new SnapshotRequest.ListSnapshots());
    simulation.waitUntilSolved(
        () -> replies.size() < node.getReplicas().size() ? "a replica does not answer" : null);
    return replies.stream()
        .flatMap(reply -> ((Reply.SnapshotList) reply).cuts().stream())
        .filter(cut -> cut.durable())
        .count();
  }

  private void assertAllReached(List<Reply> replies) {
    assertThat(replies)
        .hasSameSizeAs(node.getReplicas())
        .hasOnlyElementsOfType(Reply.Reached.class);
  }
}
