package io.cellgate.router.session;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;

/** One event loop that serves clients, and its own view of the cluster. */
public record SqlLoop(io.netty.channel.EventLoop channelLoop, EventLoop loop, Cluster cluster) {}
