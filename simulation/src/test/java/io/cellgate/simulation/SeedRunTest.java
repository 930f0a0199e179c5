package io.cellgate.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.fault.FaultKind;
import io.cellgate.simulation.fault.PrimaryReverter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixed, quick set of seeds. bin/simulate runs any other range. */
final class SeedRunTest {
  private static final int SEED_COUNT = 200;

  @Test
  void fixedSeedsPass() {
    List<SeedRun.Result> results =
        IntStream.rangeClosed(1, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> SeedRun.run(seed, SeedRun.RANDOM, SeedRun.RANDOM, null))
            .toList();
    results.forEach(SeedRunTest::assertPassed);

    // The seeds prove little unless they reach every fault and every rare mechanism.
    Map<String, Long> totals = new TreeMap<>();
    results.forEach(
        result -> result.counters().forEach((name, value) -> totals.merge(name, value, Long::sum)));
    totals.values().removeIf(total -> total == 0);
    assertThat(totals.keySet())
        .containsAll(Arrays.stream(FaultKind.values()).map(FaultKind::getCounterName).toList())
        .contains(
            "replication_snapshots_installed_total",
            "replication_primary_transfers_total",
            "node_outcome_horizons_total",
            "simulation_replica_rebuilds_total",
            "simulation_spare_votes_total",
            PrimaryReverter.COUNTER_NAME,
            "node_fences_total",
            "node_ingested_bytes_total",
            "node_parallel_phases_total",
            "node_cuts_received_total",
            "router_reads_cached_total",
            "node_recovered_transactions_total",
            "router_unknown_outcomes_total");
  }

  @Test
  void clusterOf1280NodesPasses() {
    assertPassed(SeedRun.run(1, 256, ClusterConfig.ONE_REPLICA_PER_NODE, null));
  }

  @Test
  void clusterOf256ShardsOnSixNodesPasses() {
    assertPassed(SeedRun.run(1, 256, 2, null));
  }

  @Test
  void seedWithLongSnapshotsPassesWith256ShardsOnSixNodes() {
    assertPassed(SeedRun.run(7, 256, 2, null));
  }

  /** bin/simulate --race-check-interval searches more runs of more seeds. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void partitionsHaveNoDataRace(long seed) {
    assertPassed(
        SeedRun.run(seed, 4, 2, /* partitionCount= */ 2, /* raceCheckInterval= */ 100, null));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void seedReplaysExactlyWithOrWithoutTrace(long seed) {
    SeedRun.Result first = SeedRun.run(seed, SeedRun.RANDOM, SeedRun.RANDOM, null);
    assertThat(SeedRun.run(seed, SeedRun.RANDOM, SeedRun.RANDOM, _ -> {})).isEqualTo(first);
  }

  private static void assertPassed(SeedRun.Result result) {
    if (result.failure() != null) {
      throw new AssertionError("Seed " + result.seed() + " failed", result.failure());
    }
  }
}
