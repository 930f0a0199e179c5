package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica has an empty disk while a site is down, so its shard has no primary. */
final class EmptiedReplicaTest {
  private final SimulatedShard shard = SimulatedShard.create();

  @Test
  @ExpectedToFail(
      value = "R10: an emptied replica copies nothing without a primary",
      withExceptions = AssertionError.class)
  void writeOutlastsTheLossOfTheSiteFromWhichAnEmptiedReplicaCouldCopyIt() {
    shard.getReplicas(2, 3).forEach(SimulatedReplica::kill);
    shard.runFor(100);
    EntryId entry = shard.write(shard.getReplica(0), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    shard.getReplica(4).wipe();
    shard.runFor(3000);
    shard.getReplica(4).start();
    shard.runFor(20_000);
    shard.getReplicas(0, 1).forEach(SimulatedReplica::wipe);
    shard.getReplicas(2, 3).forEach(SimulatedReplica::start);

    assertThat(shard.getReplicas(2, 3, 4))
        .anyMatch(replica -> replica.log.getLastAppended().index() >= entry.index());
  }

  @Test
  @ExpectedToFail(
      value = "R71: a site loss during a rebuild leaves two verified voters, and stops the copy",
      withExceptions = AssertionError.class)
  void siteLossDuringARebuildStopsWritesForAtMost30Seconds() {
    shard.startWrites();
    shard.runFor(10_000);
    SimulatedReplica emptied = shard.getReplica(4);
    emptied.wipe();
    emptied.start();
    emptied.stateMachine.setChunkDelay(MILLISECONDS.toNanos(300));
    shard.waitUntil(
        "the start of the copy",
        () -> emptied.getCounter("replication_snapshot_received_bytes_total") > 0);
    shard.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    shard.runFor(30_000);

    assertThat(shard.getPrimaryIndex()).isNotNegative();
  }
}
