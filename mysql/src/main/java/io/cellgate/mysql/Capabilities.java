package io.cellgate.mysql;

/** The capability flags that the handshake negotiates. */
final class Capabilities {
  /** MariaDB's clients read this flag as "the server is MySQL, without MariaDB's extensions". */
  static final int LONG_PASSWORD = 1;

  static final int FOUND_ROWS = 1 << 1;
  static final int LONG_FLAG = 1 << 2;
  static final int CONNECT_WITH_DB = 1 << 3;
  static final int LOCAL_FILES = 1 << 7;
  static final int PROTOCOL_41 = 1 << 9;
  static final int SSL = 1 << 11;
  static final int TRANSACTIONS = 1 << 13;
  static final int SECURE_CONNECTION = 1 << 15;
  static final int MULTI_STATEMENTS = 1 << 16;
  static final int MULTI_RESULTS = 1 << 17;
  static final int PS_MULTI_RESULTS = 1 << 18;
  static final int PLUGIN_AUTH = 1 << 19;
  static final int CONNECT_ATTRIBUTES = 1 << 20;
  static final int LENGTH_ENCODED_AUTH_DATA = 1 << 21;
  static final int SESSION_TRACK = 1 << 23;
  static final int DEPRECATE_EOF = 1 << 24;

  /** Everything that the server offers, except {@link #SSL}. */
  static final int SERVER =
      LONG_PASSWORD
          | FOUND_ROWS
          | LONG_FLAG
          | CONNECT_WITH_DB
          | LOCAL_FILES
          | PROTOCOL_41
          | TRANSACTIONS
          | SECURE_CONNECTION
          | MULTI_STATEMENTS
          | MULTI_RESULTS
          | PS_MULTI_RESULTS
          | PLUGIN_AUTH
          | CONNECT_ATTRIBUTES
          | LENGTH_ENCODED_AUTH_DATA
          | SESSION_TRACK
          | DEPRECATE_EOF;

  private Capabilities() {}

  static boolean contains(int capabilities, int flag) {
    return (capabilities & flag) != 0;
  }
}
