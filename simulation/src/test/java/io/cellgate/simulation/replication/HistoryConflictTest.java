package io.cellgate.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.replication.EntryId;
import io.cellgate.simulation.replication.SimulatedReplica.MachineSnapshot;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HistoryConflictTest {
  @Test
  void conflictWithARevertedMajorityIsNoAcceptedLoss() {
    SimulatedShard shard = SimulatedShard.create();
    List<SimulatedReplica> intact = shard.getReplicas(0, 1);
    List<SimulatedReplica> reverted = shard.getReplicas(2, 3, 4);
    List<MachineSnapshot> snapshots =
        reverted.stream().map(SimulatedReplica::createMachineSnapshot).toList();
    shard.runFor(600);
    EntryId entry = shard.write(shard.getReplica(0), 100);
    shard.waitUntil("the commit", () -> shard.invariants.isCommitted(entry));
    shard.runFor(100);
    Cancellable partition = shard.isolate(intact);
    shard.invariants.expireCommits();
    for (int index = 0; index < reverted.size(); index++) {
      reverted.get(index).revertTo(snapshots.get(index));
      reverted.get(index).start();
    }
    shard.waitUntil("another primary", () -> shard.getPrimaryIndex() >= 2);
    shard.conflictExpected = true;
    partition.cancel();

    shard.waitUntil("the conflicts", () -> intact.stream().noneMatch(SimulatedReplica::isAlive));
    assertThat(intact).noneMatch(replica -> replica.conflict.isLossAccepted());
  }
}
