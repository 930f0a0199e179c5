package io.cellgate.node.primary;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.LockMode;
import io.cellgate.node.service.IdleConnection;
import io.cellgate.transport.protocol.TransactionId;
import org.junit.jupiter.api.Test;

/** A statement can look up a key far longer than any that a table can store. */
class OpenTransactionTest {
  private static final int KEY_BYTES = 1 << 20;

  private final OpenTransaction transaction =
      new OpenTransaction(new IdleConnection(), new TransactionId(1, 1), 1, 1);

  @Test
  void lockedKeysCountAsMemory() {
    assertThat(
            new LockTable(Runnable::run)
                .grant(new byte[KEY_BYTES], LockMode.EXCLUSIVE, transaction.owner))
        .isTrue();
    assertThat(transaction.getMemoryBytes()).isGreaterThan(KEY_BYTES);
  }

  @Test
  void readSetOfLongKeysBecomesOneRangeThatCoversThem() {
    for (int batch = 0; batch < 100; batch++) {
      transaction.addRead(batch, KeyRange.ofKey(new byte[KEY_BYTES + batch]));
    }
    assertThat(transaction.reads).hasSizeLessThan(4);
    assertThat(transaction.reads.getFirst().batch()).isZero();
    assertThat(transaction.reads.getFirst().value().contains(new byte[KEY_BYTES + 50])).isTrue();
  }
}
