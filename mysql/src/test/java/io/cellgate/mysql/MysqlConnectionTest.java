package io.cellgate.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MysqlConnectionTest {
  private static final int QUERY = 0x03;
  private static final int PING = 0x0E;
  private static final int UTF8MB4 = 45;

  @Test
  void wrongPasswordClosesConnection() {
    WireClient client = new WireClient();
    client.sendLogin(0, UTF8MB4, HandshakeResponse.SHA1_PLUGIN, client.scramble("wrong"));
    assertThat(client.readErrorCode()).isEqualTo(1045);
    assertThat(client.channel.isOpen()).isFalse();
  }

  @Test
  void emptyResponseIsRequestedAgainAndThenRefused() {
    WireClient client = new WireClient();
    client.sendLogin(0, UTF8MB4, "unknown_plugin", new byte[0]);
    assertThat(new String(client.readPayload(), UTF_8)).contains(HandshakeResponse.SHA256_PLUGIN);
    client.sendPayload(new byte[0]);
    assertThat(client.readErrorCode()).isEqualTo(1045);
  }

  @Test
  void loginSucceedsAfterPluginSwitch() {
    WireClient client = new WireClient();
    client.sendLogin(0, UTF8MB4, HandshakeResponse.SHA1_PLUGIN, new byte[0]);
    assertThat(client.readPayload()).startsWith(0xFE);
    client.sendPayload(client.scramble(EchoHandler.PASSWORD));
    assertThat(client.readPayload()).startsWith(0);
  }

  @Test
  void plaintextLoginIsRefusedWhenTlsIsRequired() {
    WireClient client = new WireClient(true);
    client.sendLogin(
        0, UTF8MB4, HandshakeResponse.SHA1_PLUGIN, client.scramble(EchoHandler.PASSWORD));
    assertThat(client.readErrorCode()).isEqualTo(3159);
  }

  @Test
  void loginTimeoutClosesOnlyUnauthenticatedConnections() {
    WireClient silent = new WireClient();
    WireClient authenticated = WireClient.connect(0);
    for (WireClient client : List.of(silent, authenticated)) {
      client.channel.advanceTimeBy(WireClient.LOGIN_TIMEOUT.toSeconds() + 1, SECONDS);
      client.channel.runScheduledPendingTasks();
    }
    assertThat(silent.channel.isOpen()).isFalse();
    assertThat(authenticated.channel.isOpen()).isTrue();
  }

  @Test
  void changeUserWithWrongPasswordClosesConnection() {
    WireClient client = WireClient.connect(0);
    client.sendCommand(0x11, "7500 14" + "41".repeat(20) + "00");
    assertThat(client.readErrorCode()).isEqualTo(1045);
    assertThat(client.channel.isOpen()).isFalse();
  }

  @Test
  void shortResponseIsOneWrite() {
    WireClient client = WireClient.connect(0);
    client.sendCommand(QUERY, "0161");
    assertThat(client.channel.outboundMessages()).hasSize(1);
    assertThat(client.readPayload()).containsExactly(1);
    client.readPayload();
    assertThat(client.readPayload()).asHexString().isEqualTo("FE00000200");
    assertThat(client.readPayload()).asHexString().isEqualTo("0161");
    assertThat(client.readPayload()).asHexString().isEqualTo("FE00000200");
  }

  @ParameterizedTest
  @ValueSource(ints = {0xFFFFFE, 0xFFFFFF, 0x1000000, 2 * 0xFFFFFF})
  void payloadsAroundMaximumPacketLengthRoundTrip(int length) {
    byte[] body = new byte[length];
    new SplittableRandom(length).nextBytes(body);
    WireClient client = WireClient.connect(Capabilities.DEPRECATE_EOF);
    client.sendCommand(QUERY, body);
    assertThat(Arrays.equals(client.readEchoedRow(), body)).isTrue();
    client.disconnect();
  }

  @Test
  void payloadOverLimitIsRefused() {
    WireClient client = WireClient.connect(0);
    client.sendCommand(QUERY, new byte[WireClient.MAX_PACKET_BYTES]);
    assertThat(client.readErrorCode()).isEqualTo(1153);
    client.disconnect();
  }

  @Test
  void largePayloadIsRefusedWhenMemoryBudgetIsExhausted() {
    WireClient client = WireClient.connect(Capabilities.DEPRECATE_EOF);
    new ConnectionBudget(client.budget, client.handler::getBudgetOwner)
        .reserve(WireClient.BUDGET_BYTES);
    client.sendCommand(QUERY, "00");
    assertThat(client.readEchoedRow()).containsExactly(0);
    client.sendCommand(QUERY, new byte[1 << 20]);
    assertThat(client.readErrorCode()).isEqualTo(9002);
  }

  @Test
  void pipelinedCommandsRunOneAtATimeAndPauseReading() {
    WireClient client = WireClient.connect(Capabilities.DEPRECATE_EOF);
    client.handler.delaysResponses = true;
    int commandCount = 100;
    for (int index = 0; index < commandCount; index++) {
      byte[] body = new byte[1024];
      body[0] = (byte) index;
      client.sendCommand(QUERY, body);
    }
    assertThat(client.channel.config().isAutoRead()).isFalse();
    for (int index = 0; index < commandCount; index++) {
      assertThat(client.handler.delayedResponses).hasSize(1);
      client.handler.delayedResponses.removeFirst().run();
      client.expectNewResponse();
      assertThat(client.readEchoedRow()).startsWith(index);
    }
    assertThat(client.channel.config().isAutoRead()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commandsReadInTheSamePassAsDisconnectStillRun(boolean runsBatchBeforeInactiveEvent) {
    List<Runnable> batchTasks = new ArrayList<>();
    WireClient client = new WireClient(false, batchTasks::add);
    client.sendLogin(
        0, UTF8MB4, HandshakeResponse.SHA1_PLUGIN, client.scramble(EchoHandler.PASSWORD));
    client.handler.delaysResponses = true;
    byte[] command = WireClient.createPackets(new byte[] {QUERY, 1, 'a'}, 0);
    client.sendBytes(new ByteWriter().writeRaw(command).writeRaw(command).toByteArray());
    assertThat(client.handler.delayedResponses).isEmpty();
    if (runsBatchBeforeInactiveEvent) {
      client.channel.closeFuture().addListener(_ -> List.copyOf(batchTasks).forEach(Runnable::run));
    }
    client.channel.close().syncUninterruptibly();
    for (int index = 0; index < 2; index++) {
      assertThat(client.handler.delayedResponses).as("command %d", index).hasSize(1);
      client.handler.delayedResponses.removeFirst().run();
    }
    client.channel.runPendingTasks();
    client.disconnect();
  }

  @Test
  void fieldListHasNoHeaderAndEndsWithEof() {
    WireClient client = WireClient.connect(0);
    client.sendCommand(0x04, "7400");
    assertThat(client.readPayload()).startsWith(3, 'd', 'e', 'f').endsWith(0xFB);
    assertThat(client.readPayload()).startsWith(0xFE);
  }

  @Test
  void unknownCommandKeepsConnectionOpen() {
    WireClient client = WireClient.connect(0);
    client.sendCommand(0x7F, "");
    assertThat(client.readErrorCode()).isEqualTo(1047);
    client.sendCommand(PING, "");
    assertThat(client.readPayload()).startsWith(0);
  }

  @Test
  void sessionStateIsSentOnlyToClientsThatTrackIt() {
    WireClient tracking = WireClient.connect(Capabilities.SESSION_TRACK);
    WireClient plain = WireClient.connect(0);
    for (WireClient client : List.of(tracking, plain)) {
      client.handler.stateChanges = List.of(StateChange.ofVariable("a", "b"));
      client.sendCommand(PING, "");
    }
    assertThat(tracking.readPayload()).asHexString().isEqualTo("000000024000000006000401610162");
    assertThat(plain.readPayload()).asHexString().isEqualTo("00000002000000");
  }
}
