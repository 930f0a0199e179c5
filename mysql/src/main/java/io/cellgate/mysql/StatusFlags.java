package io.cellgate.mysql;

/** The server status flags of OK and EOF packets. */
public final class StatusFlags {
  public static final int IN_TRANSACTION = 1;
  public static final int AUTOCOMMIT = 1 << 1;

  /** Another statement of the same command follows this result. */
  public static final int MORE_RESULTS = 1 << 3;

  static final int CURSOR_EXISTS = 1 << 6;
  static final int LAST_ROW_SENT = 1 << 7;

  /** A prepared statement has another number of columns than before. */
  static final int METADATA_CHANGED = 1 << 10;

  public static final int IN_READ_ONLY_TRANSACTION = 1 << 13;
  static final int SESSION_STATE_CHANGED = 1 << 14;

  private StatusFlags() {}
}
