package io.cellgate.transport.protocol;

import io.cellgate.core.codec.CodedEnum;

/** What a snapshot is retained for. Each kind has its own quota. */
public enum SnapshotKind implements CodedEnum {
  EXPORT(0, "exports"),
  TRANSACTION(1, "long snapshots"),
  SCAN(2, "slow scans"),
  /** Its owner is its name, and its id is the position at which it was created. */
  NAMED(3, "named cuts");

  private final int code;
  private final String pluralName;

  SnapshotKind(int code, String pluralName) {
    this.code = code;
    this.pluralName = pluralName;
  }

  @Override
  public int getCode() {
    return code;
  }

  public String getPluralName() {
    return pluralName;
  }
}
