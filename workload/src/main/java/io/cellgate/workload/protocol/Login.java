package io.cellgate.workload.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/** The connection phase: optional TLS, and the fast path of {@code caching_sha2_password}. */
final class Login implements ResponseReader<Boolean> {
  private static final int LONG_PASSWORD = 1;
  private static final int PROTOCOL_41 = 1 << 9;
  private static final int SSL = 1 << 11;
  private static final int TRANSACTIONS = 1 << 13;
  private static final int SECURE_CONNECTION = 1 << 15;
  private static final int PLUGIN_AUTH = 1 << 19;

  /** Common drivers ask for it, and it makes the router append a token to its answers. */
  private static final int SESSION_TRACK = 1 << 23;

  private static final int DEPRECATE_EOF = 1 << 24;
  private static final int CAPABILITIES =
      LONG_PASSWORD
          | PROTOCOL_41
          | TRANSACTIONS
          | SECURE_CONNECTION
          | PLUGIN_AUTH
          | SESSION_TRACK
          | DEPRECATE_EOF;

  private static final int MAX_PACKET_BYTES = 1 << 24;
  private static final int UTF8MB4_COLLATION_ID = 255;
  private static final int RESERVED_BYTES = 23;
  private static final int NONCE_BYTES = 20;
  private static final int NONCE_PREFIX_BYTES = 8;

  /** A filler, the capabilities, collation, status and nonce length, and 10 reserved bytes. */
  private static final int BYTES_WITHIN_NONCE = 19;

  private final ClientSettings settings;
  private final @Nullable SslContext tls;
  private final String host;
  private final int port;

  Login(ClientSettings settings, @Nullable SslContext tls, String host, int port) {
    this.settings = settings;
    this.tls = tls;
    this.host = host;
    this.port = port;
  }

  @Override
  public @Nullable Boolean readPacket(Channel channel, int sequenceId, ByteBuf payload) {
    int header = payload.readUnsignedByte();
    if (sequenceId == 0) {
      answerGreeting(channel, payload);
    } else if (header == Packets.EOF) {
      // The server asks for the response again if it was empty.
      Packets.skipTerminatedString(payload);
      byte[] nonce = new byte[NONCE_BYTES];
      payload.readBytes(nonce);
      Packets.sendPacket(
          channel, Packets.beginPacket(channel, sequenceId + 1).writeBytes(computeResponse(nonce)));
    } else if (header == Packets.OK) {
      return true;
    }
    return null;
  }

  private void answerGreeting(Channel channel, ByteBuf greeting) {
    Packets.skipTerminatedString(greeting);
    byte[] nonce = new byte[NONCE_BYTES];
    greeting
        .skipBytes(Integer.BYTES)
        .readBytes(nonce, 0, NONCE_PREFIX_BYTES)
        .skipBytes(BYTES_WITHIN_NONCE)
        .readBytes(nonce, NONCE_PREFIX_BYTES, NONCE_BYTES - NONCE_PREFIX_BYTES);
    int sequenceId = 1;
    if (tls != null) {
      Packets.sendPacket(channel, beginResponse(channel, sequenceId++));
      channel.pipeline().addFirst(tls.newHandler(channel.alloc(), host, port));
    }
    ByteBuf packet = beginResponse(channel, sequenceId);
    Packets.writeTerminatedString(packet, settings.user());
    byte[] response = computeResponse(nonce);
    packet.writeByte(response.length).writeBytes(response);
    Packets.writeTerminatedString(packet, "caching_sha2_password");
    Packets.sendPacket(channel, packet);
  }

  private ByteBuf beginResponse(Channel channel, int sequenceId) {
    return Packets.beginPacket(channel, sequenceId)
        .writeIntLE(CAPABILITIES | (tls == null ? 0 : SSL))
        .writeIntLE(MAX_PACKET_BYTES)
        .writeByte(UTF8MB4_COLLATION_ID)
        .writeZero(RESERVED_BYTES);
  }

  /** Returns SHA256(password) XOR SHA256(SHA256(SHA256(password)), nonce). */
  private byte[] computeResponse(byte[] nonce) {
    if (settings.password().isEmpty()) {
      return new byte[0];
    }
    try {
      MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
      byte[] response = sha256.digest(settings.password().getBytes(UTF_8));
      sha256.update(sha256.digest(response));
      byte[] mask = sha256.digest(nonce);
      for (int index = 0; index < response.length; index++) {
        response[index] ^= mask[index];
      }
      return response;
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
