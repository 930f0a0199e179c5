package io.cellgate.server.placement;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class DowntimeTrackerTest {
  private static final String NODE_ID = "node-c-0";

  private long nanoTime;
  private final DowntimeTracker tracker = new DowntimeTracker(() -> nanoTime);
  private boolean active = true;
  private List<String> expiredIds = List.of();
  private int statusRequestCount;

  private NodeHealth runRound(int minute) {
    nanoTime = MINUTES.toNanos(minute);
    tracker.recordDown(NODE_ID, nanoTime);
    tracker.checkTimeouts(NODE_ID, Duration.ofMinutes(30), active);
    tracker.checkRetention(() -> {
      statusRequestCount++;
      return expiredIds;
    });
    return tracker.getHealth(NODE_ID, null);
  }

  @Test
  void nodeThatCanCatchUpFailsAfterSixTimesReplaceAfter() {
    assertThat(runRound(0)).isEqualTo(NodeHealth.DOWN);
    assertThat(runRound(29)).isEqualTo(NodeHealth.DOWN);
    assertThat(runRound(30)).isEqualTo(NodeHealth.OVERDUE);
    assertThat(runRound(30)).isEqualTo(NodeHealth.OVERDUE);
    assertThat(statusRequestCount).isEqualTo(1);
    assertThat(runRound(179)).isEqualTo(NodeHealth.OVERDUE);
    assertThat(runRound(180)).isEqualTo(NodeHealth.FAILED);

    tracker.recordUp(NODE_ID);
    assertThat(runRound(181)).isEqualTo(NodeHealth.DOWN);
    assertThat(runRound(211)).isEqualTo(NodeHealth.OVERDUE);
  }

  @Test
  void nodeThatNeedsACopyFailsAtReplaceAfter() {
    expiredIds = List.of(NODE_ID);
    runRound(0);
    assertThat(runRound(29)).isEqualTo(NodeHealth.DOWN);
    assertThat(runRound(30)).isEqualTo(NodeHealth.FAILED);
  }

  @Test
  void overdueNodeFailsWithinAMinuteOfNeedingACopy() {
    runRound(0);
    assertThat(runRound(60)).isEqualTo(NodeHealth.OVERDUE);
    expiredIds = List.of(NODE_ID);
    assertThat(runRound(61)).isEqualTo(NodeHealth.FAILED);
  }

  @Test
  void nodeThatIsBeingRemovedFailsAtReplaceAfter() {
    active = false;
    runRound(0);
    assertThat(runRound(29)).isEqualTo(NodeHealth.DOWN);
    assertThat(runRound(30)).isEqualTo(NodeHealth.FAILED);
  }
}
