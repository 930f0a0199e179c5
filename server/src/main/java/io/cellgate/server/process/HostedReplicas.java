package io.cellgate.server.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.Node;
import io.cellgate.replication.NodeReplication;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.transport.netty.NettyEventLoop;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a node's replicas those that the placement gives it: starts the added ones, and deletes the
 * retired ones. {@link #reconcile} runs on the main thread; any thread may call the other methods.
 */
final class HostedReplicas {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostedReplicas.class);

  /** A retired replica finishes the reads that routers have sent it. */
  private static final long DELETION_DELAY_NANOS = SECONDS.toNanos(2);

  private final String nodeId;
  private final NettyEventLoop loop;
  private final Node node;
  private final NodeReplication replication;
  private final NodeEngines engines;
  private final ReplicaStarter starter;
  private final Map<Integer, ReplicaSpec> startedByShard = new ConcurrentHashMap<>();
  private final Map<String, Long> deletionNanoTimes = new ConcurrentHashMap<>();

  /** The retired replicas whose engines are no longer in use. */
  private final Queue<ReplicaSpec> stopped = new ConcurrentLinkedQueue<>();

  private boolean hasDeletedLeftovers;

  HostedReplicas(
      ProcessContext context,
      NettyEventLoop loop,
      Node node,
      NodeReplication replication,
      NodeEngines engines) {
    this.nodeId = context.process().id();
    this.loop = loop;
    this.node = node;
    this.replication = replication;
    this.engines = engines;
    this.starter =
        new ReplicaStarter(context, loop, node, replication, engines, startedByShard.values());
  }

  /** Returns the replicas that were started and not deleted, running or not. */
  List<ReplicaSpec> listStarted() {
    return List.copyOf(startedByShard.values());
  }

  @Nullable ReplicaSpec findStarted(int shard) {
    return startedByShard.get(shard);
  }

  boolean areAllVerified() {
    return !startedByShard.isEmpty()
        && startedByShard.values().stream().allMatch(starter::isVerified);
  }

  void permitDeletion(Set<String> ids) {
    listStarted().stream()
        .map(ReplicaSpec::id)
        .filter(ids::contains)
        .forEach(id -> deletionNanoTimes.putIfAbsent(id, System.nanoTime() + DELETION_DELAY_NANOS));
  }

  /** Runs about once a second, and at each change of {@code config}. */
  void reconcile(ClusterConfig config) throws IOException {
    List<ReplicaSpec> expected = config.getTopology().getHostedReplicas(nodeId);
    Set<Integer> expectedShards =
        expected.stream().map(ReplicaSpec::shard).collect(Collectors.toSet());
    for (ReplicaSpec spec : listStarted()) {
      Long deletionNanoTime = deletionNanoTimes.get(spec.id());
      // The log has room for one replica of a shard.
      if (config.isRetired(spec)
          && (expectedShards.contains(spec.shard())
              || (deletionNanoTime != null && System.nanoTime() - deletionNanoTime >= 0))) {
        stopRetired(spec);
      }
    }
    for (ReplicaSpec spec = stopped.poll(); spec != null; spec = stopped.poll()) {
      engines.delete(spec);
    }
    if (!hasDeletedLeftovers) {
      deleteLeftovers(config, expectedShards);
      hasDeletedLeftovers = true;
    }
    startReplicas(
        expected.stream().filter(spec -> !startedByShard.containsKey(spec.shard())).toList());
    starter.runRebuilds();
  }

  private void stopRetired(ReplicaSpec spec) {
    LOGGER.info("Deleting replica {}, which has left its shard", spec.id());
    startedByShard.remove(spec.shard());
    deletionNanoTimes.remove(spec.id());
    loop.execute(() -> {
      node.removeReplica(spec, () -> stopped.add(spec));
      replication.discardShard(spec.shard());
    });
  }

  /**
   * Deletes the replicas that retired while this node was stopped. One that is newer than {@code
   * config} stays.
   */
  private void deleteLeftovers(ClusterConfig config, Set<Integer> expectedShards) {
    Set<Integer> keptShards = new HashSet<>(expectedShards);
    for (ReplicaSpec spec : engines.listStored(config, nodeId)) {
      if (config.isRetired(spec)) {
        engines.delete(spec);
      } else {
        keptShards.add(spec.shard());
      }
    }
    loop.execute(() ->
        replication.listStoredShards().stream()
            .filter(shard -> !keptShards.contains(shard))
            .forEach(replication::discardShard));
  }

  private void startReplicas(List<ReplicaSpec> specs) throws IOException {
    for (ReplicaSpec spec : specs) {
      if (spec.getSerialNumber() > 0 && !engines.isStored(spec)) {
        // What the log has of this shard belongs to a retired replica.
        loop.callAndWait(() -> {
          replication.discardShard(spec.shard());
          return true;
        });
      }
      startedByShard.put(spec.shard(), spec);
    }
    if (!specs.isEmpty()) {
      starter.startAll(specs);
    }
  }
}
