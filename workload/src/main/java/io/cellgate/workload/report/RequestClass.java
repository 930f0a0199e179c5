package io.cellgate.workload.report;

/** The kinds of request that are reported separately. */
public enum RequestClass {
  POINT_READ("point read"),
  READ_TRANSACTION("read-only transaction"),
  TOKEN_READ("token read"),

  /** A point read whose connection's previous request was a write. */
  READ_AFTER_WRITE("read after own write"),
  STRONG_READ("strong read"),
  SINGLE_SHARD_WRITE("single-shard write"),
  CROSS_SHARD_WRITE("cross-shard write"),

  /** A connection that a pool opened during the run. */
  LOGIN("login"),

  /** The remaining classes occur only in scenarios. */
  FILTERED_READ("read of other shards"),
  WAITING_READ("unreached token read"),
  NEW_CONNECTION_READ("login and first read"),
  HOT_ROW_WRITE("hot row write");

  private final String label;

  RequestClass(String label) {
    this.label = label;
  }

  public String getLabel() {
    return label;
  }

  /** Returns whether this is a class of the mix that brings no token of its own. */
  public boolean isTokenlessRead() {
    return this == POINT_READ || this == READ_TRANSACTION;
  }

  public boolean isRead() {
    return !isWrite() && this != LOGIN;
  }

  public boolean isWrite() {
    return this == SINGLE_SHARD_WRITE || this == CROSS_SHARD_WRITE || this == HOT_ROW_WRITE;
  }
}
