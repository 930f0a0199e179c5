package io.cellgate.mysql;

import static io.cellgate.mysql.Capabilities.contains;

import io.cellgate.core.error.ClusterError;

/**
 * The credentials in a handshake response or a COM_CHANGE_USER.
 *
 * @param database empty if the client names none
 */
record HandshakeResponse(String user, byte[] authResponse, String database, String authPlugin) {
  static final String SHA256_PLUGIN = "caching_sha2_password";
  static final String SHA1_PLUGIN = "mysql_native_password";

  /** Reads what follows the 32 fixed bytes of a handshake response. */
  static HandshakeResponse readLogin(PayloadReader reader, int capabilities) {
    String user = reader.readTerminatedString();
    byte[] authResponse =
        contains(capabilities, Capabilities.LENGTH_ENCODED_AUTH_DATA)
            ? reader.readLengthEncodedBytes()
            : reader.readBytes(reader.readByte());
    String database =
        contains(capabilities, Capabilities.CONNECT_WITH_DB) ? reader.readTerminatedString() : "";
    return new HandshakeResponse(user, authResponse, database, readPlugin(reader, capabilities));
  }

  static HandshakeResponse readChangeUser(PayloadReader reader, int capabilities) {
    String user = reader.readTerminatedString();
    byte[] authResponse = reader.readBytes(reader.readByte());
    String database = reader.readTerminatedString();
    if (reader.hasRemaining()) {
      checkCollation((int) reader.readInteger(2));
    }
    return new HandshakeResponse(user, authResponse, database, readPlugin(reader, capabilities));
  }

  /**
   * Refuses a client whose text cannot be read as UTF-8. latin1 and ascii pass because shells send
   * them in the C locale, whatever the terminal's encoding; the connection uses utf8mb4 anyway.
   */
  static void checkCollation(int id) {
    boolean isAccepted =
        switch (id) {
          case 0, 8, 11, 33, 45, 46, 63, 76, 83 -> true;
          default -> (id >= 192 && id <= 247) || id >= 255;
        };
    if (!isAccepted) {
      throw ClusterError.UNSUPPORTED.toException(
          "Client collation id " + id + " is not supported; connect with character set utf8mb4");
    }
  }

  private static String readPlugin(PayloadReader reader, int capabilities) {
    return contains(capabilities, Capabilities.PLUGIN_AUTH) && reader.hasRemaining()
        ? reader.readTerminatedString()
        : SHA1_PLUGIN;
  }
}
