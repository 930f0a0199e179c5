package io.cellgate.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.NodeLayout;
import io.cellgate.server.config.TestConfigs;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Service;
import io.cellgate.transport.netty.Credentials;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.InjectedLinks;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.NettyNetwork;
import io.cellgate.transport.netty.Peer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Instance numbers in the handshakes of three nodes of a shard. A machine is a directory. */
@Timeout(60)
class StoredInstancesTest {
  private static final String REBUILT_ID = "shard-0-a-0";
  private static final String PRIMARY_ID = "shard-0-b-0";
  private static final String FOLLOWER_ID = "shard-0-c-0";

  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private final List<EventLoops> allLoops = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void stopLoops() {
    allLoops.forEach(EventLoops::close);
  }

  @Test
  void followerLearnsOfANewInstanceBeforeItsPrimaryCountsIt() throws IOException {
    TestNode oldNode = startMember(REBUILT_ID, "old");
    TestNode primary = startMember(PRIMARY_ID, "primary");
    TestNode follower = startMember(FOLLOWER_ID, "follower");
    assertThat(oldNode.dialPeer(PRIMARY_ID).greeted.join()).isTrue();
    Link replication = primary.dialPeer(FOLLOWER_ID);
    assertThat(replication.greeted.join()).isTrue();

    TestNode newNode = new TestNode(REBUILT_ID, "new");
    newNode.dialUntilAccepted(PRIMARY_ID);
    replication.closed.join();
    assertThat(primary.dialPeer(FOLLOWER_ID).greeted.join()).isTrue();

    assertThat(loadInstances(FOLLOWER_ID, "follower").getNumbers())
        .containsEntry(REBUILT_ID, loadInstances(REBUILT_ID, "new").getNumbers().get(REBUILT_ID));
    Link fenced = oldNode.dialPeer(FOLLOWER_ID);
    assertThat(oldNode.failure.join()).hasMessageContaining("on another machine");
    assertThat(fenced.greeted.getNow(false)).isFalse();
    assertThat(follower.failure).isNotDone();
  }

  @Test
  void newInstanceWithASlowClockRaisesItsNumber() throws IOException {
    long futureNumber = Long.MAX_VALUE / 2;
    loadConfirmed(PRIMARY_ID, "primary").mergeNumbers(Map.of(REBUILT_ID, futureNumber));
    var _ = new TestNode(PRIMARY_ID, "primary");
    TestNode newNode = new TestNode(REBUILT_ID, "new");
    newNode.instances.confirmAddress();
    assertThat(newNode.dialPeer(PRIMARY_ID).greeted.join()).isFalse();
    assertThat(newNode.dialPeer(PRIMARY_ID).greeted.join()).isTrue();
    assertThat(loadInstances(PRIMARY_ID, "primary").getNumbers().get(REBUILT_ID))
        .isGreaterThan(futureNumber);
  }

  @Test
  void onlyARestartInTheSameDirectoryKeepsTheNumber() throws IOException {
    long number = loadConfirmed(REBUILT_ID, "old").getNumbers().get(REBUILT_ID);
    assertThat(loadInstances(REBUILT_ID, "old").getNumbers()).containsEntry(REBUILT_ID, number);
    Files.move(directory.resolve("old"), directory.resolve("clone"));
    assertThat(loadConfirmed(REBUILT_ID, "clone").getNumbers().get(REBUILT_ID))
        .isGreaterThan(number);
  }

  @Test
  void processThatTheAddressDoesNotReachSupersedesNothing() throws IOException {
    TestNode realNode = startMember(REBUILT_ID, "real");
    var _ = startMember(PRIMARY_ID, "primary");
    Link replication = realNode.dialPeer(PRIMARY_ID);
    assertThat(replication.greeted.join()).isTrue();
    Map<String, Long> numbers = loadInstances(PRIMARY_ID, "primary").getNumbers();
    Peer realAddress = peers.get(REBUILT_ID);

    for (int startCount = 0; startCount < 2; startCount++) {
      TestNode mistakenNode = new TestNode(REBUILT_ID, "mistaken");
      peers.put(REBUILT_ID, realAddress);
      for (int dialCount = 0; dialCount < 10; dialCount++) {
        assertThat(mistakenNode.dialPeer(PRIMARY_ID).greeted.join()).isFalse();
      }
    }
    assertThat(loadInstances(PRIMARY_ID, "primary").getNumbers()).isEqualTo(numbers);
    assertThat(replication.closed).isNotDone();
    assertThat(realNode.dialPeer(PRIMARY_ID).greeted.join()).isTrue();
  }

  @Test
  void directoryThatWasSupersededWhileStoppedRejoinsAsANewInstance() throws IOException {
    long realNumber = loadConfirmed(REBUILT_ID, "real").getNumbers().get(REBUILT_ID);
    loadConfirmed(PRIMARY_ID, "primary").mergeNumbers(Map.of(REBUILT_ID, realNumber));
    var _ = new TestNode(PRIMARY_ID, "primary");
    TestNode mistakenNode = new TestNode(REBUILT_ID, "mistaken");
    mistakenNode.dialUntilAccepted(PRIMARY_ID);
    mistakenNode.instances.markVerified();

    TestNode resumedNode = new TestNode(REBUILT_ID, "real");
    var _ = resumedNode.dialPeer(PRIMARY_ID);
    assertThat(resumedNode.failure.join())
        .isInstanceOf(StoredInstances.StaleInstanceException.class);
    TestNode realNode = new TestNode(REBUILT_ID, "real");
    assertThat(realNode.instances.isUnconfirmed()).isTrue();
    realNode.dialUntilAccepted(PRIMARY_ID);

    var _ = mistakenNode.dialPeer(PRIMARY_ID);
    assertThat(mistakenNode.failure.join()).isExactlyInstanceOf(IllegalStateException.class);
  }

  @Test
  void unverifiedInstanceWithASlowClockRestartsAboveItsPredecessor() throws IOException {
    long futureNumber = Long.MAX_VALUE / 2;
    loadConfirmed(PRIMARY_ID, "primary").mergeNumbers(Map.of(REBUILT_ID, futureNumber));
    var _ = new TestNode(PRIMARY_ID, "primary");
    var _ = startMember(FOLLOWER_ID, "empty");
    TestNode newNode = new TestNode(REBUILT_ID, "new");
    newNode.dialUntilAccepted(FOLLOWER_ID);

    var _ = newNode.dialPeer(PRIMARY_ID);
    assertThat(newNode.failure.join()).isInstanceOf(StoredInstances.StaleInstanceException.class);
    TestNode restartedNode = new TestNode(REBUILT_ID, "new");
    restartedNode.dialUntilAccepted(FOLLOWER_ID);
    restartedNode.dialUntilAccepted(PRIMARY_ID);
    assertThat(restartedNode.instances.getNumbers().get(REBUILT_ID)).isGreaterThan(futureNumber);
  }

  private TestNode startMember(String id, String machine) throws IOException {
    var _ = loadConfirmed(id, machine);
    return new TestNode(id, machine);
  }

  private StoredInstances loadConfirmed(String id, String machine) throws IOException {
    StoredInstances instances = loadInstances(id, machine);
    instances.confirmAddress();
    return instances;
  }

  private StoredInstances loadInstances(String id, String machine) throws IOException {
    ClusterConfig config =
        TestConfigs.createConfig(directory.resolve(machine), 1, NodeLayout.NODE_PER_REPLICA);
    DataDirectory dataDirectory = new DataDirectory(config, id);
    DurableFiles.createDirectories(dataDirectory.getPath());
    return new StoredInstances(dataDirectory, id);
  }

  /** Greets each replication connection that it accepts. */
  private final class TestNode {
    final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    final StoredInstances instances;
    private final NettyEventLoop loop;
    private final NettyNetwork network;

    TestNode(String id, String machine) throws IOException {
      EventLoops loops = new EventLoops(machine, 1, failure::complete);
      allLoops.add(loops);
      loop = loops.getLoops().getFirst();
      instances = loadInstances(id, machine);
      network =
          new NettyNetwork(
              loop,
              new Credentials(1, id, peers, new byte[] {1}, null, InjectedLinks.createDisabled()),
              instances);
      network.listen(Service.ADMIN, _ -> new Link());
      network.listen(
          Service.REPLICATION,
          connection -> {
            connection.send(writer -> writer.writeBoolean(true));
            return new Link();
          });
      int port = network.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
      peers.put(id, new Peer(id, "a", "127.0.0.1", port, true, 0));
    }

    void dialUntilAccepted(String peerId) {
      while (!dialPeer(peerId).greeted.join()) {
        assertThat(failure).isNotDone();
      }
    }

    Link dialPeer(String peerId) {
      Link link = new Link();
      loop.execute(() -> network.connect(peerId, Service.REPLICATION, link));
      return link;
    }
  }

  private static final class Link implements Connection.Handler {
    final CompletableFuture<Boolean> greeted = new CompletableFuture<>();
    final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    @Override
    public void onMessage(ByteReader message) {
      greeted.complete(true);
    }

    @Override
    public void onClose() {
      greeted.complete(false);
      closed.complete(true);
    }
  }
}
