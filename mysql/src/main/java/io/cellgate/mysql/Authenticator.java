package io.cellgate.mysql;

import static io.cellgate.mysql.HandshakeResponse.SHA1_PLUGIN;
import static io.cellgate.mysql.HandshakeResponse.SHA256_PLUGIN;
import static java.util.Objects.requireNonNull;

import io.cellgate.core.auth.PasswordHash;
import io.cellgate.core.runtime.Callback;
import io.netty.buffer.ByteBuf;
import java.security.SecureRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The connection phase: greeting, optional TLS, and a challenge-response login. The stored hash is
 * what caching_sha2_password would cache, so its fast path always applies and a client never sends
 * the password itself.
 */
final class Authenticator {
  private static final int PROTOCOL_VERSION = 10;
  private static final int NONCE_LENGTH = 20;
  private static final int NONCE_FIRST_PART_LENGTH = 8;
  private static final int AUTH_SWITCH_HEADER = 0xFE;
  private static final byte[] FAST_AUTH_SUCCESS = {0x01, 0x03};
  private static final SecureRandom RANDOM = new SecureRandom();

  private final MysqlConnection connection;
  private final PacketWriter packets;
  private final ServerSettings settings;
  private final byte[] nonce = new byte[NONCE_LENGTH];
  private boolean isEncrypted;

  /** The credentials whose response the client was asked to send again. */
  private @Nullable HandshakeResponse switchedLogin;

  Authenticator(MysqlConnection connection, PacketWriter packets, ServerSettings settings) {
    this.connection = connection;
    this.packets = packets;
    this.settings = settings;
    for (int index = 0; index < NONCE_LENGTH; index++) {
      // Some clients read the nonce as a NUL-terminated ASCII string.
      nonce[index] = (byte) RANDOM.nextInt('!', '~' + 1);
    }
  }

  void writeGreeting(int connectionId) {
    int capabilities = getOfferedCapabilities();
    ByteBuf output = packets.beginPacket().writeByte(PROTOCOL_VERSION);
    WireFormat.writeTerminated(output, settings.serverVersion());
    output
        .writeIntLE(connectionId)
        .writeBytes(nonce, 0, NONCE_FIRST_PART_LENGTH)
        .writeByte(0)
        .writeShortLE(capabilities)
        .writeByte(ColumnDefinition.TEXT_COLLATION_ID)
        .writeShortLE(StatusFlags.AUTOCOMMIT)
        .writeShortLE(capabilities >>> Short.SIZE)
        .writeByte(NONCE_LENGTH + 1)
        .writeZero(10)
        .writeBytes(nonce, NONCE_FIRST_PART_LENGTH, NONCE_LENGTH - NONCE_FIRST_PART_LENGTH)
        .writeByte(0);
    WireFormat.writeTerminated(output, SHA256_PLUGIN);
    packets.endPacket();
  }

  /** Handles a payload that arrives before the login has succeeded. */
  void handlePayload(PayloadReader reader) {
    HandshakeResponse login = switchedLogin;
    if (login == null) {
      handleHandshakeResponse(reader);
    } else {
      switchedLogin = null;
      verifyResponse(login, reader.readRemaining());
    }
  }

  void authenticate(HandshakeResponse login) {
    boolean isKnownPlugin =
        login.authPlugin().equals(SHA256_PLUGIN) || login.authPlugin().equals(SHA1_PLUGIN);
    // A client that prefers another plugin than the greeting's can send an empty response.
    boolean isConclusive = isKnownPlugin && login.authResponse().length > 1;
    if (isConclusive || !connection.hasCapability(Capabilities.PLUGIN_AUTH)) {
      verifyResponse(login, login.authResponse());
      return;
    }
    switchedLogin = login;
    ByteBuf output = packets.beginPacket().writeByte(AUTH_SWITCH_HEADER);
    WireFormat.writeTerminated(output, usesSha1(login) ? SHA1_PLUGIN : SHA256_PLUGIN);
    output.writeBytes(nonce).writeByte(0);
    packets.endPacket();
    connection.awaitPayload();
  }

  private int getOfferedCapabilities() {
    return Capabilities.SERVER | (settings.tls() == null ? 0 : Capabilities.SSL);
  }

  private void handleHandshakeResponse(PayloadReader reader) {
    int capabilities = (int) reader.readInteger(Integer.BYTES) & getOfferedCapabilities();
    if (!Capabilities.contains(capabilities, Capabilities.PROTOCOL_41)) {
      throw ProtocolError.BAD_HANDSHAKE.toException("Client does not support protocol 4.1");
    }
    connection.setCapabilities(capabilities);
    reader.skip(Integer.BYTES);
    int collationId = reader.readByte();
    reader.skip(23);
    if (!isEncrypted && Capabilities.contains(capabilities, Capabilities.SSL)) {
      isEncrypted = true;
      connection.startTls(requireNonNull(settings.tls()));
      return;
    }
    if (settings.requireTls() && !isEncrypted) {
      throw ProtocolError.TLS_REQUIRED.toException("This router accepts only TLS connections");
    }
    authenticate(HandshakeResponse.readLogin(reader, capabilities, collationId));
  }

  private void verifyResponse(HandshakeResponse login, byte[] response) {
    Predicate<PasswordHash> isMatch =
        usesSha1(login)
            ? hash -> hash.verifySha1Response(nonce, response)
            : hash -> hash.verifySha256Response(nonce, response);
    Callback<Boolean> callback =
        Callback.of(
            isAccepted -> finishLogin(login, isAccepted, response.length > 1),
            connection::closeWithError);
    connection.getHandler().verifyPassword(login.user(), isMatch, callback);
  }

  private void finishLogin(HandshakeResponse login, boolean isAccepted, boolean hasPassword) {
    if (!isAccepted) {
      connection.closeWithError(
          ProtocolError.ACCESS_DENIED.toException(
              "Access denied for user '%s' (using password: %s)"
                  .formatted(login.user(), hasPassword ? "YES" : "NO")));
      return;
    }
    if (hasPassword && !usesSha1(login)) {
      packets.beginPacket().writeBytes(FAST_AUTH_SUCCESS);
      packets.endPacket();
    }
    connection.identifyClient(login.attributes());
    connection.getHandler().logIn(login.user(), login.database(), login.collationId());
  }

  private static boolean usesSha1(HandshakeResponse login) {
    return login.authPlugin().equals(SHA1_PLUGIN);
  }
}
