package io.cellgate.sql.ast;

import io.cellgate.core.error.ClusterError;

/** What an account may do, in one {@link GrantScope}. Each level includes those before it. */
public enum AccessLevel {
  /** Can connect only. */
  NONE(0, "USAGE"),
  /** Can read. All its transactions are read-only. */
  READ_ONLY(1, "SELECT"),
  /** Can also change rows. */
  READ_WRITE(2, "SELECT, INSERT, UPDATE, DELETE"),
  /** Can also change the schema, and accounts if the scope is global. */
  ADMIN(3, "ALL PRIVILEGES");

  private final int storedCode;
  private final String privileges;

  AccessLevel(int storedCode, String privileges) {
    this.storedCode = storedCode;
    this.privileges = privileges;
  }

  public boolean includes(AccessLevel other) {
    return compareTo(other) >= 0;
  }

  /** Returns the privilege list that grants this level. */
  public String getPrivileges() {
    return privileges;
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
