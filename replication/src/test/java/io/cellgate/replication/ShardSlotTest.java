package io.cellgate.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ShardSlotTest {
  private static final EntryId LAST = new EntryId(2, 10, 1000);

  private final ShardSlot slot = new ShardSlot();
  private int progressCount;

  @BeforeEach
  void followPrimary() {
    slot.setRole(ShardSlot.Role.FOLLOWER, LAST.term(), LAST);
    slot.setApplied(LAST, Long.MAX_VALUE);
    slot.setProgressListener(() -> progressCount++);
  }

  @Test
  void leavesToConsensusWhatItCannotCheck() {
    assertThat(slot.acceptsPromise(2, 10)).isTrue();
    assertThat(slot.acceptsPromise(1, 10)).as("a promise of a deposed primary").isFalse();
    assertThat(slot.acceptsPromise(2, 9)).as("one that the last entry can refute").isFalse();

    slot.clearRole();
    assertThat(slot.acceptsPromise(2, 10)).isFalse();
  }

  @Test
  void promiseAfterAnUnappliedEntryWaitsForConsensus() {
    ClosedPosition promise = new ClosedPosition(11, 1500);
    assertThat(slot.storePromise(promise)).isFalse();
    assertThat(slot.getClosedPosition()).isEqualTo(LAST.position());

    List<ClosedPosition> taken = new ArrayList<>();
    slot.takePromise((_, closed) -> taken.add(closed));
    slot.takePromise((_, closed) -> taken.add(closed));
    assertThat(taken).containsExactly(promise);
  }

  @Test
  void resumesAReadOnceItsPositionIsClosed() {
    slot.setAwaitedPosition(1200);
    assertThat(slot.storePromise(new ClosedPosition(10, 1199))).isTrue();
    assertThat(progressCount).isZero();

    assertThat(slot.storePromise(new ClosedPosition(10, 1200))).isTrue();
    assertThat(progressCount).isOne();
    assertThat(slot.getResolvedPosition()).isEqualTo(1200);
  }
}
