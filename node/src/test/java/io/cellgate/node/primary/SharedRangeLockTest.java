package io.cellgate.node.primary;

import static io.cellgate.core.shard.LockMode.EXCLUSIVE;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.LockMode;
import io.cellgate.node.state.RangeLock;
import io.cellgate.transport.protocol.TransactionId;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedRangeLockTest {
  private static final int HOLDER_COUNT = 1000;
  private static final int CHECK_COUNT = 4000;
  private static final byte[] KEY = {1};

  /** Allocated bytes measure the work, because they do not depend on the machine's load. */
  @ParameterizedTest
  @CsvSource({"SHARED, SHARED", "SHARED, GAP", "GAP, GAP", "GAP, EXCLUSIVE"})
  void conflictCheckSkipsCompatibleHolders(LockMode heldMode, LockMode requestedMode) {
    LockTable locks = new LockTable(Runnable::run);
    for (int index = 0; index < HOLDER_COUNT; index++) {
      locks.grant(new RangeLock(KeyRange.ALL_KEYS, heldMode), createOwner(index));
    }
    LockOwner reader = createOwner(HOLDER_COUNT);
    LockRequest request = new LockRequest(KEY, requestedMode);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    int blockerCount = 0;
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int index = 0; index < CHECK_COUNT; index++) {
      blockerCount += locks.findBlockers(request, reader).size();
    }

    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / CHECK_COUNT)
        .isLessThan(2000);
    assertThat(blockerCount).isZero();
    assertThat(locks.findBlockers(new LockRequest(KEY, EXCLUSIVE, true), reader))
        .hasSize(HOLDER_COUNT);
  }

  private static LockOwner createOwner(int position) {
    return new LockOwner(new TransactionId(position, 1), null);
  }
}
