package io.cellgate.sql.ast;

import io.cellgate.core.codec.CodedEnum;

/** A global privilege that no {@link AccessLevel} below ADMIN includes. */
public enum ReplicationPrivilege implements CodedEnum {
  /** Can read the binlog, and so every changed row. */
  SLAVE(0),
  /** Can list the binlog's files and position. */
  CLIENT(1);

  private final int code;

  ReplicationPrivilege(int code) {
    this.code = code;
  }

  @Override
  public int getCode() {
    return code;
  }

  public String toSql() {
    return "REPLICATION " + name();
  }
}
