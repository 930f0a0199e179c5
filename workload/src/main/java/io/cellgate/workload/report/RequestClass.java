package io.cellgate.workload.report;

/** The kinds of request that are scheduled and reported separately. */
public enum RequestClass {
  POINT_READ("point read", true),
  READ_TRANSACTION("read-only transaction", true),
  TOKEN_READ("token read", true),
  SINGLE_SHARD_WRITE("single-shard write", false),
  CROSS_SHARD_WRITE("cross-shard write", false),

  /** The remaining classes occur only in scenarios. */
  FILTERED_READ("read of other shards", true),
  WAITING_READ("unreached token read", true),
  HOT_ROW_WRITE("hot row write", false);

  private final String label;
  private final boolean read;

  RequestClass(String label, boolean read) {
    this.label = label;
    this.read = read;
  }

  public String getLabel() {
    return label;
  }

  /** Returns whether this is a class of the mix that never waits for a write. */
  public boolean isTokenlessRead() {
    return this == POINT_READ || this == READ_TRANSACTION;
  }

  public boolean isRead() {
    return read;
  }
}
