package io.cellgate.router.session;

import io.cellgate.core.shard.Cluster;
import io.cellgate.transport.netty.NettyEventLoop;

/** One event loop that serves clients, and its own view of the cluster. */
public record SqlLoop(NettyEventLoop loop, Cluster cluster) {}
