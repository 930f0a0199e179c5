package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PartialPartitionTest {
  private final SimulatedShard shard = SimulatedShard.create();

  private Cancellable separateSitesAAndB() {
    Set<String> cutSites = Set.of("a", "b");
    return shard.network.partition((from, to) ->
        !from.getSite().equals(to.getSite())
            && cutSites.contains(from.getSite())
            && cutSites.contains(to.getSite()));
  }

  private void makeSlow(int... replicaIndexes) {
    // A node judges itself only after its warm-up.
    shard.runFor(10_000);
    List<SimulatedReplica> replicas = shard.getReplicas(replicaIndexes);
    replicas.forEach(replica -> replica.machine.setDiskLatencyNanos(MILLISECONDS.toNanos(150)));
    shard.waitUntil(
        "slow hosts",
        () -> replicas.stream().noneMatch(replica -> replica.log.getStatus().slowness().isEmpty()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyReplicaThatReachesBothSidesIsPrimaryEvenIfItIsSlow(boolean isSlowBeforePartition) {
    shard.startWrites();
    if (isSlowBeforePartition) {
      makeSlow(4);
    }
    separateSitesAAndB();
    assertThat(shard.waitUntil("a primary in site c", () -> shard.getPrimaryIndex() == 4))
        .isLessThan(10_000);
    int electionCount = shard.invariants.getElectionCount();
    makeSlow(4);
    shard.runFor(40_000);
    assertThat(shard.invariants.getElectionCount()).isEqualTo(electionCount);
  }

  @Test
  void primaryMovesAlthoughItsLastReportFromTheOtherSideWasThatOfASlowHost() {
    shard.startWrites();
    makeSlow(4);
    shard.network.partition((from, to) -> from.getSite().equals("c") && to.getSite().equals("a"));
    assertThat(shard.waitUntil("a primary in site b", () -> shard.getPrimaryIndex() == 2))
        .isLessThan(20_000);
  }

  @Test
  void primaryMovesToTheSiteThatReachesBothSidesAndStays() {
    shard.startWrites();
    Cancellable partition = separateSitesAAndB();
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
