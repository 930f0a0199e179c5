package io.cellgate.server.process;

import io.cellgate.node.NodeStatus;
import io.cellgate.node.ShardNode;
import io.cellgate.server.admin.ServerStatus;

/** A {@link ShardNode} under admin control. */
record NodeServer(ShardNode node, DelayedDisk logDisk) implements Server {
  @Override
  public ServerStatus getStatus() {
    NodeStatus status = node.getStatus();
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
    node.setApplyDelay(delayNanos);
  }

  @Override
  public void setDraining(boolean draining) {
    node.setDraining(draining);
  }
}
