package io.cellgate.transport.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class LivenessTest {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(250);

  private static final class End {
    final Liveness liveness = new Liveness();
    boolean idle;
    int keepaliveCount;

    void runTick(End peer) {
      liveness.addElapsed(TICK_NANOS);
      if (liveness.isKeepaliveDue(() -> idle)) {
        keepaliveCount++;
        liveness.recordSend(idle);
        peer.liveness.recordReceive(idle);
      }
    }
  }

  private final End client = new End();
  private final End server = new End();

  @Test
  void idleEndsExchangeOneKeepalivePerTenSeconds() {
    client.idle = true;
    server.idle = true;
    runBothEnds(4);
    client.keepaliveCount = 0;
    server.keepaliveCount = 0;
    runBothEnds(240);
    assertThat(client.keepaliveCount).isEqualTo(6);
    assertThat(server.keepaliveCount).isEqualTo(6);
    assertThat(countTicksUntilTimeout(client)).isBetween(9, 49);
  }

  @Test
  void endThatIsNotIdleDetectsSilenceOfIdlePeerWithinTwoSeconds() {
    client.idle = true;
    runBothEnds(100);
    assertThat(countTicksUntilTimeout(server)).isLessThanOrEqualTo(9);
  }

  @Test
  void messageRestartsTheShortTimeout() {
    client.idle = true;
    server.idle = true;
    runBothEnds(30);
    client.idle = false;
    client.liveness.recordSend(false);
    assertThat(countTicksUntilTimeout(client)).isEqualTo(9);
  }

  @Test
  void runningPeerIsNeverUnresponsiveWhateverTheChangesOfState() {
    RandomGenerator random = new SplittableRandom(1);
    for (int step = 0; step < 10_000; step++) {
      End sender = random.nextBoolean() ? client : server;
      sender.idle = random.nextBoolean();
      if (random.nextBoolean()) {
        sender.liveness.recordSend(false);
        (sender.equals(client) ? server : client).liveness.recordReceive(false);
      }
      runBothEnds(random.nextInt(60));
    }
  }

  private void runBothEnds(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      client.runTick(server);
      server.runTick(client);
      assertThat(client.liveness.isPeerUnresponsive() || server.liveness.isPeerUnresponsive())
          .isFalse();
    }
  }

  private static int countTicksUntilTimeout(End end) {
    int tickCount = 0;
    for (; !end.liveness.isPeerUnresponsive(); tickCount++) {
      end.runTick(new End());
    }
    return tickCount;
  }
}
