package io.cellgate.node;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.replication.ShardConfiguration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A replica's part in its shard's configuration. Cached, because every report needs it. */
final class MembershipView {
  private final ReplicaSpec spec;
  private final ReplicatedLog log;
  private final Topology topology;
  private @Nullable ShardConfiguration configuration;
  private boolean isOutgoing;
  private boolean isRemoved;
  private @Nullable ReplicaSpec primary;
  private long primaryNumber = -1;

  MembershipView(ReplicaSpec spec, ReplicatedLog log, Topology topology) {
    this.spec = spec;
    this.log = log;
    this.topology = topology;
  }

  /** Returns whether a move is replacing this replica. */
  boolean isOutgoing() {
    refreshConfiguration();
    return isOutgoing;
  }

  /** Returns whether this replica is no member, or its replacement already votes. */
  boolean isRemoved() {
    refreshConfiguration();
    return isRemoved;
  }

  /** Returns the {@link Topology#getReplicaNumber} of the primary, or -1. */
  long getPrimaryNumber() {
    ReplicaSpec current = log.findPrimary();
    if (!Objects.equals(current, primary)) {
      primary = current;
      primaryNumber = current == null ? -1 : topology.getReplicaNumber(current);
    }
    return primaryNumber;
  }

  private void refreshConfiguration() {
    ShardConfiguration current = log.getConfiguration();
    if (!current.equals(configuration)) {
      configuration = current;
      isOutgoing = current.move() != null && current.move().outgoingId().equals(spec.id());
      isRemoved = !current.hasMember(spec.id()) || (isOutgoing && current.isJoint());
    }
  }
}
