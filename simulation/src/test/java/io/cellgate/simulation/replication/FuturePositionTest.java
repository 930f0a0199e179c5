package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.replication.EntryId;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All replicas adopt the highest position that one of them has. */
final class FuturePositionTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void positionThatIsACenturyAheadLosesNoWrite(int replicaIndex) {
    SimulatedShard shard = SimulatedShard.create();
    shard.startWrites();
    shard.runFor(3000);
    SimulatedReplica replica = shard.getReplica(replicaIndex);
    shard.positionJumpNanos = DAYS.toNanos(36_500);
    long futurePosition = replica.clock.getPosition() + shard.positionJumpNanos;
    replica.clock.observe(futurePosition);
    shard.runFor(3000);
    List<EntryId> committed = shard.writes.stream().filter(shard.invariants::isCommitted).toList();
    assertThat(committed.getLast().position()).isGreaterThan(futurePosition);

    shard.replicas.forEach(SimulatedReplica::powerOff);
    shard.replicas.forEach(SimulatedReplica::start);
    shard.waitUntilHealthy();
    assertThat(replica.log.getCommitted().index()).isGreaterThan(committed.getLast().index());
  }
}
