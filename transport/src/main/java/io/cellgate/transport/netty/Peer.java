package io.cellgate.transport.netty;

import io.netty.util.NetUtil;

/**
 * The site and address of a node or router.
 *
 * @param generation how often this process has been replaced by one at another address
 */
public record Peer(String id, String site, String host, int port, boolean isNode, int generation) {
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
