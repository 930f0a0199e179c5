package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.workload.Operation;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import org.junit.jupiter.api.Test;

/** A router polls nodes for the changes that keep its cached results usable. */
final class ReadCacheScenarioTest extends Scenario {
  private static final int SHARD_COUNT = 4;
  private static final String HITS = "router_reads_cached_total";
  private static final String CHANGE_REQUESTS = "router_cache_change_requests_total";

  ReadCacheScenarioTest() {
    super(ClusterConfig.createDefault(SHARD_COUNT));
  }

  @Test
  void pollingEndsWithTheReadsAndResumesWithThem() {
    measureHitRate(500);
    assertThat(measureHitRate(500)).isGreaterThan(0.9);
    runForMillis(500);
    long requestCount = getCounter(CHANGE_REQUESTS);
    runForMillis(2000);
    assertThat(getCounter(CHANGE_REQUESTS)).isPositive().isEqualTo(requestCount);

    measureHitRate(200);
    assertThat(measureHitRate(500)).isGreaterThan(0.9);
  }

  /** Site b has two followers of shard 0, and prefers this one. The pause outlasts its proofs. */
  @Test
  void pollingLeavesAPausedNode() {
    measureHitRate(500);
    addFault(getNode(0, 3).pause());
    measureHitRate(3000);

    assertThat(measureHitRate(500)).isGreaterThan(0.9);
  }

  @Test
  void pollingLeavesANodeThatIsDown() {
    measureHitRate(500);
    getNode(0, 3).losePower();
    measureHitRate(3000);

    assertThat(measureHitRate(500)).isGreaterThan(0.9);
  }

  /** Polling has ended before the write, so the router knows of no change. */
  @Test
  void cachedResultExpiresWithItsFreshnessProof() {
    measureHitRate(500);
    Statement read = Statement.create(Operation.Kind.GET, X);
    SessionRecord reader =
        start("b", SessionPlan.create(Mode.CUT, read, read.withDelay(SECONDS.toNanos(7))));
    runForMillis(1000);
    runUntilSuccessful("a", planWrite(X));
    simulation.waitForSessions();

    assertFailedWith(reader, ClusterError.NOT_FRESH);
  }

  /** Reads one row of every shard in site b, each millisecond. */
  private double measureHitRate(int millis) {
    long hitCount = getCounter(HITS);
    for (int round = 0; round < millis; round++) {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        start("b", planRead(Mode.CUT, new Row(shard, 0)));
      }
      runForMillis(1);
    }
    return (double) (getCounter(HITS) - hitCount) / (millis * SHARD_COUNT);
  }

  private long getCounter(String name) {
    return cluster.getCounters().getValues().getOrDefault(name, 0L);
  }
}
