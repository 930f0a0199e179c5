package io.cellgate.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RequestedTransferTest {
  @Test
  void replicaThatIsBehindInApplyingIsNotHandedTheRole() {
    SimulatedShard shard = SimulatedShard.create();
    SimulatedReplica target = shard.getReplica(3);
    target.stateMachine.setApplySuspended(true);
    shard.runFor(4000);
    int electionCount = shard.invariants.getElectionCount();
    shard.getReplica(0).log.transferPrimary(3);
    shard.runFor(6000);
    assertThat(shard.invariants.getElectionCount()).isEqualTo(electionCount);
  }
}
