package io.cellgate.sql.ast;

import io.cellgate.core.error.ClusterError;

/** What an account may do, in every database. Each level includes those before it. */
public enum AccessLevel {
  /** Can connect only. */
  NONE(0),
  /** Can read. All its transactions are read-only. */
  READ_ONLY(1),
  /** Can also change rows. */
  READ_WRITE(2),
  /** Can also change the schema and accounts. */
  ADMIN(3);

  private final int storedCode;

  AccessLevel(int storedCode) {
    this.storedCode = storedCode;
  }

  /** Returns the number that the catalog stores. It does not depend on the order of the levels. */
  public int getStoredCode() {
    return storedCode;
  }

  public static AccessLevel fromStoredCode(int storedCode) {
    for (AccessLevel level : values()) {
      if (level.storedCode == storedCode) {
        return level;
      }
    }
    throw ClusterError.INTERNAL.toException(
        "Access level " + storedCode + " is from a newer release");
  }
}
