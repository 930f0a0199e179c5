package io.cellgate.workload.verify.history;

/** The isolation level that a client asked for. */
public enum IsolationLevel {
  READ_COMMITTED,
  REPEATABLE_READ,
  SERIALIZABLE;

  /** Returns the statement that sets this level for all later transactions of a connection. */
  public String formatStatement() {
    return "SET SESSION TRANSACTION ISOLATION LEVEL " + name().replace('_', ' ');
  }
}
