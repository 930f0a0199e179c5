package io.cellgate.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Service;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** All connections on which a node receives requests share one budget. */
@Timeout(120)
class RequestBuffersTest {
  private static final int LIMIT_BYTES = 32 << 20;
  private static final int FRAME_BYTES = 24 << 20;
  private static final int MEDIUM_FRAME_BYTES = 500_000;
  private static final int CLOSED = -1;

  private final BlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private final BlockingQueue<Integer> requestSizes = new LinkedBlockingQueue<>();
  private final BlockingQueue<Integer> replySizes = new LinkedBlockingQueue<>();
  private final BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private final InjectedLinks links = InjectedLinks.create(Duration.ofMillis(2));
  private final EventLoops loops = new EventLoops("test", 1, fatalErrors::add);
  private final NettyEventLoop loop = loops.getLoops().getFirst();

  @BeforeEach
  void startNode() throws IOException {
    startNode("node", "a");
    peers.put("local", new Peer("local", "a", "127.0.0.1", 0, false, 0));
    peers.put("remote", new Peer("remote", "b", "127.0.0.1", 0, false, 0));
  }

  private void startNode(String id, String site) throws IOException {
    NettyNetwork node =
        new NettyNetwork(loop, createCredentials(id), InstanceRegistry.NONE, LIMIT_BYTES);
    node.listen(
        Service.SHARD,
        connection -> {
          accepted.add(connection);
          return createHandler(requestSizes);
        });
    int port = node.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    peers.put(id, new Peer(id, site, "127.0.0.1", port, false, 0));
  }

  @AfterEach
  void stopLoops() {
    loops.close();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void largeRequestWaitsForAnUnfinishedOneWithoutTimingOutAndSmallRequestDoesNot()
      throws Exception {
    NettyConnection slow = openConnection("local");
    NettyConnection waiting = openConnection("remote");
    NettyConnection small = openConnection("local");
    // The keepalives of this connection now count as bytes of its frame.
    loop.callAndWait(() ->
        slow.getChannel()
            .writeAndFlush(
                Unpooled.wrappedBuffer(new ByteWriter().writeInt(FRAME_BYTES).toByteArray())));
    sendMessage(small, 1);
    assertThat(requestSizes.take()).isEqualTo(1);

    sendMessage(waiting, FRAME_BYTES);
    sendMessage(small, MEDIUM_FRAME_BYTES);
    assertThat(requestSizes.take()).isEqualTo(MEDIUM_FRAME_BYTES);
    assertThat(requestSizes.poll(2 * Connection.LIVENESS_TIMEOUT_NANOS, NANOSECONDS)).isNull();
    sendMessage(small, MEDIUM_FRAME_BYTES);
    assertThat(requestSizes.take()).isEqualTo(MEDIUM_FRAME_BYTES);

    loop.execute(slow::close);
    assertThat(List.of(requestSizes.take(), requestSizes.take()))
        .containsExactlyInAnyOrder(CLOSED, FRAME_BYTES);
  }

  @Test
  void unfinishedRequestsOfALostPeerTimeOutTogether() throws Exception {
    int lostCount = 20;
    NettyConnection healthy = openConnection("local");
    NettyConnection marker = openConnection("remote");
    for (int index = 0; index < lostCount; index++) {
      NettyConnection lost = openConnection("remote");
      byte[] header = new ByteWriter().writeInt(FRAME_BYTES).toByteArray();
      var _ =
          loop.callAndWait(() -> lost.getChannel().writeAndFlush(Unpooled.wrappedBuffer(header)));
    }
    sendMessage(marker, 1);
    assertThat(requestSizes.take()).isEqualTo(1);
    links.setPartitionedSites(Set.of("b"));
    long startNanoTime = System.nanoTime();

    sendMessage(healthy, FRAME_BYTES);
    while (requestSizes.take() != FRAME_BYTES) {
      assertThat(System.nanoTime() - startNanoTime)
          .isLessThan(lostCount / 2 * Connection.LIVENESS_TIMEOUT_NANOS);
    }
  }

  @Test
  void timeoutOfADeadProcessLeavesTheRequestOfItsSuccessorOpen() throws Exception {
    CompletableFuture<Void> testEnd = new CompletableFuture<>();
    try (EventLoops deadLoops = new EventLoops("dead", 1, fatalErrors::add)) {
      NettyEventLoop deadLoop = deadLoops.getLoops().getFirst();
      openConnection(deadLoop, "local");
      NettyConnection dead = (NettyConnection) accepted.take();
      CountDownLatch blocked = new CountDownLatch(1);
      deadLoop.execute(() -> {
        blocked.countDown();
        testEnd.join();
      });
      try {
        blocked.await();
        NettyConnection restarted = openConnection("local");
        NettyConnection live = (NettyConnection) accepted.take();
        // Its keepalives count as bytes of the frame, so the frame does not time out.
        byte[] header = new ByteWriter().writeInt(FRAME_BYTES).toByteArray();
        var _ =
            loop.callAndWait(
                () -> restarted.getChannel().writeAndFlush(Unpooled.wrappedBuffer(header)));

        var _ = dead.getChannel().closeFuture().await();

        assertThat(loop.callAndWait(live::isClosed)).isFalse();
      } finally {
        testEnd.complete(null);
      }
    }
  }

  @Test
  void unfinishedRequestsOfASlowPeerLeaveHalfOfTheLimitToOtherPeers() throws Exception {
    int frameBytes = LIMIT_BYTES / 3;
    NettyConnection healthy = openConnection("local");
    NettyConnection marker = openConnection("remote");
    for (int index = 0; index < 4; index++) {
      NettyConnection slow = openConnection("remote");
      // Its keepalives count as bytes of the frame, so the frame does not time out.
      byte[] header = new ByteWriter().writeInt(frameBytes).toByteArray();
      var _ =
          loop.callAndWait(() -> slow.getChannel().writeAndFlush(Unpooled.wrappedBuffer(header)));
    }
    sendMessage(marker, 1);
    assertThat(requestSizes.take()).isEqualTo(1);

    sendMessage(healthy, frameBytes);

    assertThat(requestSizes.poll(10 * Connection.LIVENESS_TIMEOUT_NANOS, NANOSECONDS))
        .isEqualTo(frameBytes);
  }

  @Test
  void waitingMediumRequestContinuesWhenALocalRequestEnds() throws Exception {
    NettyConnection slow = openConnection("remote");
    NettyConnection local = openConnection("local");
    NettyConnection medium = openConnection("remote");
    startReservedFrame(slow, (NettyConnection) accepted.take(), LIMIT_BYTES);
    startReservedFrame(local, (NettyConnection) accepted.take(), LIMIT_BYTES / 2 - 1000);
    NettyConnection mediumServer = (NettyConnection) accepted.take();
    sendHeader(medium, MEDIUM_FRAME_BYTES);
    while (mediumServer.getChannel().config().isAutoRead()) {
      Thread.sleep(1);
    }

    loop.execute(local::close);

    assertThat(requestSizes.take()).isEqualTo(CLOSED);
    assertThat(
            loop.callAndWait(() -> mediumServer.getInboundBuffers().hasReservation(mediumServer)))
        .isTrue();
  }

  @Test
  void requestsAboveTheLimitArriveOneAtATime() throws Exception {
    List<Connection> clients = new ArrayList<>();
    for (String id : List.of("local", "remote", "local")) {
      clients.add(openConnection(id));
    }
    clients.forEach(client -> sendMessage(client, LIMIT_BYTES + 1));

    for (int index = 0; index < clients.size(); index++) {
      assertThat(requestSizes.take()).isEqualTo(LIMIT_BYTES + 1);
    }
  }

  @Test
  void replyQueuedForOneConnectionCountsForAnotherUntilItIsSent() throws Exception {
    openConnection("local");
    openConnection("local");
    Connection first = accepted.take();
    Connection second = accepted.take();

    List<Boolean> answers =
        loop.callAndWait(() -> {
          boolean fitsAlone = second.canQueue(2L * LIMIT_BYTES);
          first.send(writer -> writer.writeRaw(new byte[FRAME_BYTES]));
          return List.of(fitsAlone, second.canQueue(FRAME_BYTES), second.canQueue(1 << 20));
        });

    assertThat(answers).containsExactly(true, false, true);
    assertThat(replySizes.take()).isEqualTo(FRAME_BYTES);
    assertThat(loop.callAndWait(() -> second.canQueue(FRAME_BYTES))).isTrue();
  }

  @Test
  void largeReplyWaitsForAnUnfinishedReplyOnAnotherLoop() throws Exception {
    RequestBuffers buffers = new RequestBuffers(LIMIT_BYTES);
    try (EventLoops routerLoops = new EventLoops("router", 2, fatalErrors::add)) {
      List<NettyConnection> clients = new ArrayList<>();
      for (NettyEventLoop routerLoop : routerLoops.getLoops()) {
        NettyNetwork network = new NettyNetwork(routerLoop, createCredentials("local"));
        network.setReplyBuffers(buffers);
        Connection client =
            routerLoop.callAndWait(
                () -> network.connect("node", Service.SHARD, createHandler(replySizes)));
        routerLoop.execute(() -> client.send(_ -> {}));
        assertThat(requestSizes.take()).isZero();
        clients.add((NettyConnection) client);
      }
      NettyConnection slow = (NettyConnection) accepted.take();
      byte[] header = new ByteWriter().writeInt(FRAME_BYTES).toByteArray();
      var _ =
          loop.callAndWait(() -> slow.getChannel().writeAndFlush(Unpooled.wrappedBuffer(header)));
      while (!buffers.hasReservation(clients.getFirst())) {
        Thread.sleep(1);
      }

      sendMessage(accepted.take(), FRAME_BYTES);
      assertThat(replySizes.poll(2 * Connection.LIVENESS_TIMEOUT_NANOS, NANOSECONDS)).isNull();
      loop.execute(slow::close);
      assertThat(List.of(replySizes.take(), replySizes.take()))
          .containsExactlyInAnyOrder(CLOSED, FRAME_BYTES);
    }
  }

  @Test
  void unfinishedRepliesOfASlowSiteLeaveRoomForALocalReply() throws Exception {
    int frameBytes = LIMIT_BYTES * 2 / 5;
    byte[] header = new ByteWriter().writeInt(frameBytes).toByteArray();
    RequestBuffers buffers = new RequestBuffers(LIMIT_BYTES);
    for (String id : List.of("slow-0", "slow-1")) {
      startNode(id, "b");
    }
    NettyNetwork router = new NettyNetwork(loop, createCredentials("local"));
    router.setReplyBuffers(buffers);
    for (String id : List.of("slow-0", "slow-1", "node")) {
      Connection client =
          loop.callAndWait(() -> router.connect(id, Service.SHARD, createHandler(replySizes)));
      sendMessage(client, 0);
      var _ = requestSizes.take();
      NettyConnection server = (NettyConnection) accepted.take();
      if (id.equals("node")) {
        sendMessage(server, frameBytes);
      } else {
        var _ =
            loop.callAndWait(
                () -> server.getChannel().writeAndFlush(Unpooled.wrappedBuffer(header)));
        while (!buffers.hasReservation((NettyConnection) client)) {
          Thread.sleep(1);
        }
      }
    }

    assertThat(replySizes.poll(2 * Connection.LIVENESS_TIMEOUT_NANOS, NANOSECONDS))
        .isEqualTo(frameBytes);
  }

  /** Sends only a header. Keepalives count as bytes of its frame, so that does not time out. */
  private void sendHeader(NettyConnection sender, int frameBytes) {
    byte[] header = new ByteWriter().writeInt(frameBytes).toByteArray();
    var _ =
        loop.callAndWait(() -> sender.getChannel().writeAndFlush(Unpooled.wrappedBuffer(header)));
  }

  private void startReservedFrame(NettyConnection sender, NettyConnection receiver, int frameBytes)
      throws InterruptedException {
    sendHeader(sender, frameBytes);
    while (!receiver.getInboundBuffers().hasReservation(receiver)) {
      Thread.sleep(1);
    }
  }

  private NettyConnection openConnection(String id) throws InterruptedException {
    return openConnection(loop, id);
  }

  private NettyConnection openConnection(NettyEventLoop clientLoop, String id)
      throws InterruptedException {
    NettyNetwork network = new NettyNetwork(clientLoop, createCredentials(id));
    Connection connection =
        clientLoop.callAndWait(
            () -> network.connect("node", Service.SHARD, createHandler(replySizes)));
    sendMessage(connection, 0);
    assertThat(requestSizes.take()).isZero();
    return (NettyConnection) connection;
  }

  private void sendMessage(Connection connection, int byteCount) {
    loop.execute(() -> connection.send(writer -> writer.writeRaw(new byte[byteCount])));
  }

  private Credentials createCredentials(String id) {
    return new Credentials(1, id, peers, "secret".getBytes(UTF_8), null, links);
  }

  private static Connection.Handler createHandler(BlockingQueue<Integer> sizes) {
    return new Connection.Handler() {
      @Override
      public void onMessage(ByteReader message) {
        sizes.add(message.getRemaining());
      }

      @Override
      public void onClose() {
        sizes.add(CLOSED);
      }
    };
  }
}
