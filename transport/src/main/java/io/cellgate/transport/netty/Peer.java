package io.cellgate.transport.netty;

/**
 * The site and address of a node or router.
 *
 * @param generation how often this process has been replaced by one at another address
 */
public record Peer(String id, String site, String host, int port, boolean isNode, int generation) {}
