package io.cellgate.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.SharedBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.Executor;

/** Exchanges raw packets with a connection whose handler is an {@link EchoHandler}. */
final class WireClient {
  static final int BASIC_CAPABILITIES =
      Capabilities.PROTOCOL_41 | Capabilities.SECURE_CONNECTION | Capabilities.PLUGIN_AUTH;
  static final int MAX_PACKET_BYTES = 40 << 20;
  static final long BUDGET_BYTES = 64 << 20;
  static final int CURSOR_BYTES = 1 << 20;
  static final int MAX_STATEMENTS = 3;
  static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(10);

  final EmbeddedChannel channel = new EmbeddedChannel();
  final SharedBudget budget = new SharedBudget("commands", BUDGET_BYTES);
  final SharedBudget outputBudget = new SharedBudget("unread rows", BUDGET_BYTES);
  final SharedBudget bufferBudget = new SharedBudget("connection buffers", BUDGET_BYTES);

  /** The limit of open files, of which the process holds none besides those of cursors. */
  long descriptorLimit = Long.MAX_VALUE;

  final EchoHandler handler;
  private final ByteBuf received = Unpooled.buffer();
  private final byte[] nonce;
  private int sequenceId;

  WireClient() {
    this(false);
  }

  WireClient(boolean requireTls) {
    this(requireTls, Runnable::run);
  }

  /** {@code batchExecutor} runs the stages of the connection's {@link ClientBatch}. */
  WireClient(boolean requireTls, Executor batchExecutor) {
    this(requireTls, batchExecutor, CURSOR_BYTES);
  }

  private WireClient(boolean requireTls, Executor batchExecutor, int cursorBytes) {
    ServerSettings settings =
        new ServerSettings(
            "8.0.36",
            null,
            requireTls,
            MAX_PACKET_BYTES,
            MAX_STATEMENTS,
            LOGIN_TIMEOUT,
            Duration.ofSeconds(60),
            budget,
            outputBudget,
            bufferBudget,
            new CursorStorage(
                Path.of(System.getProperty("java.io.tmpdir")),
                cursorBytes,
                new DescriptorBudget(() -> descriptorLimit, () -> 0),
                Runnable::run));
    MysqlConnection connection =
        new MysqlConnection(channel, 7, settings, new ClientBatch(batchExecutor));
    handler = new EchoHandler(connection.getResponses());
    connection.start(handler);
    PayloadReader greeting = new PayloadReader(readPayload());
    greeting.readTerminatedString();
    greeting.skip(4);
    ByteWriter nonceParts = new ByteWriter().writeRaw(greeting.readBytes(8));
    greeting.skip(19);
    nonce = nonceParts.writeRaw(greeting.readBytes(12)).toByteArray();
  }

  static WireClient connect(int extraCapabilities) {
    return connect(extraCapabilities, CURSOR_BYTES);
  }

  static WireClient connect(int extraCapabilities, int cursorBytes) {
    WireClient client = new WireClient(false, Runnable::run, cursorBytes);
    client.sendLogin(
        extraCapabilities,
        45,
        HandshakeResponse.SHA1_PLUGIN,
        client.scramble(EchoHandler.PASSWORD));
    assertThat(client.readPayload()[0]).isZero();
    return client;
  }

  void sendLogin(int extraCapabilities, int collationId, String plugin, byte[] response) {
    ByteBuf payload = Unpooled.buffer().writeIntLE(BASIC_CAPABILITIES | extraCapabilities);
    payload.writeIntLE(0).writeByte(collationId).writeZero(23);
    WireFormat.writeTerminated(payload, "user");
    payload.writeByte(response.length).writeBytes(response);
    WireFormat.writeTerminated(payload, plugin);
    sendPayload(ByteBufUtil.getBytes(payload));
  }

  /** Returns the mysql_native_password response for {@code password}. */
  byte[] scramble(String password) {
    try {
      MessageDigest sha1 = MessageDigest.getInstance("SHA-1");
      byte[] singleHash = sha1.digest(password.getBytes(UTF_8));
      byte[] doubleHash = sha1.digest(singleHash);
      sha1.update(nonce);
      byte[] response = sha1.digest(doubleHash);
      for (int index = 0; index < response.length; index++) {
        response[index] ^= singleHash[index];
      }
      return response;
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }

  void sendCommand(int command, byte[] body) {
    sequenceId = 0;
    sendPayload(new ByteWriter().writeByte(command).writeRaw(body).toByteArray());
  }

  void sendCommand(int command, String hexadecimalBody) {
    sendCommand(command, HexFormat.of().parseHex(hexadecimalBody.replace(" ", "")));
  }

  void sendPayload(byte[] payload) {
    sendBytes(createPackets(payload, sequenceId));
    sequenceId += payload.length / 0xFFFFFF + 1;
  }

  void sendBytes(byte[] bytes) {
    if (channel.isOpen()) {
      channel.writeInbound(Unpooled.wrappedBuffer(bytes));
    }
  }

  static byte[] createPackets(byte[] payload, int firstSequenceId) {
    ByteBuf packets = Unpooled.buffer();
    for (int offset = 0; offset <= payload.length; offset += 0xFFFFFF) {
      int length = Math.min(payload.length - offset, 0xFFFFFF);
      packets.writeMediumLE(length).writeByte(firstSequenceId + offset / 0xFFFFFF);
      packets.writeBytes(payload, offset, length);
    }
    return ByteBufUtil.getBytes(packets);
  }

  /** Expects the response to a command of one packet that was sent with {@link #sendBytes}. */
  void expectNewResponse() {
    sequenceId = 1;
  }

  boolean hasOutput() {
    channel.runPendingTasks();
    for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
      received.writeBytes(bytes);
      bytes.release();
    }
    return received.isReadable();
  }

  byte[] readPayload() {
    assertThat(hasOutput()).isTrue();
    ByteWriter payload = new ByteWriter();
    int length;
    do {
      length = received.readUnsignedMediumLE();
      assertThat(received.readByte()).as("sequence id").isEqualTo((byte) sequenceId++);
      payload.writeRaw(ByteBufUtil.getBytes(received.readSlice(length)));
    } while (length == 0xFFFFFF);
    return payload.toByteArray();
  }

  int readErrorCode() {
    PayloadReader reader = new PayloadReader(readPayload());
    assertThat(reader.readByte()).isEqualTo(0xFF);
    return (int) reader.readInteger(2);
  }

  /** Reads the result of {@link EchoHandler#executeQuery} on a DEPRECATE_EOF connection. */
  byte[] readEchoedRow() {
    assertThat(readPayload()).containsExactly(1);
    readPayload();
    byte[] row = readPayload();
    assertThat(readPayload()).startsWith(0xFE);
    return row;
  }

  /** Disconnects and verifies that the connection left nothing behind. */
  void disconnect() {
    channel.finishAndReleaseAll();
    assertThat(handler.closeCount).isOne();
    assertThat(budget.getUsedBytes()).isZero();
    assertThat(outputBudget.getUsedBytes()).isZero();
    assertThat(bufferBudget.getUsedBytes()).isZero();
  }
}
