package io.cellgate.cli.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.mysql.cj.protocol.Security;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.security.DigestException;

/** A loopback connection that has read the greeting, and exchanges packets below 16 MiB. */
public final class PacketSocket implements AutoCloseable {
  private static final int READ_TIMEOUT_MILLIS = 120_000;

  private final Socket socket;
  private final DataInputStream input;
  private final ByteBuf unsent = Unpooled.buffer();
  private final byte[] nonce = new byte[20];
  private final int connectionId;
  private int nextSequenceId;

  public PacketSocket(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    ByteBuf greeting = readPacket();
    connectionId = greeting.skipBytes(greeting.bytesBefore((byte) 0) + 1).readIntLE();
    greeting.readBytes(nonce, 0, 8).skipBytes(19).readBytes(nonce, 8, 12);
  }

  /** Reads a length-encoded integer. */
  public static long readLength(ByteBuf packet) {
    int first = packet.readUnsignedByte();
    return switch (first) {
      case 0xFC -> packet.readUnsignedShortLE();
      case 0xFD -> packet.readUnsignedMediumLE();
      case 0xFE -> packet.readLongLE();
      default -> first;
    };
  }

  public int getConnectionId() {
    return connectionId;
  }

  /** Takes the nonce of a request to switch the authentication method. */
  public void readNonce(ByteBuf packet) {
    packet.readBytes(nonce);
  }

  /** Returns the response of caching_sha2_password to the nonce. */
  public byte[] computeProof(String password) {
    try {
      return password.isEmpty()
          ? new byte[0]
          : Security.scrambleCachingSha2(password.getBytes(UTF_8), nonce);
    } catch (DigestException e) {
      throw new AssertionError(e);
    }
  }

  /** Sends the first packet of each command in one write. */
  public void writeCommands(ByteBuf... payloads) {
    for (ByteBuf payload : payloads) {
      addPacket(payload, 0);
    }
    flush();
  }

  /** Answers the packet that was read last. */
  public void writeReply(ByteBuf payload) {
    addPacket(payload, nextSequenceId++);
    flush();
  }

  public boolean hasInput() throws IOException {
    return input.available() > 0;
  }

  public ByteBuf readPacket() {
    try {
      int header = Integer.reverseBytes(input.readInt());
      nextSequenceId = (header >>> 24) + 1;
      byte[] payload = new byte[header & 0xFFFFFF];
      input.readFully(payload);
      return Unpooled.wrappedBuffer(payload);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void addPacket(ByteBuf payload, int sequenceId) {
    unsent.writeMediumLE(payload.readableBytes()).writeByte(sequenceId).writeBytes(payload);
  }

  private void flush() {
    try {
      socket.getOutputStream().write(ByteBufUtil.getBytes(unsent));
      unsent.clear();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
