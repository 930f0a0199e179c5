package io.cellgate.cli.command;

import io.cellgate.server.CommandException;
import io.cellgate.server.config.NodeLayout;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The choice between nodes that host many replicas and a node per replica. */
final class LayoutOptions {
  private static final int MAX_NODE_COUNT = 1024;

  @Option(
      names = "--replicas-per-node",
      paramLabel = "1",
      description = "Run every replica in a process of its own.")
  private @Nullable Integer replicasPerNode;

  /**
   * Returns the chosen layout, or null if the user chose none.
   *
   * @param nodeCount the value of the command's option {@code nodeCountOption}, if it was given
   */
  @Nullable NodeLayout findLayout(
      String nodeCountOption,
      @Nullable Integer nodeCount,
      int minNodeCount,
      IntFunction<NodeLayout> createLayout) {
    if (replicasPerNode == null) {
      if (nodeCount != null && (nodeCount < minNodeCount || nodeCount > MAX_NODE_COUNT)) {
        throw new CommandException(
            "%s is %d, expected %d to %d"
                .formatted(nodeCountOption, nodeCount, minNodeCount, MAX_NODE_COUNT));
      }
      return nodeCount == null ? null : createLayout.apply(nodeCount);
    }
    if (nodeCount != null) {
      throw new CommandException("--replicas-per-node excludes " + nodeCountOption);
    }
    if (replicasPerNode != 1) {
      throw new CommandException(
          "--replicas-per-node is %d, expected 1; choose other layouts with %s"
              .formatted(replicasPerNode, nodeCountOption));
    }
    return NodeLayout.NODE_PER_REPLICA;
  }
}
