package io.cellgate.server.process;

import io.cellgate.node.Node;
import io.cellgate.node.NodeStatus;
import io.cellgate.server.admin.ServerStatus;
import java.util.List;

/** A {@link Node} under admin control. */
record NodeServer(Node node, List<DelayedDisk> logDisks) implements Server {
  @Override
  public ServerStatus getStatus() {
    NodeStatus status = node.getReplicas().values().iterator().next().getStatus();
    return new ServerStatus(describeProblem(status), status, null);
  }

  private static String describeProblem(NodeStatus status) {
    if (!status.replication().problem().isEmpty() || status.readable()) {
      return status.replication().problem();
    }
    return "it has no recent freshness proof, so it serves no reads";
  }

  @Override
  public void setLag(long delayNanos) {
    node.getReplicas().values().forEach(replica -> replica.setApplyDelay(delayNanos));
  }

  @Override
  public void setDraining(boolean draining) {
    node.getReplicas().values().forEach(replica -> replica.setDraining(draining));
  }
}
