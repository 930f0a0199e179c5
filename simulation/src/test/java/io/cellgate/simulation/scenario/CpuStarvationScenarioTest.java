package io.cellgate.simulation.scenario;

import static io.cellgate.core.KnownBugException.runCheck;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs in the placement of primaries on hosts that lack CPU. */
@SharedNodes
final class CpuStarvationScenarioTest extends PrimaryPlacementScenario {
  private static final long RUN_NANOS = MILLISECONDS.toNanos(10);

  private final SplittableRandom random = new SplittableRandom(1);

  @BeforeEach
  void warmUp() {
    runForMillis(10_000);
  }

  /** Each pause is shorter than the 2 s after which a silent connection is closed. */
  @Test
  @ExpectedToFail(
      value = "C18: a primary cannot tell starved followers from lost ones",
      withExceptions = KnownBugException.class)
  void starvationOfAllNodesMovesNoPrimary() {
    long electionCount = countElections();
    cluster.getNodes().forEach(node -> starve(node, 1000, 1500, 20_000));
    runForMillis(30_000);

    runCheck(
        "elections", () -> assertThat(countElections()).as("elections").isEqualTo(electionCount));
  }

  @Test
  @ExpectedToFail(
      value = "C18: on the starved survivors of a site loss, a shard commits no write for 30 s",
      withExceptions = KnownBugException.class)
  void siteLossOnStarvedNodesStopsWritesForAtMost30Seconds() {
    assertSettled(/* maxMillis= */ 1000);
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.getMachine().getSite().equals("c")) {
        node.crash();
      } else {
        starve(node, 1000, 1500, 40_000);
      }
    }
    List<SessionRecord> writes = writeForMillis(30_000);
    int shardCount = findPrimaries().size();
    List<Integer> writtenShards =
        IntStream.range(0, writes.size())
            .filter(index -> writes.get(index).isSuccessful())
            .mapToObj(index -> index % shardCount)
            .distinct()
            .toList();
    runForMillis(70_000);

    assertThat(findPrimaries()).as("primaries after the starvation").doesNotContainNull();
    runCheck("writes", () -> assertThat(writtenShards).as("writes").hasSize(shardCount));
  }

  @Test
  @ExpectedToFail(
      value = "C11: a host is slow only at over twice the delay of its peers",
      withExceptions = KnownBugException.class)
  void starvedHostAmongLoadedPeersGivesUpItsPrimary() {
    HostedReplica primary = cluster.findPrimary(0);
    for (SimulatedNode node : cluster.getNodes()) {
      int pauseMillis = node.equals(primary.getNode()) ? 150 : 100;
      starve(node, pauseMillis - 10, pauseMillis + 10, 20_000);
    }
    writeForMillis(20_000);
    runForMillis(200);
    HostedReplica newPrimary = cluster.findPrimary(0);

    assertThat(newPrimary).isNotNull();
    runCheck(
        "primary of shard 0",
        () -> assertThat(newPrimary).as("primary of shard 0").isNotEqualTo(primary));
  }

  @Test
  @ExpectedToFail(
      value = "K61: 1.6 s of uneven load on shared cores look like the start of a lasting fault",
      withExceptions = KnownBugException.class)
  void threeSecondsOfUnevenLoadMoveNoPrimary() {
    List<HostedReplica> primaries = findPrimaries();
    starve(getNode(0, 0), 100, 200, 3000);
    writeForMillis(6000);

    assertThat(findPrimaries()).doesNotContainNull();
    runCheck("primaries", () -> assertThat(findPrimaries()).as("primaries").isEqualTo(primaries));
  }

  /**
   * Pauses {@code node} repeatedly for {@code durationMillis}, and runs it for 10 ms in between.
   */
  private void starve(
      SimulatedNode node, int minPauseMillis, int maxPauseMillis, int durationMillis) {
    long startNanos = 0;
    while (startNanos < MILLISECONDS.toNanos(durationMillis)) {
      long pauseNanos = MILLISECONDS.toNanos(random.nextInt(minPauseMillis, maxPauseMillis));
      scheduler.schedule(startNanos, () -> scheduler.schedule(pauseNanos, node.pause()::cancel));
      startNanos += pauseNanos + RUN_NANOS;
    }
  }
}
