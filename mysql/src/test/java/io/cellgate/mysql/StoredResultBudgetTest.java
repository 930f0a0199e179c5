package io.cellgate.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import java.util.Collections;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A limit refuses a stored result in place of its first packet, or not at all. */
class StoredResultBudgetTest {
  private static final int ROW_BYTES = 200;
  private static final int LARGE_ROW_COUNT = WireClient.CURSOR_BYTES / ROW_BYTES * 9 / 10;

  private final WireClient client = WireClient.connect(Capabilities.DEPRECATE_EOF);

  @BeforeEach
  void prepareStatement() {
    client.handler.storesRows = true;
    client.sendCommand(0x16, "");
    client.readPayload();
  }

  @AfterEach
  void disconnect() {
    client.disconnect();
  }

  @Test
  void onlyLargeResultNeedsFile() {
    client.descriptorLimit = 0;
    executeQuery(1000);
    expectRows(1000);
    // The only file operation is still running after the last row.
    executeQuery(1400);
    assertThat(client.readErrorCode()).isEqualTo(1114);
  }

  @Test
  void storageIsLimitedAndReleased() {
    executeQuery(2 * LARGE_ROW_COUNT);
    assertThat(client.readErrorCode()).isEqualTo(1114);
    for (int round = 0; round < 2; round++) {
      executeQuery(LARGE_ROW_COUNT);
      expectRows(LARGE_ROW_COUNT);
    }
  }

  @Test
  void fullOutputBudgetRefusesOnlyLargeResultThatHasNotBegun() {
    pauseOutputAtNextFlush();
    executeQuery(LARGE_ROW_COUNT);
    assertThat(client.hasOutput()).isTrue();
    assertThat(client.outputBudget.getUsedBytes()).isPositive();
    ConnectionBudget other =
        new ConnectionBudget(client.outputBudget, client.handler::getBudgetOwner);
    long freeBytes = WireClient.BUDGET_BYTES - client.outputBudget.getUsedBytes();
    other.reserve(freeBytes);
    setWritable(true);
    expectRows(LARGE_ROW_COUNT);

    other.reserve(WireClient.BUDGET_BYTES - freeBytes);
    executeQuery(LARGE_ROW_COUNT);
    assertThat(client.readErrorCode()).isEqualTo(9002);
    executeQuery(10);
    expectRows(10);
    other.release(WireClient.BUDGET_BYTES);
  }

  @Test
  void disconnectReleasesUnsentResult() {
    pauseOutputAtNextFlush();
    executeQuery(LARGE_ROW_COUNT);
    assertThat(client.hasOutput()).isTrue();
    assertThat(client.budget.getUsedBytes()).isGreaterThan(256 * 1024);
  }

  private void pauseOutputAtNextFlush() {
    client
        .channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {
                context.pipeline().remove(this);
                setWritable(false);
                context.flush();
              }
            });
  }

  private void setWritable(boolean isWritable) {
    client.channel.unsafe().outboundBuffer().setUserDefinedWritability(1, isWritable);
  }

  private void executeQuery(int rowCount) {
    byte[] row = new byte[ROW_BYTES];
    row[0] = (byte) (ROW_BYTES - 1);
    client.handler.rows = Collections.nCopies(rowCount, row);
    client.sendCommand(0x17, "01000000 00 01000000");
  }

  private void expectRows(int rowCount) {
    assertThat(client.readPayload()).containsExactly(1);
    client.readPayload();
    for (int index = 0; index < rowCount; index++) {
      assertThat(client.readPayload()).endsWith(client.handler.rows.get(index));
    }
    assertThat(client.readPayload()).containsExactly(0xFE, 0, 0, StatusFlags.AUTOCOMMIT, 0, 0, 0);
  }
}
