package io.cellgate.router.routing;

import static io.cellgate.transport.MalformedMessageException.decodeMessage;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Network;
import io.cellgate.transport.Service;
import io.cellgate.transport.protocol.ReplicaReport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The tracker role: collects the reports of one site's nodes and republishes them in batches, so
 * that a node reports to two routers instead of all. It keeps only soft state.
 */
final class SiteTracker {
  /** Receives the report of the replica at {@code topologyIndex} in the topology. */
  @FunctionalInterface
  interface ReportListener {
    void onReport(int topologyIndex, ReplicaReport report);
  }

  private final PositionClock clock;
  private final List<Subscription> nodes = new ArrayList<>();
  private final List<Connection> subscribers = new ArrayList<>();
  private final ByteWriter unpublished = new ByteWriter();

  SiteTracker(
      Topology topology,
      String site,
      EventLoop loop,
      Network network,
      PositionClock clock,
      ReportListener listener) {
    this.clock = clock;
    ReportListener relay =
        (topologyIndex, report) -> {
          report.writeTo(unpublished.writeVarInt(topologyIndex));
          listener.onReport(topologyIndex, report);
        };
    List<ReplicaSpec> replicas = topology.getReplicas();
    IntStream.range(0, replicas.size())
        .filter(index -> replicas.get(index).site().equals(site))
        .boxed()
        .collect(
            Collectors.groupingBy(
                index -> replicas.get(index).nodeId(), LinkedHashMap::new, Collectors.toList()))
        .forEach((nodeId, indexes) ->
            nodes.add(
                new Subscription(
                    nodeId,
                    loop,
                    network,
                    message -> readBatch(message, topology, clock, relay),
                    () -> indexes.forEach(index -> relay.onReport(index, ReplicaReport.DOWN)))));
    network.listen(Service.TRACKING, this::acceptSubscriber);
  }

  private record IndexedReport(int index, ReplicaReport report) {
    static IndexedReport readFrom(ByteReader reader, Topology topology) {
      int index = reader.readVarInt();
      int shard = topology.getReplicas().get(index).shard();
      ReplicaReport report = ReplicaReport.readFrom(reader);
      if (report.primaryIndex() != -1) {
        Objects.checkIndex(report.primaryIndex(), topology.getReplicas(shard).size());
      }
      return new IndexedReport(index, report);
    }
  }

  /** Decodes a batch that a node or {@link #publish} sent. */
  static void readBatch(
      ByteReader batch, Topology topology, PositionClock clock, ReportListener listener) {
    long position = decodeMessage(batch, ByteReader::readLong);
    List<IndexedReport> reports = new ArrayList<>();
    while (batch.getRemaining() > 0) {
      reports.add(decodeMessage(batch, reader -> IndexedReport.readFrom(reader, topology)));
    }
    clock.observe(position);
    reports.forEach(entry -> listener.onReport(entry.index(), entry.report()));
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
                .writeRaw(unpublished.getBuffer(), 0, unpublished.getSize()));
      }
    }
    unpublished.truncate(0);
  }

  /** Keeps the shards' clocks together. */
  void broadcastClock() {
    for (Subscription node : nodes) {
      node.send(writer -> writer.writeLong(clock.getPosition()));
    }
  }

  private Connection.Handler acceptSubscriber(Connection subscriber) {
    subscribers.add(subscriber);
    return new Connection.Handler() {
      @Override
      public void onMessage(ByteReader message) {}

      @Override
      public void onClose() {
        subscribers.remove(subscriber);
      }
    };
  }
}
