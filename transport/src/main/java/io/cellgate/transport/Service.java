package io.cellgate.transport;

/** What a connection is for. A process serves all of its services on one port. */
public enum Service {
  /** Consensus messages between the replicas of a shard. */
  REPLICATION,
  /** Bulk state transfer, apart from consensus so that it delays no heartbeat. */
  SNAPSHOT,
  /** Reads, transactions and recovery status queries, served by nodes. */
  SHARD,
  /** Replica reports, from nodes to trackers and from trackers to routers. */
  TRACKING,
  /** Status, fault injection and operator commands. */
  ADMIN,
  /** KILL statements, from the router that received one to the router of its connection. */
  KILL;

  /** Returns whether connections go to one replica, rather than to the process that hosts it. */
  public boolean isServedByReplicas() {
    return this == REPLICATION || this == SNAPSHOT || this == SHARD;
  }
}
