package io.cellgate.transport.netty;

import io.netty.util.NetUtil;

/**
 * The site and address of a node or router.
 *
 * @param generation how often this process has been replaced by one at another address
 * @param isRemoved whether it has left the cluster, and may only connect to learn of that
 */
public record Peer(
    String id,
    String site,
    String host,
    int port,
    boolean isNode,
    int generation,
    boolean isRemoved) {

  /** Creates a present member of the cluster. */
  public Peer(String id, String site, String host, int port, boolean isNode, int generation) {
    this(id, site, host, port, isNode, generation, false);
  }

  public Peer markRemoved() {
    return new Peer(id, site, host, port, isNode, generation, true);
  }

  /**
   * Returns the generation with the address that is bound to it. Generation 0 is bound to its host
   * only, where the lock of its data directory excludes a second process.
   */
  public String formatBinding() {
    return (generation == 0 ? host : NetUtil.toSocketAddressString(host, port))
        + " (generation "
        + generation
        + ")";
  }
}
