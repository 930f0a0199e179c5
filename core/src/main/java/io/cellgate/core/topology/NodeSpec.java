package io.cellgate.core.topology;

/** One replica of one shard. Other cluster processes connect to {@code host:port}. */
public record NodeSpec(String id, String site, int shard, String host, int port) {}
