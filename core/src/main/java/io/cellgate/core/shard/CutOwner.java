package io.cellgate.core.shard;

/** The client connection for which replicas retain a cut. */
public record CutOwner(String account, long connectionId) {
  /** The router's own reads, such as those of the catalog. */
  public static final CutOwner ROUTER = new CutOwner("", 0);

  public String describe() {
    return account.isEmpty() ? "a router" : "user '" + account + "', connection " + connectionId;
  }
}
