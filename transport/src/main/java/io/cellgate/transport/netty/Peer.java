package io.cellgate.transport.netty;

/** The site and address of a node or router. */
public record Peer(String id, String site, String host, int port) {}
