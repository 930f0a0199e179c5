package io.cellgate.core.error;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/** An operational error that a client sees as a MySQL error. It has no stack trace. */
public final class DatabaseException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final int code;
  private final String sqlState;

  public DatabaseException(ErrorCode errorCode, String message) {
    this(errorCode.getCode(), errorCode.getSqlState(), message);
  }

  private DatabaseException(int code, String sqlState, String message) {
    super(message, null, false, false);
    this.code = code;
    this.sqlState = sqlState;
  }

  public int getCode() {
    return code;
  }

  public String getSqlState() {
    return sqlState;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }

  public boolean hasCode(ErrorCode errorCode) {
    return code == errorCode.getCode();
  }

  /** Returns whether the SQLSTATE has class 40, "transaction rollback". */
  public boolean isRollback() {
    return sqlState.startsWith("40");
  }

  public DatabaseException withSqlState(String newSqlState) {
    return new DatabaseException(code, newSqlState, getMessage());
  }

  /** Returns this error with at most {@code maxLength} characters of its message. */
  public DatabaseException truncateMessage(int maxLength) {
    String message = getMessage();
    return message.length() <= maxLength
        ? this
        : new DatabaseException(code, sqlState, message.substring(0, maxLength));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(code).writeString(sqlState).writeString(getMessage());
  }

  public static DatabaseException readFrom(ByteReader reader) {
    return new DatabaseException(reader.readVarInt(), reader.readString(), reader.readString());
  }
}
