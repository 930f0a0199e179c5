package io.cellgate.cli.command;

import io.cellgate.node.NodeStatus;
import io.cellgate.replication.ReplicationStatus;
import io.cellgate.replication.copy.CopyStatus;
import io.cellgate.server.admin.ClusterStatus.Replica;
import io.cellgate.server.admin.ClusterStatus.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Statuses of running replicas of shard 0, for tests that start no process. */
final class TestReplicas {
  private TestReplicas() {}

  static Replica createReplica(
      String id, Role role, ReplicationStatus log, @Nullable CopyStatus copy) {
    NodeStatus state =
        new NodeStatus(
            role == Role.PRIMARY ? NodeStatus.Role.PRIMARY : NodeStatus.Role.RECOVERING,
            log.committedIndex(),
            0,
            0,
            0,
            false,
            0,
            0,
            0,
            0,
            0,
            0,
            List.of(),
            List.of(),
            log,
            copy);
    return new Replica(id, id, "a", 0, role, false, 0, null, 0, "", state);
  }
}
