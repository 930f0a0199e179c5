package io.cellgate.simulation.replication;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.replication.EntryId;
import io.cellgate.simulation.replication.ChecksumStateMachine.State;
import org.junit.jupiter.api.Test;

/** An engine of an earlier release names no cluster, but its last entry has a position. */
final class ForeignEngineTest {
  @Test
  void engineWhoseLastEntryHasAnotherPositionIsRefused() {
    SimulatedShard shard = SimulatedShard.create();
    shard.runFor(1000);
    SimulatedReplica replica = shard.getReplica(4);
    replica.kill();
    EntryId own = replica.storedState.last();
    replica.storedState =
        new State(new EntryId(own.term(), own.index(), own.position() + 1), 0, null);

    assertThatThrownBy(replica::start)
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("belongs to another log");
  }
}
