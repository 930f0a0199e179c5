package io.cellgate.node.primary;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LockTableTest {
  private final Queue<Runnable> steps = new ArrayDeque<>();
  private final LockTable locks = new LockTable(steps::add);

  @Test
  void grantsTheOldestTransactionFirst() {
    byte[] key = {1};
    LockTable.Owner holder = new LockTable.Owner(new TransactionId(2, 1), null);
    LockTable.Owner younger = new LockTable.Owner(new TransactionId(3, 1), null);
    LockTable.Owner older = new LockTable.Owner(new TransactionId(1, 1), null);
    assertThat(locks.tryAcquire(key, holder)).isTrue();
    locks.enqueue(key, younger, () -> {});
    locks.enqueue(key, older, () -> {});

    locks.releaseAll(holder);
    assertThat(locks.findHolder(key)).isSameAs(older);
    locks.releaseAll(older);
    assertThat(locks.findHolder(key)).isSameAs(younger);
  }

  @Test
  void manyLocksAreReleasedInStepsAndPassedToTheirWaiters() {
    LockTable.Owner holder = new LockTable.Owner(new TransactionId(1, 1), null);
    LockTable.Owner waiter = new LockTable.Owner(new TransactionId(2, 1), null);
    int lastKey = 2 * LockTable.MAX_RELEASES_PER_STEP;
    for (int key = 0; key <= lastKey; key++) {
      assertThat(locks.tryAcquire(encodeKey(key), holder)).isTrue();
    }
    AtomicBoolean granted = new AtomicBoolean();
    locks.enqueue(encodeKey(lastKey), waiter, () -> granted.set(true));

    locks.releaseAll(holder);
    assertThat(locks.tryAcquire(encodeKey(0), waiter)).isTrue();
    assertThat(granted).isFalse();
    while (!steps.isEmpty()) {
      steps.remove().run();
    }

    assertThat(granted).isTrue();
    assertThat(locks.findHolder(encodeKey(lastKey))).isSameAs(waiter);
    assertThat(locks.getCount()).isEqualTo(2);
  }

  private static byte[] encodeKey(int key) {
    return new ByteWriter().writeInt(key).toByteArray();
  }
}
