package io.cellgate.server.process;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.runtime.SharedBudget;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.topology.Topology;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.transport.netty.Credentials;
import java.util.function.Supplier;

/**
 * What a router lends to its binlog, whose module is above this one.
 *
 * @param cluster only for tasks on {@code loop}
 * @param catalog returns the router's cached one
 * @param memory the budget of the log entries that are being decoded
 */
public record BinlogHost(
    String routerId,
    String site,
    EventLoop loop,
    Cluster cluster,
    Supplier<Catalog> catalog,
    Supplier<Topology> topology,
    Credentials credentials,
    SharedBudget memory) {}
