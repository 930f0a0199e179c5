package io.cellgate.replication.consensus;

import io.cellgate.core.topology.ReplicaSpec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the replicas of a shard that one replica has heard of, itself included. An index means
 * nothing to another replica, and is never reused.
 */
public final class PeerTable {
  private final List<ReplicaSpec> specs = new ArrayList<>();

  /** Returns the index of {@code spec}, which gets the next one if it is new. */
  public int register(ReplicaSpec spec) {
    if (!specs.contains(spec)) {
      specs.add(spec);
    }
    return specs.indexOf(spec);
  }

  public ReplicaSpec getSpec(int index) {
    return specs.get(index);
  }

  public @Nullable ReplicaSpec findSpec(String replicaId) {
    return specs.stream().filter(spec -> spec.id().equals(replicaId)).findAny().orElse(null);
  }
}
