package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AvailabilityDetectorTest {
  private final AvailabilityDetector detector = new AvailabilityDetector(0);
  private long nowMillis;

  @Test
  void returningRouterWaitsForEveryShardButNotForALostOne() {
    assertThat(runFor(2000, 3, true)).contains("starting");
    assertThat(runFor(20, 4, true)).isEmpty();
    assertThat(runFor(10_000, 1, true)).isEmpty();
    assertThat(runFor(4900, 0, true)).isEmpty();
    assertThat(runFor(200, 0, true)).contains("no readable replica");
    assertThat(runFor(2000, 3, true)).contains("no readable replica");
    assertThat(runFor(1100, 3, true)).isEmpty();
  }

  @Test
  void pauseOfTheRouterOrBriefLossOfReportsEvictsNoClient() {
    runFor(20, 4, true);
    assertThat(runFor(1000, 0, false)).isEmpty();
    assertThat(runFor(4900, 0, true)).isEmpty();
  }

  private String runFor(long millis, int readableShardCount, boolean hasAllReports) {
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis += 20) {
      detector.update(readableShardCount, 4, hasAllReports, 0, MILLISECONDS.toNanos(nowMillis));
    }
    return detector.getProblem();
  }
}
