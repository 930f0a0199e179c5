package io.cellgate.mysql;

import static io.cellgate.mysql.Capabilities.contains;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.error.DatabaseException;
import java.util.HashMap;
import java.util.Map;

/**
 * The credentials in a handshake response or a COM_CHANGE_USER.
 *
 * @param database empty if the client names none
 * @param collationId 0 if the client names none
 * @param attributes the connection attributes that name the client
 */
record HandshakeResponse(
    String user,
    byte[] authResponse,
    String database,
    int collationId,
    String authPlugin,
    Map<String, String> attributes) {
  static final String PROGRAM_NAME = "program_name";
  static final String LIBRARY_NAME = "_client_name";
  static final String SHA256_PLUGIN = "caching_sha2_password";
  static final String SHA1_PLUGIN = "mysql_native_password";

  /** Reads what follows the 32 fixed bytes of a handshake response. */
  static HandshakeResponse readLogin(PayloadReader reader, int capabilities, int collationId) {
    String user = reader.readTerminatedString();
    byte[] authResponse =
        contains(capabilities, Capabilities.LENGTH_ENCODED_AUTH_DATA)
            ? reader.readLengthEncodedBytes()
            : reader.readBytes(reader.readByte());
    String database =
        contains(capabilities, Capabilities.CONNECT_WITH_DB) ? reader.readTerminatedString() : "";
    return new HandshakeResponse(
        user,
        authResponse,
        database,
        collationId,
        readPlugin(reader, capabilities),
        readAttributes(reader, capabilities));
  }

  static HandshakeResponse readChangeUser(PayloadReader reader, int capabilities) {
    String user = reader.readTerminatedString();
    byte[] authResponse = reader.readBytes(reader.readByte());
    String database = reader.readTerminatedString();
    int collationId = reader.hasRemaining() ? (int) reader.readInteger(2) : 0;
    return new HandshakeResponse(
        user, authResponse, database, collationId, readPlugin(reader, capabilities), Map.of());
  }

  /** Like MySQL, this does not refuse a login because its attributes are malformed. */
  private static Map<String, String> readAttributes(PayloadReader reader, int capabilities) {
    if (!contains(capabilities, Capabilities.CONNECT_ATTRIBUTES) || !reader.hasRemaining()) {
      return Map.of();
    }
    try {
      Map<String, String> attributes = new HashMap<>();
      PayloadReader pairs = new PayloadReader(reader.readLengthEncodedBytes());
      while (pairs.hasRemaining()) {
        String name = new String(pairs.readLengthEncodedBytes(), UTF_8);
        byte[] value = pairs.readLengthEncodedBytes();
        if (name.equals(PROGRAM_NAME) || name.equals(LIBRARY_NAME)) {
          attributes.put(name, new String(value, UTF_8));
        }
      }
      return attributes;
    } catch (DatabaseException _) {
      return Map.of();
    }
  }

  private static String readPlugin(PayloadReader reader, int capabilities) {
    return contains(capabilities, Capabilities.PLUGIN_AUTH) && reader.hasRemaining()
        ? reader.readTerminatedString()
        : SHA1_PLUGIN;
  }
}
