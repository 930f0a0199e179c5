package io.cellgate.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Counters;
import io.cellgate.replication.ManualLoop;
import org.junit.jupiter.api.Test;

final class BulkPacerTest {
  @Test
  void growingRoundTripLowersTheRateUnlessBusyLoopsExplainIt() {
    long unchangedWaitNanos = measureWaitNanos(0, 0);

    assertThat(measureWaitNanos(200, 0)).isGreaterThan(unchangedWaitNanos);
    assertThat(measureWaitNanos(200, 200)).isEqualTo(unchangedWaitNanos);
  }

  /** Returns the wait after one message, once a round trip of 40 ms has grown twice. */
  private static long measureWaitNanos(long extraMillis, long loopDelayMillis) {
    BulkPacer pacer = new BulkPacer(new BackgroundThrottle(new ManualLoop(), new Counters()), 0);
    pacer.recordRoundTrip(MILLISECONDS.toNanos(40), 0, 0);
    for (int count = 0; count < 2; count++) {
      pacer.recordRoundTrip(
          MILLISECONDS.toNanos(40 + extraMillis), MILLISECONDS.toNanos(loopDelayMillis), 0);
    }
    pacer.recordFileChunk(BulkPacer.MAX_MESSAGE_BYTES, /* urgent= */ true, 0);
    return pacer.getLinkWaitNanos(0);
  }
}
