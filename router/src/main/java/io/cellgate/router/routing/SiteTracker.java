package io.cellgate.router.routing;

import static io.cellgate.transport.MalformedMessageException.decodeMessage;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.RouterSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Network;
import io.cellgate.transport.Service;
import io.cellgate.transport.protocol.ReplicaReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;

/**
 * The tracker role: collects the reports of one site's nodes and republishes them in batches, so
 * that a node reports to two routers instead of all. It keeps only soft state.
 */
final class SiteTracker {
  /** Bounds the wake-ups in a site with many nodes. */
  private static final long MIN_CLOSED_STEP_NANOS = 1_000_000;

  /** Receives the report of the replica with that {@link Topology#getReplicaNumber}. */
  @FunctionalInterface
  interface ReportListener {
    void onReport(int shard, long replicaNumber, ReplicaReport report);
  }

  private final PositionClock clock;
  private final RouterSpec router;
  private final Subscriptions nodes;
  private final List<Connection> subscribers = new ArrayList<>();
  private final ByteWriter unpublished = new ByteWriter();

  private final Map<String, Long> closedPositionsByNode = new HashMap<>();
  private final List<Connection> localSubscribers = new ArrayList<>();
  private final LongConsumer onClosedPosition;
  private long siteClosedPosition;
  private Topology topology;

  /**
   * Every router has one, which is idle unless {@link #setTopology} makes it a tracker.
   *
   * @param onClosedPosition receives each higher position that all nodes of the site have closed
   */
  SiteTracker(
      Topology topology,
      RouterSpec router,
      EventLoop loop,
      Network network,
      PositionClock clock,
      ReportListener listener,
      LongConsumer onClosedPosition) {
    this.onClosedPosition = onClosedPosition;
    this.clock = clock;
    this.router = router;
    this.topology = topology;
    ReportListener relay =
        (shard, replicaNumber, report) -> {
          report.writeTo(unpublished.writeVarInt(shard).writeVarLong(replicaNumber));
          listener.onReport(shard, replicaNumber, report);
        };
    nodes =
        new Subscriptions(nodeId ->
            new Subscription(
                nodeId,
                loop,
                network,
                message ->
                    recordClosedPosition(
                        nodeId, readBatch(message, topology.getShardCount(), clock, relay)),
                () -> reportDown(nodeId, relay)));
    network.listen(Service.TRACKING, this::acceptSubscriber);
  }

  void setTopology(Topology newTopology) {
    topology = newTopology;
    boolean isTracker = topology.getTrackers(router.site()).contains(router);
    List<String> nodeIds = isTracker ? topology.getNodeIds(router.site()) : List.of();
    nodes.setPeers(nodeIds);
    closedPositionsByNode.keySet().retainAll(nodeIds);
    updateLocalSubscribers();
  }

  private void updateLocalSubscribers() {
    List<String> localIds =
        topology.getRouters().stream()
            .filter(other -> other.site().equals(router.site()))
            .map(RouterSpec::id)
            .toList();
    localSubscribers.clear();
    subscribers.stream()
        .filter(subscriber -> localIds.contains(subscriber.getPeerId()))
        .forEach(localSubscribers::add);
  }

  /** Passes a rise of the site's lowest closed position on at once, since replies wait for it. */
  private void recordClosedPosition(String nodeId, long position) {
    Long previous = closedPositionsByNode.put(nodeId, position);
    if (previous != null && previous == position) {
      return;
    }
    long lowest = Collections.min(closedPositionsByNode.values());
    if (lowest >= siteClosedPosition + MIN_CLOSED_STEP_NANOS && lowest <= clock.getPosition()) {
      siteClosedPosition = lowest;
      onClosedPosition.accept(lowest);
      for (Connection subscriber : localSubscribers) {
        if (subscriber.isWritable()) {
          subscriber.send(writer -> writer.writeLong(clock.getPosition()).writeLong(lowest));
        }
      }
    }
  }

  private void reportDown(String nodeId, ReportListener listener) {
    closedPositionsByNode.remove(nodeId);
    for (ReplicaSpec replica : topology.getHostedReplicas(nodeId)) {
      listener.onReport(replica.shard(), topology.getReplicaNumber(replica), ReplicaReport.DOWN);
    }
  }

  /** Replica numbers are not checked, because a move can reach the sender before this router. */
  private record NumberedReport(int shard, long replicaNumber, ReplicaReport report) {
    static NumberedReport readFrom(ByteReader reader, int shardCount) {
      return new NumberedReport(
          Objects.checkIndex(reader.readVarInt(), shardCount),
          reader.readVarLong(),
          ReplicaReport.readFrom(reader));
    }
  }

  /** Decodes a batch that a node or a tracker sent, and returns its closed position, or 0. */
  static long readBatch(
      ByteReader batch, int shardCount, PositionClock clock, ReportListener listener) {
    long position = decodeMessage(batch, PositionClock::readPosition);
    long closedPosition = decodeMessage(batch, ByteReader::readLong);
    List<NumberedReport> reports = new ArrayList<>();
    while (batch.getRemaining() > 0) {
      reports.add(decodeMessage(batch, reader -> NumberedReport.readFrom(reader, shardCount)));
    }
    clock.observe(position);
    reports.forEach(
        entry -> listener.onReport(entry.shard(), entry.replicaNumber(), entry.report()));
    return closedPosition;
  }

  void publish() {
    if (unpublished.getSize() == 0) {
      return;
    }
    for (Connection subscriber : subscribers) {
      if (subscriber.isWritable()) {
        subscriber.send(writer ->
            writer
                .writeLong(clock.getPosition())
                .writeLong(0)
                .writeRaw(unpublished.getBuffer(), 0, unpublished.getSize()));
      }
    }
    unpublished.truncate(0);
  }

  /** Keeps the shards' clocks together. */
  void broadcastClock() {
    nodes.sendToAll(writer -> writer.writeLong(clock.getPosition()));
  }

  private Connection.Handler acceptSubscriber(Connection subscriber) {
    subscribers.add(subscriber);
    updateLocalSubscribers();
    return new Connection.Handler() {
      @Override
      public void onMessage(ByteReader message) {}

      @Override
      public void onClose() {
        subscribers.remove(subscriber);
        localSubscribers.remove(subscriber);
      }
    };
  }
}
