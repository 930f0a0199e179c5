package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Offers a node 10 reads per millisecond, which another site would answer in 40 ms. */
class NodeLatencyTest {
  private static final int OFFERS_PER_MILLISECOND = 10;
  private static final long OTHER_NANOS = MILLISECONDS.toNanos(40);

  private final NodeLatency node = new NodeLatency(0);
  private long now;
  private int refusalCount;

  @Test
  void nodeWithASlowDiskGetsAboutWhatItCanServe() {
    offerReads(3000, 1);
    refusalCount = 0;
    int admittedCount = offerReads(20_000, 1);

    assertThat(admittedCount - refusalCount).isBetween(10_000, 20_000);
    assertThat(refusalCount).isLessThan(20_000 * OFFERS_PER_MILLISECOND / 50);
    assertThat(node.getStatus(now).refusal()).isEqualTo("overloaded");

    offerReads(5000, OFFERS_PER_MILLISECOND);
    assertThat(node.isHealthy(now)).isTrue();
  }

  @Test
  void stalledQueueDivertsReadsOnlyUntilItMoves() {
    for (int count = 0; count < 3; count++) {
      node.recordSend(0);
    }
    assertThat(node.tryAdmit(OTHER_NANOS, MILLISECONDS.toNanos(60))).isTrue();
    assertThat(node.tryAdmit(OTHER_NANOS, MILLISECONDS.toNanos(80))).isFalse();

    node.recordReply(0, true, MILLISECONDS.toNanos(90));
    assertThat(node.isHealthy(MILLISECONDS.toNanos(90))).isTrue();
  }

  /** The node refuses what exceeds {@code capacity} per millisecond, after a queue of 40 ms. */
  private int offerReads(int millis, int capacity) {
    int admittedCount = 0;
    int queuedCount = 0;
    for (int millisecond = 0; millisecond < millis; millisecond++) {
      now += MILLISECONDS.toNanos(1);
      queuedCount = Math.max(0, queuedCount - capacity);
      for (int offer = 0; offer < OFFERS_PER_MILLISECOND; offer++) {
        if (!node.tryAdmit(OTHER_NANOS, now)) {
          continue;
        }
        admittedCount++;
        if (queuedCount < 40 * capacity) {
          node.recordSend(now);
          node.recordReply(now - MILLISECONDS.toNanos(queuedCount++ / capacity), true, now);
        } else {
          refusalCount++;
          node.recordRefusal("overloaded", now);
        }
      }
    }
    return admittedCount;
  }
}
