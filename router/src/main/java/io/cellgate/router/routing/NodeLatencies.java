package io.cellgate.router.routing;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/** The {@link NodeLatency} of each event loop and node. Thread-safe. */
public final class NodeLatencies {
  private static final Comparator<RouterStatus.Node> WORST_FIRST =
      Comparator.comparingDouble(RouterStatus.Node::readShare)
          .thenComparingLong(node -> -node.readLatencyNanos());

  private final List<Map<String, NodeLatency>> loops = new CopyOnWriteArrayList<>();

  /** Returns the measurements of one more event loop, by node id. */
  public Function<String, NodeLatency> addLoop(long nanoTime) {
    Map<String, NodeLatency> byNodeId = new ConcurrentHashMap<>();
    loops.add(byNodeId);
    return nodeId -> byNodeId.computeIfAbsent(nodeId, _ -> new NodeLatency(nanoTime));
  }

  /**
   * Returns, by id, the worst that any loop measures for each node that has served recent reads.
   */
  Map<String, RouterStatus.Node> getStatuses(long now) {
    Map<String, RouterStatus.Node> statuses = new TreeMap<>();
    for (Map<String, NodeLatency> loop : loops) {
      loop.forEach((nodeId, latency) -> {
        RouterStatus.Node status = latency.getStatus(now);
        if (status.readLatencyNanos() > 0) {
          statuses.merge(nodeId, status, BinaryOperator.minBy(WORST_FIRST));
        }
      });
    }
    return statuses;
  }
}
