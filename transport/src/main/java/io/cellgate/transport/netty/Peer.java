package io.cellgate.transport.netty;

/**
 * The site and address of a node or router.
 *
 * @param generation counts the replacements of this process. A replaced process that comes back has
 *     a lower one and is refused, so that one copy never has two votes.
 */
public record Peer(String id, String site, String host, int port, int generation) {}
