package io.cellgate.router.cache;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.router.cache.ChangeIndex.Window;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.ShardLinks;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.ReplicaRequest.GetChanges.Cursor;
import io.cellgate.transport.protocol.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link ChangeIndex} current, with one request per node and period for all shards that the
 * router has recently read. Each event loop has a poller, of which at most one runs, and none while
 * the router has no reads. See journal/read-cache.md.
 */
final class ChangePoller {
  /** A replica's proof may be this old, and is then trusted for {@link #PROOF_VALIDITY_NANOS}. */
  private static final long MAX_PROOF_AGE_NANOS = SECONDS.toNanos(4);

  private static final long PROOF_VALIDITY_NANOS = MILLISECONDS.toNanos(800);

  /** The period grows with the number of polled shards, as the cost of polling them does. */
  private static final long PERIOD_NANOS_PER_SHARD = MICROSECONDS.toNanos(80);

  private static final long MIN_PERIOD_NANOS = MILLISECONDS.toNanos(5);
  private static final long MAX_PERIOD_NANOS = MILLISECONDS.toNanos(100);

  /** A shard is polled for this long after its last read. */
  private static final long IDLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

  /** A window that ends this far above the router's latest cut needs no refresh in this period. */
  private static final long LOOKAHEAD_NANOS = MILLISECONDS.toNanos(60);

  /** Ranking a shard's replicas costs more than polling one, so the choice lasts this long. */
  private static final long ASSIGNMENT_NANOS = MILLISECONDS.toNanos(500);

  /** A node whose reply takes longer than this loses its shards to other replicas. */
  private static final long REPLY_TIMEOUT_NANOS = MILLISECONDS.toNanos(150);

  /** Reads can pay for at most this many future requests to a node. */
  private static final int MAX_PREPAID_REQUESTS = 4;

  private static final class NodeState {
    /** The next request. It goes over {@link #link}, which leads to any of its replicas. */
    final List<Cursor> cursors = new ArrayList<>();

    @Nullable NodeLink link;
    int readCount;
    boolean isPending;
    long sendNanoTime;

    boolean isOverdue(long now) {
      return isPending && now - sendNanoTime > REPLY_TIMEOUT_NANOS;
    }
  }

  private static final class ShardState {
    /** The only node whose reply counts. Null while the shard is not polled. */
    @Nullable NodeState node;

    @Nullable NodeLink link;

    /** Avoided by the next assignment. */
    @Nullable NodeState failedNode;

    boolean isActive;
    long lastReadNanoTime;
    long assignmentNanoTime;
  }

  private final ClusterClient client;
  private final ChangeIndex changes;
  private final Map<String, NodeState> nodesById = new LinkedHashMap<>();

  /** Empty until this loop first polls. */
  private List<ShardState> shards = List.of();

  ChangePoller(ClusterClient client, ChangeIndex changes) {
    this.client = client;
    this.changes = changes;
  }

  /** Starts polling on this loop, unless a loop of the router already polls. */
  void ensurePolling() {
    if (changes.tryStartPolling()) {
      if (shards.isEmpty()) {
        shards = Stream.generate(ShardState::new).limit(client.getShardCount()).toList();
      }
      pollNodes();
    }
  }

  private void pollNodes() {
    long now = client.getLoop().nanoTime();
    long proofTime = client.getMonitor().getClock().getProofTime();
    long siteCut = client.raiseToSiteCut(1);
    // Cuts rise to the router's latest write, so windows follow that before reads ask for it.
    long targetPosition = client.chooseCut(1) + LOOKAHEAD_NANOS;
    int activeCount = 0;
    for (int shard = 0; shard < shards.size(); shard++) {
      ShardState state = shards.get(shard);
      int readCount = changes.takeReadCount(shard);
      if (readCount > 0) {
        state.isActive = true;
        state.lastReadNanoTime = now;
      } else if (!state.isActive || now - state.lastReadNanoTime > IDLE_TIMEOUT_NANOS) {
        state.isActive = false;
        state.node = null;
        continue;
      }
      activeCount++;
      NodeState node = state.node;
      if (node == null
          || node.isOverdue(now)
          || now - state.assignmentNanoTime > ASSIGNMENT_NANOS) {
        node = assignNode(shard, state, siteCut, now);
        if (node == null) {
          continue;
        }
      }
      node.readCount =
          Math.min(node.readCount + readCount, MAX_PREPAID_REQUESTS * changes.getReadsPerRefresh());
      Window window = changes.getWindow(shard);
      if (!node.isPending
          && (window.end() < targetPosition
              || window.expiryProofTime() - proofTime < PROOF_VALIDITY_NANOS / 2)) {
        node.cursors.add(new Cursor(shard, window.end()));
        node.link = state.link;
      }
    }
    for (NodeState node : nodesById.values()) {
      if (node.link != null && node.readCount >= changes.getReadsPerRefresh()) {
        sendRequest(node, node.link, siteCut, proofTime + PROOF_VALIDITY_NANOS, now);
      }
      node.link = null;
      node.cursors.clear();
    }
    if (activeCount > 0) {
      long periodNanos =
          Math.clamp(activeCount * PERIOD_NANOS_PER_SHARD, MIN_PERIOD_NANOS, MAX_PERIOD_NANOS);
      client.getLoop().schedule(periodNanos, this::pollNodes);
    } else {
      // No shard has a node, so a late reply cannot race with the next poller.
      changes.stopPolling();
    }
  }

  /** Chooses the replica as a read would, but avoids a node that has failed or is overdue. */
  private @Nullable NodeState assignNode(int shard, ShardState state, long siteCut, long now) {
    ShardLinks links = client.getLinks(shard);
    List<ShardLinks.Member> members = links.getMembers();
    int excludedMask = 0;
    for (int index = 0; index < members.size(); index++) {
      NodeState node = getNode(members.get(index));
      excludedMask |= node.equals(state.failedNode) || node.isOverdue(now) ? 1 << index : 0;
    }
    state.failedNode = null;
    int replicaIndex = links.chooseReplica(siteCut, excludedMask, now);
    // The route can gain a replica between the two calls.
    if (replicaIndex >= 0 && replicaIndex < members.size()) {
      ShardLinks.Member member = members.get(replicaIndex);
      state.node = getNode(member);
      state.link = member.link();
      // A remote replica serves only until a local one is usable again.
      state.assignmentNanoTime = member.isLocal() ? now : now - ASSIGNMENT_NANOS / 2;
    }
    return state.node;
  }

  private NodeState getNode(ShardLinks.Member member) {
    return nodesById.computeIfAbsent(member.spec().nodeId(), _ -> new NodeState());
  }

  private void sendRequest(
      NodeState node, NodeLink link, long siteCut, long expiryProofTime, long now) {
    List<Cursor> cursors = List.copyOf(node.cursors);
    node.readCount -= changes.getReadsPerRefresh();
    node.isPending = true;
    node.sendNanoTime = now;
    client.getMetrics().changeRequests().increment();
    link.call(
        new ReplicaRequest.GetChanges(siteCut, MAX_PROOF_AGE_NANOS, cursors),
        reply -> onReply(node, cursors, reply, expiryProofTime));
  }

  private void onReply(NodeState node, List<Cursor> cursors, Reply reply, long expiryProofTime) {
    node.isPending = false;
    long siteCut = client.raiseToSiteCut(1);
    for (int index = 0; index < cursors.size(); index++) {
      Cursor cursor = cursors.get(index);
      ShardState state = shards.get(cursor.shard());
      if (!node.equals(state.node)) {
        continue;
      }
      Reply.Changes fetched =
          reply instanceof Reply.ChangeBatch batch && batch.shards().size() == cursors.size()
              ? batch.shards().get(index)
              : Reply.Changes.UNAVAILABLE;
      if (!fetched.isAvailable()) {
        state.failedNode = node;
        state.node = null;
      } else if (changes.getWindow(cursor.shard()).end() == cursor.knownPosition()) {
        changes.addChanges(cursor.shard(), fetched, siteCut, expiryProofTime);
      }
    }
  }
}
