package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.node.NodeStatus;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The messages of busy shard 0 carry the closed positions of shard 3, which has the same nodes. */
@SharedNodes
final class ClosedPositionScenarioTest extends Scenario {
  private static final int IDLE_SHARD = 3;
  private static final Row IDLE_ROW = new Row(IDLE_SHARD, 0);

  /** Longer than a lease, but too short for the alarm that stops a node's batches. */
  private static final long CLOCK_JUMP_NANOS = MILLISECONDS.toNanos(950);

  ClosedPositionScenarioTest() {
    super(ClusterConfig.createDefault(4));
  }

  @Test
  void idleShardStaysAsRecentAsABusyOne() {
    HostedReplica follower = getReplica(IDLE_SHARD, 1);
    int recentCount = 0;
    for (int round = 0; round < 200; round++) {
      writeToBusyShard(1);
      long extraLagNanos =
          follower.findStatus().lagNanos() - getReplica(0, 1).findStatus().lagNanos();
      recentCount += extraLagNanos < MILLISECONDS.toNanos(10) ? 1 : 0;
    }

    // Its own messages come every 100 ms.
    assertThat(recentCount).isGreaterThan(180);
  }

  /** Routers hold replies for the lowest closed position of a site, which includes primaries. */
  @Test
  void idlePrimaryClosesItsOwnPositionFasterThanACommit() {
    HostedReplica primary = getReplica(IDLE_SHARD, 0);
    waitUntilLastEntryCommits();
    for (int round = 0; round < 50; round++) {
      writeToBusyShard(1);
      assertThat(primary.findStatus().lagNanos()).isLessThan(MILLISECONDS.toNanos(40));
    }
  }

  @Test
  void nextPrimaryWritesAboveAPositionThatOnlyTheLostSiteClosed() {
    HostedReplica follower = getReplica(IDLE_SHARD, 2);
    waitUntilLastEntryCommits();
    addFault(cluster.isolate(cluster.getMembers("a")));
    runForMillis(200);
    long positionBeforeJump = follower.findStatus().closedPosition();
    getNode(0, 0).advanceClock(CLOCK_JUMP_NANOS);
    writeToBusyShard(10);
    long closedPosition = follower.findStatus().closedPosition();

    assertThat(closedPosition).isGreaterThan(positionBeforeJump + MILLISECONDS.toNanos(200));
    assertThat(runUntilSuccessful("b", planWrite(IDLE_ROW)).getPosition())
        .isGreaterThan(closedPosition);
  }

  @Test
  void delayedBatchOfADeposedPrimaryClosesNothing() {
    Machine oldPrimary = getNode(0, 0).getMachine();
    waitUntilLastEntryCommits();
    Cancellable partition = cluster.isolate(cluster.getNodes(0).subList(0, 1));
    addFault(partition);
    addFault(cluster.isolate(cluster.getRouters().subList(0, 1)));
    // An entry that no other replica gets lets the old primary close positions far ahead.
    getNode(0, 0).advanceClock(CLOCK_JUMP_NANOS);
    runForMillis(1000);
    List<SessionRecord> writes = new ArrayList<>();
    for (int key = 2; key < 8; key++) {
      writes.add(start("b", planWrite(new Row(IDLE_SHARD, key))));
    }
    runForMillis(400);
    assertThat(writes).allMatch(SessionRecord::isSuccessful);
    partition.cancel();
    runForMillis(500);

    assertThat(cluster.findPrimary(IDLE_SHARD).getMachine()).isNotSameAs(oldPrimary);
  }

  @Test
  void batchClosesNothingAboveAnEntryThatIsNotCommitted() {
    HostedReplica follower = getReplica(IDLE_SHARD, 2);
    SessionRecord write = start("a", planWrite(IDLE_ROW));
    long highestClosedPosition = 0;
    long committedIndex = follower.findStatus().replication().committedIndex();
    for (int round = 0; round < 6; round++) {
      writeToBusyShard(1);
      assertThat(follower.findStatus().replication().committedIndex()).isEqualTo(committedIndex);
      highestClosedPosition = follower.findStatus().closedPosition();
    }
    simulation.waitForSessions();

    assertThat(write.getPosition()).isGreaterThan(highestClosedPosition);
  }

  @Test
  void nodeWithAnOpenClockAlarmClosesNothing() {
    writeToBusyShard(10);
    runForMillis(100);
    NodeStatus primary = getReplica(IDLE_SHARD, 0).findStatus();
    long alarmPosition = primary.closedPosition() + primary.lagNanos();
    getNode(0, 0).getMachine().stepWallClock(MILLISECONDS.toNanos(5000));
    // The node sends clock probes at once, but no remote peer can answer this soon.
    writeToBusyShard(4);

    assertThat(getReplica(IDLE_SHARD, 2).findStatus().closedPosition())
        .isLessThanOrEqualTo(alarmPosition);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cutsStayConsistentWhileShardsMoveTheirPrimariesApart(boolean withPartitions) {
    addFault(simulation.startWorkload(100)::stop);
    for (int round = 1; round <= 15; round++) {
      for (HostedReplica replica : cluster.getReplicas()) {
        int replicaIndex = (round + round * replica.getShard()) % SimulatedCluster.REPLICA_COUNT;
        replica.execute(running -> running.transferPrimary(replicaIndex));
      }
      int nodeIndex = round % cluster.getNodes().size();
      cluster.getNodes().get(nodeIndex).advanceClock(MILLISECONDS.toNanos(round % 3 * 900L));
      Cancellable partition =
          withPartitions
              ? cluster.isolate(cluster.getNodes().subList(nodeIndex, nodeIndex + 1))
              : Cancellable.NONE;
      runForMillis(1300);
      partition.cancel();
    }

    assertThat(cluster.getCounters().getValues().get("replication_elections_won_total"))
        .isGreaterThan(20);
  }

  /** Starts one write every 5 ms. */
  private void writeToBusyShard(int writeCount) {
    for (int count = 0; count < writeCount; count++) {
      start("a", planWrite(new Row(0, simulation.getHistory().getSessions().size() % 16)));
      runForMillis(5);
    }
  }

  /** Returns soon after an entry of the idle shard, so that none follows for 300 ms. */
  private void waitUntilLastEntryCommits() {
    run("a", planWrite(new Row(IDLE_SHARD, 1)));
    runForMillis(50);
  }
}
