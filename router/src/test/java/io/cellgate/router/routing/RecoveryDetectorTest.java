package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.router.routing.ShardRoute.Rank;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecoveryDetectorTest {
  private static final List<ReplicaSpec> REPLICAS =
      Stream.of("a0", "a1", "b0", "b1", "c0")
          .map(id -> new ReplicaSpec(id, id.substring(0, 1), 0, id))
          .toList();

  private final RecoveryDetector detector =
      new RecoveryDetector(new Topology(1, 1, REPLICAS, List.of()), "a", 0);
  private Rank faultRank = Rank.UNRESPONSIVE;
  private int primaryIndex;
  private long nowMillis;

  @BeforeEach
  void finishStartUp() {
    assertThat(checkForMillis(2000)).isTrue();
    assertThat(checkForMillis(60_000)).isFalse();
  }

  @Test
  void recoveryLastsFromALossUntilAMinuteAfterTheReturn() {
    assertThat(checkForMillis(1200, "b0", "b1")).isTrue();
    assertThat(checkForMillis(600_000, "b0", "b1")).isTrue();
    assertThat(checkForMillis(60_000)).isTrue();
    assertThat(checkForMillis(2000)).isFalse();
  }

  @Test
  void silenceOfASiteCountsAtOnceButAShortOneEndsWithIt() {
    for (int stall = 0; stall < 5; stall++) {
      assertThat(checkForMillis(20, "b0", "b1")).isTrue();
      assertThat(checkForMillis(580, "b0", "b1")).isTrue();
      assertThat(checkForMillis(20)).isFalse();
      assertThat(checkForMillis(380)).isFalse();
    }
  }

  @Test
  void lossOfHalfOfASiteIsNoSiteLoss() {
    assertThat(checkForMillis(5000, "b0")).isFalse();
  }

  @Test
  void stopAndStartOfALocalReplicaEachStartALimitedRecovery() {
    faultRank = Rank.UNUSABLE;

    assertThat(checkForMillis(59_000, "a0")).isTrue();
    assertThat(checkForMillis(2000, "a0")).isFalse();
    assertThat(checkForMillis(59_000)).isTrue();
    assertThat(checkForMillis(2000)).isFalse();
  }

  @Test
  void stopOfARemoteReplicaStartsAShortRecovery() {
    faultRank = Rank.UNUSABLE;

    assertThat(checkForMillis(14_000, "b0")).isTrue();
    assertThat(checkForMillis(2000, "b0")).isFalse();
  }

  @Test
  void changeOfPrimaryStartsAShortRecovery() {
    primaryIndex = 2;

    assertThat(checkForMillis(14_000)).isTrue();
    assertThat(checkForMillis(2000)).isFalse();
  }

  @Test
  void shortRecoveryDoesNotEndALongOne() {
    faultRank = Rank.UNUSABLE;
    checkForMillis(1000, "a0");
    primaryIndex = 2;

    assertThat(checkForMillis(50_000, "a0")).isTrue();
  }

  /** Returns the result of the last check. */
  private boolean checkForMillis(long millis, String... faultedIds) {
    List<ShardRoute.Replica> replicas =
        REPLICAS.stream()
            .map(replica ->
                List.of(faultedIds).contains(replica.id()) ? faultRank : Rank.LOCAL_REPLICA)
            .map(rank -> new ShardRoute.Replica(1, rank, rank))
            .toList();
    boolean isRecovering = false;
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis += 20) {
      isRecovering =
          detector.checkRecovery(
              List.of(new ShardRoute(primaryIndex, replicas, REPLICAS, 0)),
              MILLISECONDS.toNanos(nowMillis));
    }
    return isRecovering;
  }
}
