package io.cellgate.mysql;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.runtime.SharedBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one connection can make a server hold. */
class ClientMemoryTest {
  private static final int QUERY = 0x03;
  private static final int PREPARE = 0x16;
  private static final int EXECUTE = 0x17;
  private static final int FETCH = 0x1C;
  private static final int LARGE_BYTES = 2 << 20;

  private final WireClient client = WireClient.connect(Capabilities.DEPRECATE_EOF);

  @AfterEach
  void disconnect() {
    client.disconnect();
  }

  @Test
  void payloadIsChargedAsItArrives() {
    byte[] packet = WireClient.createPackets(new byte[LARGE_BYTES], 0);
    client.sendBytes(Arrays.copyOf(packet, 100));
    assertThat(client.budget.getUsedBytes()).isZero();
    client.sendBytes(Arrays.copyOfRange(packet, 100, 100_004));
    assertThat(client.budget.getUsedBytes()).isBetween(100_000L, 200_000L);
  }

  @Test
  void unreadSmallResponsesAreChargedAndCloseTheConnectionWithoutMemory() {
    client
        .channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    client.sendCommand(QUERY, new byte[1000]);
    assertThat(client.bufferBudget.getUsedBytes()).isGreaterThan(1000);
    assertThat(client.channel.isOpen()).isTrue();

    ConnectionBudget other =
        new ConnectionBudget(client.bufferBudget, client.handler::getBudgetOwner);
    long freeBytes = WireClient.BUDGET_BYTES - client.bufferBudget.getUsedBytes();
    other.reserve(freeBytes);
    client.sendCommand(QUERY, new byte[1000]);
    assertThat(client.channel.isOpen()).isFalse();
    other.release(freeBytes);
  }

  @Test
  void smallResponseThatIsSentAtOnceNeedsNoMemory() {
    ConnectionBudget other =
        new ConnectionBudget(client.bufferBudget, client.handler::getBudgetOwner);
    other.reserve(WireClient.BUDGET_BYTES);
    client.sendCommand(QUERY, new byte[1000]);
    other.release(WireClient.BUDGET_BYTES);

    assertThat(client.readEchoedRow()).hasSize(1000);
    assertThat(client.channel.isOpen()).isTrue();
  }

  @Test
  void stalledPayloadClosesConnection() {
    client.channel.freezeTime();
    long timeoutSeconds = EchoHandler.READ_TIMEOUT.toSeconds();
    advanceTime(2 * timeoutSeconds);
    client.sendBytes(Arrays.copyOf(WireClient.createPackets(new byte[LARGE_BYTES], 0), 100_000));
    advanceTime(timeoutSeconds - 1);
    client.sendBytes(new byte[1]);
    advanceTime(timeoutSeconds - 1);
    assertThat(client.channel.isOpen()).isTrue();
    advanceTime(1);
    assertThat(client.channel.isOpen()).isFalse();
  }

  @Test
  void accountWithoutRightsCannotSendLargePayload() {
    client.handler.budgetOwner = SharedBudget.RESTRICTED_OWNER;
    client.sendCommand(QUERY, new byte[LARGE_BYTES]);
    assertThat(client.readErrorCode()).isEqualTo(1153);
  }

  @Test
  void otherAccountLeavesMemoryForSmallShares() {
    ConnectionBudget other = new ConnectionBudget(client.budget, () -> 5);
    other.reserve(WireClient.BUDGET_BYTES);
    client.sendCommand(QUERY, new byte[100_000]);
    assertThat(client.readEchoedRow()).hasSize(100_000);
    assertThatThrownBy(() -> new ConnectionBudget(client.budget, () -> 5).reserve(1))
        .hasFieldOrPropertyWithValue("code", 9002);
    other.release(WireClient.BUDGET_BYTES);
  }

  @Test
  void rowIsChargedUntilItIsWritten() {
    ChannelOutboundHandlerAdapter slowClient =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void flush(ChannelHandlerContext context) {}
        };
    client.channel.pipeline().addFirst(slowClient);
    client.sendCommand(QUERY, new byte[LARGE_BYTES]);
    assertThat(client.outputBudget.getUsedBytes()).isGreaterThan(LARGE_BYTES);
    client.channel.pipeline().remove(slowClient).flush();
    assertThat(client.outputBudget.getUsedBytes()).isZero();
    assertThat(client.readEchoedRow()).hasSize(LARGE_BYTES);
  }

  @Test
  void rowBeyondOutputBudgetFailsOnlyItsCommand() {
    ConnectionBudget other =
        new ConnectionBudget(client.outputBudget, client.handler::getBudgetOwner);
    other.reserve(WireClient.BUDGET_BYTES);
    client.sendCommand(QUERY, new byte[LARGE_BYTES]);
    skipPayloads(2);
    assertThat(client.readErrorCode()).isEqualTo(9002);
    client.sendCommand(QUERY, "07");
    assertThat(client.readEchoedRow()).containsExactly(7);
    other.release(WireClient.BUDGET_BYTES);
  }

  @Test
  void fetchBeyondOutputBudgetFailsOnlyItsCommand() {
    executeWithCursor(List.of(createRow(50_000)));
    skipPayloads(3);
    ConnectionBudget other =
        new ConnectionBudget(client.outputBudget, client.handler::getBudgetOwner);
    other.reserve(WireClient.BUDGET_BYTES);
    client.sendCommand(FETCH, "01000000 01000000");
    assertThat(client.readErrorCode()).isEqualTo(9002);
    other.release(WireClient.BUDGET_BYTES);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3})
  void cursorFileLeavesDescriptorsForTheProcessAndConnections(long freeCount) {
    client.descriptorLimit = DescriptorBudget.RESERVED_COUNT + freeCount;
    executeWithCursor(Collections.nCopies(6, createRow(50_000)));
    skipPayloads(3);
    client.sendCommand(FETCH, "01000000 01000000");
    assertThat(client.readErrorCode()).isEqualTo(1114);
  }

  @Test
  void descriptorsOfOtherUsesAreNotGranted() {
    DescriptorBudget descriptors =
        new DescriptorBudget(() -> DescriptorBudget.RESERVED_COUNT + 51, () -> 50);
    assertThat(descriptors.tryAcquire()).isTrue();
    assertThat(descriptors.tryAcquire()).isFalse();
    descriptors.release();
    assertThat(descriptors.tryAcquire()).isTrue();
  }

  @Test
  void cursorFilesLeaveTheLoginReserve() {
    DescriptorBudget descriptors =
        new DescriptorBudget(() -> DescriptorBudget.RESERVED_COUNT + 64, () -> 0);
    for (int count = 0; count < 59; count++) {
      assertThat(descriptors.tryAcquire()).isTrue();
    }
    assertThat(descriptors.tryAcquireForFile(1)).isTrue();
    assertThat(descriptors.tryAcquireForFile(1)).isFalse();
    assertThat(descriptors.getConnectionCapacity()).isEqualTo(63);
  }

  private void executeWithCursor(List<byte[]> rows) {
    client.sendCommand(PREPARE, "");
    client.readPayload();
    client.handler.rows = rows;
    client.sendCommand(EXECUTE, "01000000 01 01000000");
  }

  private static byte[] createRow(int valueLength) {
    ByteBuf row = Unpooled.buffer();
    WireFormat.writeLengthEncoded(row, "x".repeat(valueLength));
    return ByteBufUtil.getBytes(row);
  }

  private void skipPayloads(int count) {
    for (int index = 0; index < count; index++) {
      client.readPayload();
    }
  }

  private void advanceTime(long seconds) {
    client.channel.advanceTimeBy(seconds, SECONDS);
    client.channel.runScheduledPendingTasks();
  }
}
