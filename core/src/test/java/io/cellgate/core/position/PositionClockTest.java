package io.cellgate.core.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PositionClockTest {
  @Test
  void advancesWithMonotonicTimeAndJumpsOnlyForward() {
    AtomicLong nanoTime = new AtomicLong(-500);
    PositionClock clock = new PositionClock(nanoTime::get, 1000);
    nanoTime.addAndGet(10);
    clock.observe(900);
    assertThat(clock.getPosition()).isEqualTo(1010);
    clock.observe(5000);
    nanoTime.addAndGet(10);
    assertThat(clock.getPosition()).isEqualTo(5010);
  }
}
