package io.cellgate.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.SharedBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Collections;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One account's cursors leave disk space and files for those of other accounts. */
class CursorShareTest {
  private static final int PREPARE = 0x16;
  private static final int EXECUTE = 0x17;

  /** Each row is one chunk of a cursor's file. A small share has two. */
  private static final int ROW_BYTES = 260 << 10;

  private static final int MAX_ROW_COUNT = 2 * SharedBudget.SMALL_SHARES_PER_CAPACITY;

  private final WireClient client = WireClient.connect(0, MAX_ROW_COUNT * (ROW_BYTES + 100));
  private int statementCount;

  @AfterEach
  void disconnect() {
    client.disconnect();
  }

  @Test
  void accountThatFillsTheStorageLeavesASmallShare() {
    assertThat(tryOpenCursor(1, MAX_ROW_COUNT)).isTrue();

    assertThat(tryOpenCursor(1, 2)).isFalse();
    assertThat(tryOpenCursor(2, 2)).isTrue();
  }

  @Test
  void accountsWithoutRightsGetOnlyASmallShare() {
    assertThat(tryOpenCursor(SharedBudget.RESTRICTED_OWNER, 2)).isTrue();
    assertThat(tryOpenCursor(SharedBudget.RESTRICTED_OWNER, 2)).isFalse();
  }

  @Test
  void accountThatOpensAllFilesLeavesASmallShare() {
    DescriptorBudget descriptors =
        new DescriptorBudget(() -> DescriptorBudget.RESERVED_COUNT + 512, () -> 0);

    assertThat(acquireAllFiles(descriptors, 1)).isEqualTo(120);
    assertThat(acquireAllFiles(descriptors, 2)).isEqualTo(2);
    descriptors.releaseForFile(2);
    assertThat(acquireAllFiles(descriptors, 1)).isZero();
    assertThat(acquireAllFiles(descriptors, 2)).isEqualTo(1);
  }

  private static int acquireAllFiles(DescriptorBudget descriptors, long owner) {
    int fileCount = 0;
    while (descriptors.tryAcquireForFile(owner)) {
      fileCount++;
    }
    return fileCount;
  }

  /** Returns false for error 1114. */
  private boolean tryOpenCursor(long owner, int rowCount) {
    client.handler.budgetOwner = owner;
    client.sendCommand(PREPARE, "");
    client.readPayload();
    ByteBuf row = Unpooled.buffer();
    WireFormat.writeLengthEncoded(row, "x".repeat(ROW_BYTES));
    client.handler.rows = Collections.nCopies(rowCount, ByteBufUtil.getBytes(row));
    client.sendCommand(EXECUTE, "%02x000000 01 01000000".formatted(++statementCount));
    ByteBuf response = Unpooled.wrappedBuffer(client.readPayload());
    if (response.readUnsignedByte() == 0xFF) {
      assertThat(response.readUnsignedShortLE()).isEqualTo(1114);
      return false;
    }
    client.readPayload();
    client.readPayload();
    return true;
  }
}
