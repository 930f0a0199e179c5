package io.cellgate.cli.harness;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.cli.export.ClusterExports;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.node.NodeStatus;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetentionOptions;

/** Moves the rows of an idle cluster into the table files of every replica, primary or not. */
public final class EngineFlush {
  private EngineFlush() {}

  public static void flushAllEngines(TestCluster cluster) {
    long clockPosition =
        cluster.getStatus().replicas().stream()
            .filter(replica -> replica.state() != null)
            .mapToLong(replica -> replica.state().closedPosition() + replica.state().lagNanos())
            .max()
            .orElseThrow();
    // A replica refuses the id of a released cut.
    RetentionOptions options =
        RetentionOptions.createForExport(
            clockPosition, "engine flush", SECONDS.toNanos(600), Long.MAX_VALUE);
    try (NodeClient client = ClusterExports.connectToNodes(cluster.getConfig())) {
      for (ReplicaSpec replica : client.getTopology().getReplicas()) {
        Waiting.waitUntil(
            replica.id() + " has flushed its whole history",
            () -> {
              NodeStatus state = cluster.getStatus().getReplica(replica.id()).state();
              return state.closedPosition() >= clockPosition
                  && state.historyBytes() == 0
                  && client
                          .call(replica, createCheckpointRequest(state.closedPosition(), options))
                          .join()
                      instanceof Reply.Reached;
            });
      }
      client.releaseCut(options.snapshotId());
    }
  }

  private static Request createCheckpointRequest(long position, RetentionOptions options) {
    return new CutRequest.RetainSnapshot(
        new ReadOptions(position, ReadOptions.UNCHECKED, SECONDS.toNanos(1)),
        options,
        /* durable= */ true);
  }
}
