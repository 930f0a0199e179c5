package io.cellgate.transport.netty;

import java.util.Set;

/**
 * The site and address of a node or router.
 *
 * @param shards those of which it hosts a replica
 * @param generation how often this process has been replaced by one at another address
 */
public record Peer(
    String id, String site, String host, int port, Set<Integer> shards, int generation) {}
