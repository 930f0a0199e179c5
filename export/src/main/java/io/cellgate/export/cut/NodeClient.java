package io.cellgate.export.cut;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.transport.Network;
import io.cellgate.transport.multiplex.Multiplexer;
import io.cellgate.transport.netty.Credentials;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.NettyNetwork;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An operator's connections to the nodes. It needs no router. Thread-safe. */
public final class NodeClient implements AutoCloseable {
  private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final Supplier<Topology> loadTopology;
  private final Network network;
  private final EventLoops loops = new EventLoops("export-network", 1, this::recordFailure);
  private final NettyEventLoop loop = loops.getLoops().getFirst();
  private final PositionClock clock;
  private final Map<String, NodeLink> links = new HashMap<>();
  private final AtomicBoolean isRefreshRunning = new AtomicBoolean();
  private final PageTimes pageTimes = new PageTimes();
  private volatile Topology topology;
  private long nextRefreshNanoTime = System.nanoTime();
  private volatile @Nullable Throwable failure;

  /** {@code loadTopology} asks the cluster where its replicas are now, and may block. */
  public NodeClient(Topology topology, Credentials credentials, Supplier<Topology> loadTopology) {
    this.loadTopology = loadTopology;
    this.topology = topology;
    this.clock = new PositionClock(System::nanoTime, topology.getInitialPosition());
    this.network =
        new Multiplexer(loop, new NettyNetwork(loop, credentials), topology::getProcessId)
            .openEndpoint(credentials.localId());
  }

  /** Returns the topology after any moves, as of at most a second ago. */
  synchronized Topology refreshTopology() {
    if (System.nanoTime() - nextRefreshNanoTime >= 0) {
      topology = loadTopology.get();
      nextRefreshNanoTime = System.nanoTime() + REFRESH_INTERVAL_NANOS;
    }
    return topology;
  }

  PageTimes getPageTimes() {
    return pageTimes;
  }

  public Topology getTopology() {
    return topology;
  }

  /** Returns the retained snapshots and the role of each node that answers, in topology order. */
  public Map<ReplicaSpec, Reply.SnapshotList> listRetainedSnapshots() {
    List<ReplicaSpec> replicas = topology.getReplicas();
    Map<ReplicaSpec, Reply.SnapshotList> lists = listSnapshotsOf(replicas);
    // A replica that does not answer may have moved.
    return lists.size() == replicas.size() || refreshTopology().getReplicas().equals(replicas)
        ? lists
        : listSnapshotsOf(topology.getReplicas());
  }

  private Map<ReplicaSpec, Reply.SnapshotList> listSnapshotsOf(List<ReplicaSpec> replicas) {
    Map<ReplicaSpec, Reply.SnapshotList> lists = new LinkedHashMap<>();
    callAll(replicas, new SnapshotRequest.ListSnapshots())
        .forEach((node, reply) -> {
          if (reply instanceof Reply.SnapshotList list) {
            lists.put(node, list);
          }
        });
    return lists;
  }

  /** Releases {@code snapshotId} on all nodes that are reachable, and waits for them. */
  public void releaseCut(long snapshotId) {
    callAll(topology.getReplicas(), new SnapshotRequest.RenewSnapshot(snapshotId, 0, true));
  }

  /** Restarts the lease of {@code snapshotId} on whichever nodes hold it now, without waiting. */
  public void renewLease(long snapshotId, Duration lease) {
    Request request = new SnapshotRequest.RenewSnapshot(snapshotId, lease.toNanos(), true);
    sendToAll(_ -> request);
  }

  /** Sends each replica its request, without waiting. */
  public void sendToAll(Function<ReplicaSpec, Request> createRequest) {
    loop.execute(() ->
        topology.getReplicas().forEach(node -> getLink(node).send(createRequest.apply(node))));
    // So that the next call reaches the replicas that moves have added.
    startTopologyRefresh();
  }

  /** Also learns the addresses of replaced nodes. It does not wait. */
  private void startTopologyRefresh() {
    if (isRefreshRunning.compareAndSet(false, true)) {
      Thread.startVirtualThread(() -> {
        try {
          refreshTopology();
        } finally {
          isRefreshRunning.set(false);
        }
      });
    }
  }

  /** Returns a position at or above the clock of every node that has answered. */
  public long getPosition() {
    return clock.getPosition();
  }

  Map<ReplicaSpec, Reply> callAll(List<ReplicaSpec> nodes, Request request) {
    Map<ReplicaSpec, CompletableFuture<Reply>> futures = new LinkedHashMap<>();
    nodes.forEach(node -> futures.put(node, call(node, request)));
    Map<ReplicaSpec, Reply> replies = new LinkedHashMap<>();
    futures.forEach((node, future) -> replies.put(node, future.join()));
    return replies;
  }

  /** The reply is {@link Reply.Unavailable} if the node is unresponsive or takes over a minute. */
  public CompletableFuture<Reply> call(ReplicaSpec node, Request request) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    Throwable cause = failure;
    if (cause != null) {
      throw new IllegalStateException("The network thread has failed", cause);
    }
    loop.execute(() -> getLink(node).call(request, reply::complete));
    var _ =
        reply.thenAccept(answer -> {
          if (answer instanceof Reply.Unavailable) {
            startTopologyRefresh();
          }
        });
    return reply.completeOnTimeout(new Reply.Unavailable(true), 1, TimeUnit.MINUTES);
  }

  @Override
  public void close() {
    loops.close();
  }

  private NodeLink getLink(ReplicaSpec node) {
    return links.computeIfAbsent(node.id(), id -> new NodeLink(id, loop, network, clock, _ -> {}));
  }

  private void recordFailure(Throwable cause) {
    failure = cause;
  }
}
