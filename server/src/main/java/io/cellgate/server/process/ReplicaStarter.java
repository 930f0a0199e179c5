package io.cellgate.server.process;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.Node;
import io.cellgate.node.Replica;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.NodeReplication;
import io.cellgate.server.admin.PlacementView;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.transport.netty.NettyEventLoop;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a node's replicas, and rebuilds one whose engine is corrupted while the others serve. A
 * node's only replica is rebuilt with the whole node instead, which also keeps its log for
 * inspection. Runs on the main thread.
 */
final class ReplicaStarter {
  /** Damage that keeps returning is a failing disk, which a rebuild does not repair. */
  static final int MAX_REBUILD_COUNT = 3;

  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStarter.class);

  private record Corruption(ReplicaSpec spec, RuntimeException cause) {}

  private final NettyEventLoop loop;
  private final Node node;
  private final NodeReplication replication;
  private final NodeEngines engines;
  private final PlacementView view;
  private final Collection<ReplicaSpec> specs;
  private final LongAdder rebuilds;
  private final Map<ReplicaSpec, Integer> rebuildCounts = new HashMap<>();

  /** The replicas that have stopped, and wait for their rebuild. */
  private final Queue<Corruption> corruptions = new ConcurrentLinkedQueue<>();

  /** {@code specs} is a live view of the node's replicas. */
  ReplicaStarter(
      ProcessContext context,
      NettyEventLoop loop,
      Node node,
      NodeReplication replication,
      NodeEngines engines,
      Collection<ReplicaSpec> specs) {
    this.view = context.placement().getView();
    this.loop = loop;
    this.node = node;
    this.replication = replication;
    this.engines = engines;
    this.specs = specs;
    this.rebuilds = context.counters().getCounter("node_rebuilds_total");
  }

  void startAll(List<ReplicaSpec> newSpecs) throws IOException {
    Map<ReplicaSpec, RuntimeException> openErrors = engines.openAll(newSpecs);
    loop.execute(() -> node.setCorruptionHandler(this::stopCorrupted));
    for (ReplicaSpec spec : newSpecs) {
      RuntimeException error = openErrors.get(spec);
      if (error == null) {
        startReplica(spec);
      } else {
        rebuildReplica(spec, error);
      }
    }
  }

  /** Runs about once a second. */
  void runRebuilds() throws IOException {
    for (Corruption next = corruptions.poll(); next != null; next = corruptions.poll()) {
      if (specs.contains(next.spec())) {
        rebuildReplica(next.spec(), next.cause());
      }
    }
    engines.markRebuilt(this::isVerified);
  }

  boolean isVerified(ReplicaSpec spec) {
    return loop.callAndWait(() -> {
      Replica replica = node.getReplicas().get(spec.id());
      return replica != null && replica.getStatus().replication().verified();
    });
  }

  private void startReplica(ReplicaSpec spec) throws IOException {
    try {
      loop.callAndWait(() ->
          node.startReplica(
              spec,
              engines.getEngine(spec),
              endpoint ->
                  replication.createLogFactory(
                      spec, view.getConfig().getShard(spec.shard()).voters(), endpoint)));
    } catch (EngineCorruptedException | LogCorruptedException e) {
      // The shared log is already read, so either error is about this replica's data.
      rebuildReplica(spec, e);
    }
  }

  private void stopCorrupted(ReplicaSpec spec, EngineCorruptedException cause) {
    throwIfOnlyReplica(cause);
    node.stopReplica(spec.id(), () -> corruptions.add(new Corruption(spec, cause)));
    replication.discardReplica(spec);
  }

  private void rebuildReplica(ReplicaSpec spec, RuntimeException cause) throws IOException {
    throwIfOnlyReplica(cause);
    if (rebuildCounts.merge(spec, 1, Integer::sum) > MAX_REBUILD_COUNT) {
      LOGGER.error(
          "Replica {} stays stopped, because its data was corrupted again after {} rebuilds; check the disk",
          spec.id(),
          MAX_REBUILD_COUNT,
          cause);
      return;
    }
    LOGGER.error(
        "Rebuilding replica {} from its peers, because its data is corrupted", spec.id(), cause);
    rebuilds.increment();
    loop.execute(() -> replication.discardReplica(spec));
    engines.replaceEngine(spec);
    startReplica(spec);
  }

  private void throwIfOnlyReplica(RuntimeException cause) {
    if (specs.size() == 1) {
      throw cause;
    }
  }
}
