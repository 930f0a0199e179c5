package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** How long commits wait for a state transfer. */
final class StateTransferLimitsTest {
  private final SimulatedShard shard = SimulatedShard.create();

  @Test
  void siteLossDuringAShortTransferStopsWritesForAtMost5Seconds() {
    assertThat(measureOutageMillis(shard, 0)).isLessThan(5000);
  }

  @Test
  void siteLossDuringALongTransferStopsWritesForAtMost30Seconds() {
    assertThat(measureOutageMillis(shard, SECONDS.toNanos(4))).isLessThan(30_000);
  }

  /** Loses site a just after a replica has returned that needs the whole state. */
  private static long measureOutageMillis(SimulatedShard target, long chunkDelayNanos) {
    target.startWrites();
    target.getReplica(3).kill();
    target.runFor(10_000);
    target.getReplica(3).start();
    target.getReplica(3).stateMachine.setChunkDelay(SECONDS.toNanos(1));
    target.runFor(3000);
    target.getReplica(3).stateMachine.setChunkDelay(chunkDelayNanos);
    assertThat(target.getReplica(3).getCounter("replication_snapshots_installed_total")).isZero();
    target.getReplicas(0, 1).forEach(SimulatedReplica::kill);
    return target.waitUntil("a primary that has committed", () -> target.getPrimaryIndex() >= 0);
  }
}
