package io.cellgate.mysql;

import io.cellgate.core.error.ErrorCode;

/** Errors of the wire protocol, with MySQL's numbers. */
public enum ProtocolError implements ErrorCode {
  TOO_MANY_CONNECTIONS(1040, "08004"),
  BAD_HANDSHAKE(1043, "08S01"),
  ACCESS_DENIED(1045, "28000"),
  UNKNOWN_COMMAND(1047, "08S01"),
  SERVER_SHUTDOWN(1053, "08S01"),
  TEMPORARY_FILE_FAILED(1114, "HY000"),
  PACKET_TOO_LARGE(1153, "08S01"),
  PACKETS_OUT_OF_ORDER(1156, "08S01"),
  WRONG_ARGUMENTS(1210, "HY000"),
  RESOURCE_LIMIT_REACHED(1226, "42000"),
  UNKNOWN_STATEMENT(1243, "HY000"),
  TOO_MANY_PARAMETERS(1390, "HY000"),
  NO_OPEN_CURSOR(1421, "HY000"),
  TOO_MANY_PREPARED_STATEMENTS(1461, "42000"),
  MALFORMED_PACKET(1835, "HY000"),
  TLS_REQUIRED(3159, "HY000"),
  LOCAL_FILES_DISABLED(3948, "42000");

  private final int code;
  private final String sqlState;

  ProtocolError(int code, String sqlState) {
    this.code = code;
    this.sqlState = sqlState;
  }

  @Override
  public int getCode() {
    return code;
  }

  @Override
  public String getSqlState() {
    return sqlState;
  }
}
