package io.cellgate.node.primary;

import static io.cellgate.core.shard.LockMode.EXCLUSIVE;
import static io.cellgate.core.shard.LockMode.GAP;
import static io.cellgate.core.shard.LockMode.SHARED;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.node.state.RangeLock;
import io.cellgate.transport.protocol.TransactionId;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GapLockTest {
  private final LockTable locks = new LockTable(Runnable::run);

  @Test
  void indexReadThatIsQueuedBehindAnInsertHasABlocker() {
    byte[] key = encodeKey(50);
    LockOwner firstInserter = createOwner(1);
    LockOwner gapHolder = createOwner(2);
    LockOwner secondInserter = createOwner(3);
    LockOwner reader = createOwner(4);
    LockRequest read = new LockRequest(key, GAP);
    locks.grant(key, EXCLUSIVE, firstInserter);
    locks.enqueue(read, gapHolder, () -> {});
    locks.enqueue(new LockRequest(key, EXCLUSIVE, true), secondInserter, () -> {});
    locks.enqueue(read, reader, () -> {});
    locks.releaseAll(firstInserter);

    assertThat(locks.hasKeyLock(key, reader)).isFalse();
    assertThat(locks.findBlockers(read, reader)).containsExactly(secondInserter);
  }

  @Test
  void rangeLocksTakeMemoryInProportionToTheirCount() {
    List<LockOwner> readers = IntStream.range(0, 100).mapToObj(GapLockTest::createOwner).toList();
    readers.forEach(reader -> locks.grant(new RangeLock(KeyRange.ALL_KEYS, SHARED), reader));
    LockOwner deleter = createOwner(100);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    int lockCount = 5000;
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int key = 0; key < lockCount; key++) {
      locks.grant(new RangeLock(KeyRange.ofKey(encodeKey(2 * key)), GAP), deleter);
    }

    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / lockCount)
        .isLessThan(2000);
    assertThat(locks.findBlockers(new LockRequest(encodeKey(2), EXCLUSIVE, true), createOwner(101)))
        .hasSize(101);
  }

  private static LockOwner createOwner(int position) {
    return new LockOwner(new TransactionId(position, 1), null);
  }

  private static byte[] encodeKey(int key) {
    return new ByteWriter().writeInt(key).toByteArray();
  }
}
