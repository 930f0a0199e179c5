package io.cellgate.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.PortAllocator;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Network;
import io.cellgate.transport.Service;
import io.cellgate.transport.multiplex.Multiplexer;
import io.cellgate.transport.netty.Credentials;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.NettyNetwork;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.ReplicaReport;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotRequest;
import io.cellgate.transport.protocol.TransactionId;
import java.net.Socket;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A peer that speaks another protocol loses its connection, and no process stops. */
class MalformedMessageIT {
  private static final String REPLICA_ID = "shard-0-a-0";
  private static final String DECODING_ERROR = "its message cannot be decoded";

  /** A varint that does not end. */
  private static final byte[] MALFORMED = {(byte) 0xFF};

  @AutoClose private final TestCluster cluster = TestCluster.start(1);
  private final ClusterConfig config = cluster.getConfig();
  private final String nodeId = config.getTopology().getProcessId(REPLICA_ID);
  private final Map<String, Long> pids = cluster.getLauncher().findPids(config.getProcessIds());
  private final EventLoops loops = new EventLoops("test", 1, Throwable::printStackTrace);
  private final NettyEventLoop loop = loops.getLoops().getFirst();
  private volatile boolean isSendingReports = true;

  @AfterEach
  void stopLoops() {
    loops.close();
  }

  @Test
  void nodeClosesTheConnectionOfAnotherVersionOrOfAMalformedMessage() throws Exception {
    ProcessConfig node = config.getProcess(nodeId);
    try (Socket socket = new Socket(node.host(), node.port())) {
      socket.getOutputStream().write(new byte[] {0, 0, 0, 4, 0, 0, 0, 2});
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("protocol version is 2");
    }
    NettyNetwork network =
        new NettyNetwork(loop, config.createCredentials(Credentials.OPERATOR_ID));
    for (Service service : List.of(Service.SHARD, Service.REPLICATION, Service.SNAPSHOT)) {
      sendUntilClosed(network, nodeId, service, MALFORMED);
      sendUntilClosed(openEndpoint(network), REPLICA_ID, service, MALFORMED);
    }
    // A whole envelope, and a request of an unknown type.
    sendUntilClosed(
        openEndpoint(network),
        REPLICA_ID,
        Service.SHARD,
        new byte[] {1, 127, 0, 0, 0, 0, 0, 0, 0, -1});
    Waiting.waitUntil(
        "the node logs the cause",
        () -> {
          sendUntilClosed(network, nodeId, Service.TRACKING, MALFORMED);
          return readLog(nodeId).contains(DECODING_ERROR);
        });
    assertThat(cluster.getLauncher().findPids(config.getProcessIds())).isEqualTo(pids);
    Notes.createTable(() -> cluster.connect("a"));
  }

  @Test
  void nodeClosesTheConnectionOfARequestThatDoesNotFitItsShard() throws Exception {
    Network endpoint =
        openEndpoint(new NettyNetwork(loop, config.createCredentials(Credentials.OPERATOR_ID)));
    RetentionOptions retention = RetentionOptions.createForExport(1, "test", 1L << 40, 1L << 30);
    for (Request request :
        List.of(
            new PrimaryRequest.ExecuteAndPrepare(new TransactionId(1, 1), 1, List.of(), List.of()),
            new SnapshotRequest.OfferSnapshot(
                retention, 1, 1, 0, retention.leaseNanos(), "unknown"),
            new SnapshotRequest.OfferSnapshot(
                retention, 1, 1, 0, retention.leaseNanos(), REPLICA_ID))) {
      ByteWriter frame = new ByteWriter();
      new NodeLink.Frame(1, 0, request).writeTo(frame);
      sendUntilClosed(endpoint, REPLICA_ID, Service.SHARD, frame.toByteArray());
    }
    Notes.createTable(() -> cluster.connect("a"));
    assertThat(cluster.getLauncher().findPids(config.getProcessIds())).isEqualTo(pids);
  }

  @Test
  void nodeClosesTheConnectionOfARequestThatNamesAnUnknownShard() throws Exception {
    NettyNetwork network =
        new NettyNetwork(loop, config.createCredentials(Credentials.OPERATOR_ID));
    Request prepare =
        new PrimaryRequest.ExecuteAndPrepare(new TransactionId(1, 1), 1, List.of(0, 99), List.of());
    ByteWriter frame = new ByteWriter();
    new NodeLink.Frame(1, 0, prepare).writeTo(frame);
    sendUntilClosed(openEndpoint(network), REPLICA_ID, Service.SHARD, frame.toByteArray());

    Waiting.waitUntil("the node logs the cause", () -> readLog(nodeId).contains(DECODING_ERROR));
    assertThat(cluster.getLauncher().findPids(config.getProcessIds())).isEqualTo(pids);
  }

  @Test
  void routerClosesTheConnectionOfAReportWithAnUnknownShard() throws Exception {
    assertRouterRefusesReport(encodeReport(99, 0, 0));
  }

  /** A move can reach a node before the router, so these numbers are valid. */
  @Test
  void routerSurvivesReportsWithAnUnknownReplicaOrPrimary() throws Exception {
    Notes.createTable(() -> cluster.connect("a"));
    sendReportsUntilRefused(
        /* clockPosition= */ 0, encodeReport(0, 99, 0), encodeReport(0, 0, 5), MALFORMED);

    assertThat(cluster.getStatus().routers()).allMatch(router -> router.process() != null);
    // The reports name an unknown primary of a later term, which is believed while they last.
    isSendingReports = false;
    Notes.assertServing(() -> cluster.connect("a"));
  }

  /** A clock that adopted this position would overflow. */
  @Test
  void routerRefusesAValidReportWithTheLargestPosition() throws Exception {
    Notes.createTable(() -> cluster.connect("a"));
    sendReportsUntilRefused(/* clockPosition= */ Long.MAX_VALUE, encodeReport(0, 99, 0));

    Notes.assertServing(() -> cluster.connect("a"));
  }

  @Test
  void nodeRefusesAValidRequestWithTheLargestPosition() throws Exception {
    Notes.createTable(() -> cluster.connect("a"));
    NettyNetwork network =
        new NettyNetwork(loop, config.createCredentials(Credentials.OPERATOR_ID));
    ByteWriter frame = new ByteWriter();
    new NodeLink.Frame(1, Long.MAX_VALUE, new SnapshotRequest.ListSnapshots()).writeTo(frame);
    sendUntilClosed(openEndpoint(network), REPLICA_ID, Service.SHARD, frame.toByteArray());

    Notes.assertServing(() -> cluster.connect("a"));
    assertThat(cluster.getLauncher().findPids(config.getProcessIds())).isEqualTo(pids);
  }

  private static byte[] encodeReport(int shard, int replicaNumber, int primaryNumber) {
    ByteWriter report = new ByteWriter().writeVarInt(shard).writeVarInt(replicaNumber);
    new ReplicaReport(true, 1000, primaryNumber, 1, 1, 1, 0).writeTo(report);
    return report.toByteArray();
  }

  @Test
  void routerClosesTheConnectionOfAMalformedReport() throws Exception {
    assertRouterRefusesReport(MALFORMED);
  }

  private void assertRouterRefusesReport(byte[] report) throws Exception {
    // The position is valid, so only the report can be the cause.
    sendReportsUntilRefused(/* clockPosition= */ Long.MAX_VALUE / 2, report);
    Notes.createTable(() -> cluster.connect("a"));
  }

  private void sendReportsUntilRefused(long clockPosition, byte[]... reports) throws Exception {
    cluster.kill(nodeId);
    NettyNetwork network = new NettyNetwork(loop, config.createCredentials(nodeId));
    loop.execute(() ->
        network.listen(
            Service.TRACKING,
            connection -> {
              for (byte[] report : reports) {
                if (isSendingReports) {
                  connection.send(
                      writer -> writer.writeLong(clockPosition).writeLong(0).writeRaw(report));
                }
              }
              return createHandler(() -> {});
            }));
    ProcessConfig node = config.getProcess(nodeId);
    // A killed process releases its directory's lock before its sockets.
    Waiting.waitUntil("the port is free", () -> PortAllocator.isFree(node.port()));
    network.bind(config.getListenAddress(node, node.port()));
    Waiting.waitUntil(
        "the router logs the cause", () -> readLog("router-a-0").contains(DECODING_ERROR));
  }

  private Network openEndpoint(Network network) {
    return new Multiplexer(loop, network, config.getTopology()::getProcessId)
        .openEndpoint(Credentials.OPERATOR_ID);
  }

  private void sendUntilClosed(Network network, String peerId, Service service, byte[] message)
      throws Exception {
    CompletableFuture<Void> closed = new CompletableFuture<>();
    loop.execute(() ->
        network
            .connect(peerId, service, createHandler(() -> closed.complete(null)))
            .send(writer -> writer.writeRaw(message)));
    closed.get(60, SECONDS);
  }

  private String readLog(String id) throws Exception {
    return Files.readString(new DataDirectory(config, id).getLogFile());
  }

  private static Connection.Handler createHandler(Runnable onClose) {
    return new Connection.Handler() {
      @Override
      public void onMessage(ByteReader message) {}

      @Override
      public void onClose() {
        onClose.run();
      }
    };
  }
}
