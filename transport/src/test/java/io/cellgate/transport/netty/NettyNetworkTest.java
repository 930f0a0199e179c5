package io.cellgate.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.position.PositionClock;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Service;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NettyNetworkTest {
  private static final byte[] SECRET = "cluster secret".getBytes(UTF_8);
  private static final String CLOSED = "<closed>";

  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> clientEvents = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> serverEvents = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> failures = new LinkedBlockingQueue<>();
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private final InjectedLinks links = InjectedLinks.create(Duration.ofMillis(40));
  private final EventLoops loops = new EventLoops("test", 1, fatalErrors::add);
  private final NettyEventLoop loop = loops.getLoops().getFirst();
  private final NettyNetwork server = createNetwork(1, "server", SECRET);

  @BeforeEach
  void startEchoServer() throws IOException {

    server.listen(
        Service.SHARD,
        connection ->
            createHandler(text -> {
              serverEvents.add(
                  connection.getPeerId() + ":" + text.substring(0, Math.min(20, text.length())));
              if (text.equals("throw")) {
                throw new IllegalStateException("violated invariant");
              }
              connection.send(writer -> writer.writeString(text));
            }));
    int port = server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    peers.put("server", new Peer("server", "a", "127.0.0.1", port, true, 0));
    peers.put("local", new Peer("local", "a", "127.0.0.1", 0, false, 1));
    peers.put("remote", new Peer("remote", "b", "127.0.0.1", 0, false, 0));
  }

  @AfterEach
  void stopLoops() {
    loops.close();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void deliversMessagesQueuedBeforeTheHandshakeInOrder() throws Exception {
    List<String> messages = List.of("", "first", "x".repeat(20 << 20), "last");
    for (String clientId : List.of("local", "remote")) {
      openConnection(createNetwork(1, clientId, SECRET), messages.toArray(String[]::new));
      for (String expected : messages) {
        assertThat(clientEvents.take().equals(expected)).isTrue();
      }
      assertThat(serverEvents).contains(clientId + ":first");
    }
  }

  @Test
  void delaysTrafficBetweenSites() throws Exception {
    Connection connection = openConnection(createNetwork(1, "remote", SECRET), "handshake");
    clientEvents.take();
    long startNanoTime = System.nanoTime();
    sendMessage(connection, "timed");
    assertThat(clientEvents.take()).isEqualTo("timed");
    assertThat(System.nanoTime() - startNanoTime).isGreaterThanOrEqualTo(MILLISECONDS.toNanos(40));
  }

  @Test
  void partitionStallsUntilSilenceTimeoutWhileIdleLocalConnectionStaysOpen() throws Exception {
    Connection local = openConnection(createNetwork(1, "local", SECRET), "handshake");
    clientEvents.take();
    Connection remote = openConnection(createNetwork(1, "remote", SECRET), "handshake");
    clientEvents.take();
    links.setPartitionedSites(Set.of("b"));
    sendMessage(remote, "lost");
    assertThat(clientEvents.take()).isEqualTo(CLOSED);
    assertThat(failures.take()).contains("unresponsive for 2000 ms");
    assertThat(serverEvents).doesNotContain("remote:lost");
    sendMessage(local, "open");
    assertThat(clientEvents.take()).isEqualTo("open");
  }

  @Test
  void healedPartitionDeliversHeldMessages() throws Exception {
    links.setPartitionedSites(Set.of("b"));
    openConnection(createNetwork(1, "remote", SECRET), "held");
    assertThat(clientEvents.poll(200, MILLISECONDS)).isNull();
    links.setPartitionedSites(Set.of());
    assertThat(clientEvents.take()).isEqualTo("held");
  }

  @Test
  void pauseOfThisProcessIsNotPeerSilence() throws Exception {
    Connection connection = openConnection(createNetwork(1, "local", SECRET), "handshake");
    clientEvents.take();
    loop.callAndWait(() -> {
      Thread.sleep(Duration.ofNanos(Connection.LIVENESS_TIMEOUT_NANOS).plusMillis(500));
      return 0;
    });
    sendMessage(connection, "open");
    assertThat(clientEvents.take()).isEqualTo("open");
  }

  @Test
  void busyLoopSendsKeepalivesBetweenItsTasks() throws Exception {
    try (EventLoops busyLoops = new EventLoops("busy", 1, fatalErrors::add)) {
      NettyEventLoop busyLoop = busyLoops.getLoops().getFirst();
      NettyNetwork network =
          new NettyNetwork(busyLoop, new Credentials(1, "local", peers, SECRET, null, links));
      Connection connection =
          busyLoop.callAndWait(
              () -> network.connect("server", Service.SHARD, createHandler(clientEvents::add)));
      Runnable sendRequest = () -> connection.send(writer -> writer.writeString("open"));
      busyLoop.execute(sendRequest);
      assertThat(clientEvents.take()).isEqualTo("open");

      busyLoop.execute(() -> runLongTasks(busyLoop, 5, sendRequest));

      assertThat(clientEvents.take()).isEqualTo("open");
    }
  }

  @Test
  void refusesWrongSecretClusterAndId() throws Exception {
    assertRefused(createNetwork(1, "local", "other".getBytes(UTF_8)), "different cluster secrets");
    assertRefused(createNetwork(2, "local", SECRET), "different cluster ids");
    assertRefused(createNetwork(1, "unknown", SECRET), "not in the server's topology");
  }

  @Test
  void closesAndRefusesConnectionsOfARemovedProcess() throws Exception {
    NettyNetwork client = createNetwork(1, "local", SECRET);
    openConnection(client, "member");
    assertThat(clientEvents.take()).isEqualTo("member");

    peers.put("local", peers.get("local").markRemoved());
    loop.execute(server::closeOutdatedConnections);

    assertThat(clientEvents.take()).isEqualTo(CLOSED);
    assertRefused(client, "was removed from the cluster");
  }

  @Test
  void refusesReplacedProcess() throws Exception {
    Map<String, Peer> stalePeers = new HashMap<>(peers);
    stalePeers.put("local", new Peer("local", "a", "127.0.0.1", 0, false, 0));
    assertRefused(
        new NettyNetwork(loop, new Credentials(1, "local", stalePeers, SECRET, null, links)),
        "disagree on a replaced node");
  }

  @Test
  void refusesNodeThatMissedReplacementOfAnotherNode() throws Exception {
    peers.put("copy", new Peer("copy", "a", "127.0.0.1", 0, true, 0));
    peers.put("replaced", new Peer("replaced", "a", "127.0.0.1", 0, true, 0));
    Map<String, Peer> stalePeers = Map.copyOf(peers);
    peers.put("replaced", new Peer("replaced", "a", "127.0.0.2", 0, true, 1));
    assertRefused(
        new NettyNetwork(loop, new Credentials(1, "copy", stalePeers, SECRET, null, links)),
        "disagree on a replaced node");
    openConnection(
        new NettyNetwork(loop, new Credentials(1, "local", stalePeers, SECRET, null, links)),
        "router");
    assertThat(clientEvents.take()).isEqualTo("router");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refusesReplicaThatHasAnotherHostForTheSameGeneration(int generation) throws Exception {
    peers.put("copy", new Peer("copy", "a", "127.0.0.1", 0, true, 0));
    peers.put("replaced", new Peer("replaced", "a", "127.0.0.7", 0, true, generation));
    Map<String, Peer> otherPeers = Map.copyOf(peers);
    peers.put("replaced", new Peer("replaced", "a", "127.0.0.8", 0, true, generation));
    assertRefused(
        new NettyNetwork(loop, new Credentials(1, "copy", otherPeers, SECRET, null, links)),
        "disagree on a replaced node");
  }

  @Test
  void addedNodeSeparatesNoPeersUntilTheyBindItsIdToDifferentHosts() throws Exception {
    peers.put("copy", new Peer("copy", "a", "127.0.0.1", 0, true, 0));
    Map<String, Peer> otherPeers = new ConcurrentHashMap<>(peers);
    NettyNetwork client =
        new NettyNetwork(loop, new Credentials(1, "copy", otherPeers, SECRET, null, links));
    peers.put("added", new Peer("added", "a", "127.0.0.7", 0, true, 0));
    openConnection(client, "node");
    assertThat(clientEvents.take()).isEqualTo("node");

    otherPeers.put("added", new Peer("added", "a", "127.0.0.8", 0, true, 0));
    loop.execute(client::closeOutdatedConnections);

    assertThat(clientEvents.take()).isEqualTo(CLOSED);
    assertRefused(client, "disagree on a replaced node");
  }

  @Test
  void malformedHandshakeClosesOnlyItsConnection() throws Exception {
    for (byte[] bytes : List.of("GET / HTTP/1.1\r\n".getBytes(UTF_8), new byte[] {0, 0, 0, 1, 7})) {
      try (Socket socket =
          new Socket(InetAddress.getLoopbackAddress(), peers.get("server").port())) {
        socket.getOutputStream().write(bytes);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
    openConnection(createNetwork(1, "local", SECRET), "open");
    assertThat(clientEvents.take()).isEqualTo("open");
  }

  @Test
  void malformedReplyFailsItsCall() throws Exception {
    NettyNetwork client = createNetwork(1, "local", SECRET);
    PositionClock clock = new PositionClock(() -> 0, () -> 0, 1);
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    loop.execute(() -> {
      client.setFailureListener((_, reason) -> failures.add(reason));
      // The server echoes a string of the request id's length, which is too short for a reply.
      new NodeLink("server", loop, client, clock, _ -> {})
          .call(new ReplicaRequest.GetLastPosition(), reply::complete);
    });
    assertThat(reply.get()).isEqualTo(new Reply.Unavailable(true));
    assertThat(failures.take()).contains("cannot be decoded");
  }

  @Test
  void closesConnectionWhoseQueueExceedsTheLimit() throws Exception {
    Connection connection = openConnection(createNetwork(1, "local", SECRET));
    byte[] payload = new byte[1 << 20];
    boolean writable =
        loop.callAndWait(() -> {
          connection.send(writer -> writer.writeRaw(payload));
          boolean result = connection.isWritable();
          for (int index = 0; index < 200; index++) {
            connection.send(writer -> writer.writeRaw(payload));
          }
          return result;
        });
    assertThat(writable).isFalse();
    assertThat(clientEvents.take()).isEqualTo(CLOSED);
    assertThat(failures.take()).contains("queue limit");
  }

  @Test
  void exceptionInHandlerIsFatalAndNoMessageFollows() throws Exception {
    openConnection(createNetwork(1, "local", SECRET), "throw", "next");
    assertThat(fatalErrors.take()).hasMessage("violated invariant");
    assertThat(loop.callAndWait(() -> List.copyOf(serverEvents))).containsExactly("local:throw");
  }

  @Test
  void exceptionInTimerIsFatal() throws Exception {
    loop.schedule(1, () -> List.of().iterator().remove());
    assertThat(fatalErrors.take()).isInstanceOf(UnsupportedOperationException.class);
  }

  /** Each task takes less than half of the liveness timeout, and three take more than all of it. */
  private static void runLongTasks(NettyEventLoop busyLoop, int taskCount, Runnable onComplete) {
    if (taskCount == 0) {
      onComplete.run();
      return;
    }
    var _ = new CompletableFuture<>().completeOnTimeout(0, 850, MILLISECONDS).join();
    busyLoop.executeAfterIo(() -> runLongTasks(busyLoop, taskCount - 1, onComplete));
  }

  private void assertRefused(NettyNetwork network, String expectedReason)
      throws InterruptedException {
    openConnection(network, "refused");
    assertThat(clientEvents.take()).isEqualTo(CLOSED);
    assertThat(failures.take()).contains(expectedReason);
    assertThat(serverEvents).noneMatch(event -> event.endsWith("refused"));
  }

  private NettyNetwork createNetwork(long clusterId, String id, byte[] secret) {
    return new NettyNetwork(loop, new Credentials(clusterId, id, peers, secret, null, links));
  }

  private Connection openConnection(NettyNetwork network, String... messages) {
    return loop.callAndWait(() -> {
      network.setFailureListener((_, reason) -> failures.add(reason));
      Connection connection =
          network.connect("server", Service.SHARD, createHandler(clientEvents::add));
      for (String text : messages) {
        connection.send(writer -> writer.writeString(text));
      }
      return connection;
    });
  }

  private void sendMessage(Connection connection, String text) {
    loop.execute(() -> connection.send(writer -> writer.writeString(text)));
  }

  private static Connection.Handler createHandler(Consumer<String> onEvent) {
    return new Connection.Handler() {
      @Override
      public void onMessage(ByteReader message) {
        onEvent.accept(message.readString());
      }

      @Override
      public void onClose() {
        onEvent.accept(CLOSED);
      }
    };
  }
}
