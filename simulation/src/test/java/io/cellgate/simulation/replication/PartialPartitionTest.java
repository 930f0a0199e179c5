package io.cellgate.simulation.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class PartialPartitionTest {
  private final SimulatedShard shard = SimulatedShard.create();

  @Test
  void primaryMovesToTheSiteThatReachesBothSidesAndStays() {
    Set<String> cutSites = Set.of("a", "b");
    shard.startWrites();
    Cancellable partition =
        shard.network.partition((from, to) ->
            !from.getSite().equals(to.getSite())
                && cutSites.contains(from.getSite())
                && cutSites.contains(to.getSite()));
    assertThat(shard.waitUntil("a primary in site c", () -> shard.getPrimaryIndex() == 4))
        .isLessThan(10_000);
    int electionCount = shard.invariants.getElectionCount();
    shard.runFor(40_000);
    assertThat(shard.invariants.getElectionCount()).isEqualTo(electionCount);

    partition.cancel();
    shard.waitUntil("the failback", () -> shard.getPrimaryIndex() == 0);
    shard.stopWrites();
    shard.waitUntilHealthy();
    assertThat(shard.writes).allMatch(shard.invariants::isCommitted);
  }

  @Test
  void siteLossAndReturnCauseNoTransfer() {
    int electionCount = shard.invariants.getElectionCount();
    Cancellable partition = shard.isolate(shard.getReplicas(2, 3));
    shard.runFor(20_000);
    partition.cancel();
    shard.runFor(20_000);
    assertThat(shard.invariants.getElectionCount()).isEqualTo(electionCount);
  }
}
