package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.node.NodeLimits;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import org.junit.jupiter.api.Test;

/** The routers' cache, beside transactions whose keys are too many to list. */
final class CacheScenarioTest extends Scenario {
  private static final int MAX_LISTED_KEYS = 2;

  CacheScenarioTest() {
    super(
        ClusterConfig.createDefault(2)
            .withKeyLists(new NodeLimits.KeyLists(MAX_LISTED_KEYS, MAX_LISTED_KEYS, 256)));
  }

  @Test
  void cacheSeesACommitThatResolvesWhileALargerPrepareHoldsItsWindow() {
    readBothRowsFor(500);
    getRouter("a").setResolveDelay(MILLISECONDS.toNanos(400));
    getRouter("b").setResolveDelay(MILLISECONDS.toNanos(600));

    start("a", planWrite(X, Y));
    readBothRowsFor(100);
    start("b", planWrite(new Row(0, 1), new Row(0, 2), new Row(0, 3), new Row(1, 1)));
    readBothRowsFor(100);
    // After its own write, the reading router asks for changes above the site cut.
    start("c", planWrite(new Row(0, 8)));
    readBothRowsFor(150);
    start("c", planWrite(new Row(0, 4), new Row(0, 5), new Row(0, 6)));
    readBothRowsFor(1000);

    assertThat(countSeenWrites(run("c", planRead(Mode.CUT, X, Y)))).containsExactly(1, 1);
    assertThat(cluster.getCounters().getValues().get("router_reads_cached_total")).isPositive();
  }

  private void readBothRowsFor(long millis) {
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 2) {
      start("c", planRead(Mode.CUT, X, Y));
      runForMillis(2);
    }
  }
}
